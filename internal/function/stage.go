package function

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
)

// A Stage gives a share of a function's groups other code than the rest.
//
// It is part of a version. To begin, widen, finish or withdraw it is to deploy the next, so versions stay one line, and all that
// orders them holds as for any deploy. Either code can run on what the other wrote, since they declare the same but for Added.
// See journal/decisions/live/whole-and-staged-releases.md.
type Stage struct {
	Code  Code     `json:"code"`
	Share float64  `json:"share"`           // above 0, and below 1
	Added []string `json:"added,omitempty"` // the methods of the version's manifest that only this code has, sorted
}

// Includes reports whether a player's groups run the staged code. That is the same for all functions of a module, and stays so as the share grows.
func (s *Stage) Includes(player string) bool {
	if s == nil {
		return false
	}
	var room [256]byte
	return float64(xxhash.Sum64(append(append(room[:0], s.Code.Module...), player...))>>11)/(1<<53) < s.Share
}

// CodeFor gives the code that a group runs.
func (d *Deployment) CodeFor(group call.Group) (code Code, staged bool) {
	if d.Stage != nil && d.Stage.Includes(group.Player()) {
		return d.Stage.Code, true
	}
	return d.Code, false
}

// ModuleFor is the module of that code.
func (d *Deployment) ModuleFor(group call.Group) string {
	code, _ := d.CodeFor(group)
	return code.Module
}

// Withholds reports whether a method is only in code that a group doesn't run.
func (d *Deployment) Withholds(group call.Group, method string) bool {
	return d.Stage != nil && slices.Contains(d.Stage.Added, method) && !d.Stage.Includes(group.Player())
}

// Modules lists those that a version's groups run. The newest is last.
func (d *Deployment) Modules() []string {
	if d.Stage != nil {
		return []string{d.Code.Module, d.Stage.Code.Module}
	}
	return []string{d.Code.Module}
}

// Stable gives what a version's groups run outside its stage.
func (d Deployment) Stable() Deployment {
	if d = d.Whole(); d.Stage != nil {
		d.Manifest.Methods = maps.Clone(d.Manifest.Methods)
		for _, method := range d.Stage.Added {
			delete(d.Manifest.Methods, method)
		}
	}
	return Deployment{Name: d.Name, Code: d.Code, Manifest: d.Manifest}
}

// Staged gives what they run within it.
func (d Deployment) Staged() Deployment {
	return Deployment{Name: d.Name, Code: d.Stage.Code, Manifest: d.Whole().Manifest}
}

// WithShare gives the version in which a share of the groups run next, and the others this version's stable code.
func (d Deployment) WithShare(next Deployment, share float64) (Deployment, *call.Error) {
	stable := d.Stable()
	switch {
	case share == 0:
		return stable, nil
	case share == 1, next.Code == stable.Code:
		return next, nil
	}
	if obstacle := obstacleToStaging(stable, next); obstacle != "" {
		return Deployment{}, call.Errorf(call.Conflict, "the new code of %q can't be staged: it %s. Deploy that change to all groups first, by itself", d.Name, obstacle)
	}
	added := slices.DeleteFunc(slices.Sorted(maps.Keys(next.Manifest.Methods)), func(name string) bool {
		_, had := stable.Method(name)
		return had
	})
	return Deployment{Name: d.Name, Code: stable.Code, Manifest: next.Manifest, Stage: &Stage{next.Code, share, added}}, nil
}

func obstacleToStaging(stable, next Deployment) string {
	was, is := stable.Manifest, next.Manifest
	switch {
	case stable.HasHook() || next.HasHook():
		return "has a Migrate hook, which runs at every deploy, in place of a named migration"
	case !slices.Equal(was.Migrations, is.Migrations):
		return "changes the migrations, which couldn't be undone if it were withdrawn"
	}
	for _, name := range slices.Sorted(maps.Keys(was.Methods)) {
		if method, kept := is.Methods[name]; !kept || method != was.Methods[name] {
			return fmt.Sprintf("removes the method %q, or changes its access or whether it writes", name)
		}
	}
	declared := func(m Manifest) []byte {
		m.Methods, m.Level = nil, max(m.Level, call.Strict)
		text, _ := json.Marshal(m) // as it is stored, where an empty list is none
		return text
	}
	if !bytes.Equal(declared(was), declared(is)) {
		return "changes the level, bound, deadline, local keys, feed, attendance or life span"
	}
	return ""
}

// StagedSince gives the first version of the rollout that some versions end with, each of whose steps is one. With no stage, that is the last.
// Versions of other functions may come before them.
func StagedSince(versions []Deployment) uint64 {
	last := &versions[len(versions)-1]
	since := last.Version
	for _, d := range slices.Backward(versions) {
		if last.Stage == nil || d.Stage == nil || d.Name != last.Name || d.Code != last.Code || d.Stage.Code != last.Stage.Code {
			break
		}
		since = d.Version
	}
	return since
}

// Previous gives what a plain rollback brings back, of a function's versions: the stable code if there is a stage, and otherwise the code before.
// It passes over all that a rollback has left, so rollbacks in a row go further back.
func Previous(versions []Deployment) (_ Deployment, ok bool) {
	current := versions[len(versions)-1]
	if current.Stage != nil {
		return current.Stable(), true
	}
	var standing []*Deployment // the last version of each code that no rollback has left, oldest first
	for i := range versions {
		d, after := &versions[i], len(standing)
		goesBack := d.Rollback || !d.Listed // earlier releases marked none, so any code that came back then counts
		for at, other := range slices.Backward(standing) {
			if other.Code == d.Code && (goesBack || at == len(standing)-1) {
				after = at
				break
			}
		}
		standing = append(standing[:after], d)
	}
	if len(standing) < 2 {
		return Deployment{}, false
	}
	previous := standing[len(standing)-2].Stable()
	previous.Rollback = true
	return previous, true
}
