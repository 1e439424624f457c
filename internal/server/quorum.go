package server

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// A root that has no quorum is mended by starting a lost regional empty, so a join can't always wait for the root.
// A change of Trust therefore succeeds only once most regionals have saved it, and any half of them then know of it.
// Most of the active ones will do too, so a half must hold half of those.

const savingWait = 10 * time.Second

func regionalsAmong(members []member.Member) (names []string) {
	for _, m := range members {
		if m.Kind == member.Regional && m.Standing != member.Removed {
			names = append(names, m.Name)
		}
	}
	return names
}

// trusteesAmong gives all the regionals, and those that are active, since a drained one may be switched off.
func trusteesAmong(members []member.Member) (all, active []string) {
	return regionalsAmong(members), regionalsAmong(slices.DeleteFunc(slices.Clone(members), func(m member.Member) bool { return m.Standing != member.Active }))
}

// savedTrusts are those of some regionals, by name.
type savedTrusts map[string]pki.Trust

// lead is by how many those of the regionals that are here outnumber the others.
func (s savedTrusts) lead(regionals []string) int {
	here := 0
	for _, name := range regionals {
		if _, ok := s[name]; ok {
			here++
		}
	}
	return 2*here - len(regionals)
}

// askSaved gives what some regionals have saved, once enough have answered and have a change; or nothing.
func (l *life) askSaved(ctx context.Context, regionals []string, change pki.Trust, enough func(savedTrusts) bool) savedTrusts {
	type answer struct {
		node  string
		saved *pki.Trust
	}
	answers, found := make(chan answer, len(regionals)), savedTrusts{}
	for _, node := range regionals {
		go func() {
			var saved *pki.Trust
			if text, failure := l.ask(ctx, node, question{Trust: true}); failure != nil || json.Unmarshal(text, &saved) != nil {
				saved = nil
			}
			answers <- answer{node, saved}
		}()
	}
	for range regionals {
		if a := <-answers; a.saved != nil && a.saved.Covers(change) {
			if found[a.node] = *a.saved; enough(found) {
				return found
			}
		}
	}
	return nil
}

// awaitSaved waits until most regionals have saved a change that the root has taken.
func (l *life) awaitSaved(ctx context.Context, trust pki.Trust) *call.Error {
	members, failure := l.members(ctx)
	if failure != nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, savingWait)
	defer cancel()
	all, active := trusteesAmong(members)
	for l.askSaved(ctx, all, trust, func(s savedTrusts) bool { return s.lead(all) > 0 || s.lead(active) > 0 }) == nil {
		if !sleep(ctx, 20*time.Millisecond) {
			return call.Errorf(call.NoQuorum, "the change is spreading, but most regionals have yet to save it")
		}
	}
	return nil
}

// groundsToJudge gives the members, and credentials with every change of Trust that has succeeded; or nil if it can't learn those.
// Without the root it judges only a member's return, since no other joiner could help.
func (l *life) groundsToJudge(joiner string) (*credentials, []member.Member) {
	unread := l.CatchUp(l.ctx)
	members, failure := l.members(l.ctx)
	own := *l.keys.get()
	switch {
	case failure != nil:
		return nil, nil
	case unread == nil:
		return &own, members
	case !slices.ContainsFunc(members, func(m member.Member) bool { return m.Name == joiner }):
		return nil, nil
	}
	all, active := trusteesAmong(members)
	half := l.askSaved(l.ctx, all, pki.Trust{}, func(s savedTrusts) bool { return s.lead(all) >= 0 && s.lead(active) >= 0 })
	if half == nil {
		return nil, nil
	}
	for _, saved := range half {
		own.Trust = own.Trust.Merge(saved)
	}
	return &own, members
}
