package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// The root's methods, besides the directory's. All arguments are JSON.
const (
	sinceMethod    = "since"
	joinMethod     = "join"
	deployMethod   = "deploy"
	standingMethod = "standing"
	settingMethod  = "setting"
)

// The root's keys: a counter, and an entry for each name.
const (
	headKey   = "h"
	entryKeys = "c"
)

// An entry's name begins with its kind.
const (
	memberNames   = "m"
	functionNames = "f"
	settingNames  = "s"
)

// Join is a node's wish to be recorded as it is now.
type Join struct {
	Profile  member.Profile
	DiskID   uint64
	Replaces uint32 // so that a delayed request can't retire a later disk
}

type joinRequest struct {
	Join
	judgement
}

type standingRequest struct {
	Node     string
	Standing member.Standing
	// The node as the request found it, so that a delayed one can't undo what has happened since.
	Incarnation, Revision uint32
	judgement
}

type deployRequest struct {
	function.Deployment
	Notice      []byte          // of a change of level
	BoundNotice []byte          // of a lower bound
	Restoring   uint64          // the deployment's Barrier
	KeepsOld    bool            `json:",omitempty"` // the deployment is Unlisted
	Date        int64           `json:",omitempty"` // its DeployedAt
	Key         function.Secret `json:",omitzero"`  // its Secret
}

type storedDeployment struct {
	function.Deployment
	Held heldBound       `json:"held,omitzero"`
	Date int64           `json:"at,omitzero"`
	Key  function.Secret `json:"secret,omitzero"`
}

type settingRequest struct {
	Name  string
	Value []byte
}

// RootFunction gives the root group's function. Viable may give a birth other voters, or put it off.
func (v *View) RootFunction(viable func(*directory.Request) bool) func(*function.Invocation) function.Outcome {
	recent := new(recentNames)
	return func(inv *function.Invocation) function.Outcome {
		return v.catalog.runRoot(root{State: inv.State, recent: recent, disk: v.lane.Disk, viable: viable}, inv)
	}
}

// ShardFunction is RootFunction for the shards.
func (v *View) ShardFunction(viable func(*directory.Request) bool) func(*function.Invocation) function.Outcome {
	admit := func(birth *directory.Request) bool { return viable(birth) && v.catalog.Admit(birth) }
	return func(inv *function.Invocation) function.Outcome {
		return directory.Rules{Admit: admit, Names: v.catalog, Cluster: v.catalog.Version()}.Run(inv)
	}
}

func (k *Catalog) runRoot(r root, inv *function.Invocation) function.Outcome {
	switch inv.Method {
	case sinceMethod:
		return with(inv, func(version uint64) function.Outcome { return k.since(r, version) })
	case joinMethod:
		return with(inv, r.join)
	case deployMethod:
		return with(inv, r.deploy)
	case releaseMethod:
		return with(inv, r.release)
	case standingMethod:
		return with(inv, r.setStanding)
	case addBirthplaceMethod:
		return with(inv, r.addBirthplace)
	case dropBirthplaceMethod:
		return with(inv, r.dropBirthplace)
	case birthplacesMethod:
		return with(inv, r.birthplaces)
	case raiseVersionMethod:
		return with(inv, r.raiseVersion)
	case swapMethod:
		return with(inv, r.swap)
	case settingMethod:
		return with(inv, r.set)
	}
	return directory.Rules{Admit: r.admit}.Run(inv)
}

func with[T any](inv *function.Invocation, method func(T) function.Outcome) function.Outcome {
	var argument T
	if err := json.Unmarshal(inv.Argument, &argument); err != nil {
		return refuse(call.BadRequest, "root request: %v", err)
	}
	return method(argument)
}

func refuse(code call.Code, format string, args ...any) function.Outcome {
	return function.Outcome{Err: call.Errorf(code, format, args...)}
}

func toJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // only the package's own types come here
	}
	return data
}

func fromJSON(data []byte, v any) bool { return json.Unmarshal(data, v) == nil }

type root struct {
	function.State
	recent *recentNames
	disk   env.Reader // the lane's
	viable func(*directory.Request) bool
	added  uint64 // entries that this run has put, which its State doesn't show
}

func (r root) head() uint64 {
	value, _ := r.Get(headKey)
	return uint64(function.Counter(value))
}

func (r root) put(name string, value []byte) function.Outcome {
	e := entry{Name: name, Version: r.head() + r.added + 1, Value: value}
	*r.recent.of(e.Version) = name
	return function.Outcome{Result: value, Effects: []function.Effect{
		{Op: function.Put, Key: entryKeys + name, Value: wire.Encode(&e)},
		{Op: function.Put, Key: headKey, Value: binary.LittleEndian.AppendUint64(nil, e.Version)},
	}}
}

// decodeEntry gives the zero entry for one that is damaged. No other has version zero.
func decodeEntry(stored []byte) (e entry) {
	if wire.Decode(bytes.Clone(stored), &e) != nil {
		return entry{}
	}
	return e
}

func damagedRoot() function.Outcome {
	return refuse(call.FunctionError, "an entry in the cluster's root is damaged")
}

func memberName(node string) string { return memberEntry(member.IDOf(node)) }

func memberEntry(node member.ID) string { return fmt.Sprintf("%s%08x", memberNames, node) }

func (r root) member(node string) (m member.Member, known bool) {
	stored, known := r.Get(entryKeys + memberName(node))
	_ = json.Unmarshal(decodeEntry(stored).Value, &m) // a damaged member is left without a name
	return m, known
}

func (r root) join(req joinRequest) function.Outcome {
	m, known := r.member(req.Profile.Name)
	switch {
	case !known:
		m = member.Member{ID: member.IDOf(req.Profile.Name), Standing: member.Active}
	case m.Name == "":
		return damagedRoot()
	case m.Name != req.Profile.Name:
		return refuse(call.Conflict, "the name %q has the same ID as %q: choose another", req.Profile.Name, m.Name)
	case m.DiskID == req.DiskID && m.Profile == req.Profile, m.DiskID != req.DiskID && m.Incarnation != req.Replaces:
		return function.Outcome{}
	}
	if m.DiskID != req.DiskID {
		if refusal, retired := r.retire(&m, req.judgement); !retired {
			return refusal
		}
	}
	m.Profile, m.DiskID = req.Profile, req.DiskID
	return r.put(memberName(m.Name), toJSON(m))
}

func (r root) setStanding(req standingRequest) function.Outcome {
	m, known := r.member(req.Node)
	if req.Standing == member.RemovedDrained {
		if req.Standing = member.Removed; m.Standing == member.Draining {
			m.HandedOver = m.Incarnation
		}
	}
	switch {
	case known && m.Name == "":
		return damagedRoot()
	case !known || m.Name != req.Node:
		return refuse(call.NotFound, "there is no node %q", req.Node)
	case m.Standing == req.Standing:
		return function.Outcome{}
	case m.Revision != req.Revision, m.Incarnation != req.Incarnation && req.Standing != member.Active && !mutant.On("late removal falls on a new disk"):
		return refuse(call.Conflict, "node %q has changed since this request was made", req.Node)
	case m.Standing == member.Removed && req.Standing == member.Draining:
		return refuse(call.Conflict, "node %q is removed, and has nothing to hand over", req.Node)
	case req.Standing == member.Draining && m.Kind == member.Regional && r.activeRegionals() <= minRegionals:
		return refuse(call.Conflict, "the cluster needs three active regionals: add another before draining %s", req.Node)
	case req.Standing == member.Removed:
		r.noteVacated(&m)
		if refusal, retired := r.retire(&m, req.judgement); !retired {
			return refusal
		}
	}
	m.Standing, m.Revision = req.Standing, m.Revision+1
	return r.put(memberName(m.Name), toJSON(m))
}

func (r root) set(req settingRequest) function.Outcome {
	// Any number of names have an edge's ID, and every node would keep an entry for each.
	if node, own := ownerOf(req.Name); own && !mutant.On("an edge has entries under other names") {
		if m, _ := r.member(node); m.Name != node {
			return refuse(call.NotFound, "there is no node %.200q", node)
		}
	}
	return r.put(settingNames+req.Name, req.Value)
}

// minRegionals is how many a new group needs.
const minRegionals = 3

func (r root) activeRegionals() (n int) {
	r.Scan(entryKeys+memberNames, "", func(_, stored []byte) bool {
		var m member.Member
		if fromJSON(decodeEntry(stored).Value, &m) && m.Kind == member.Regional && takesVoters(&m) {
			n++
		}
		return true
	})
	return n
}

func (r root) stands(name string, notice []byte) bool {
	stored, _ := r.Get(entryKeys + settingNames + name)
	return len(notice) > 0 && bytes.Equal(decodeEntry(stored).Value, notice)
}

// checkNext reads all the versions under a prefix only if one has a hook, since a function may have thousands.
func (r root) checkNext(prefix string, current, next function.Deployment) *call.Error {
	var versions []function.Deployment
	hook, hooked := toJSON(function.MigrateMethod), false
	r.Scan(entryKeys+prefix, "", func(_, stored []byte) bool {
		hooked = bytes.Contains(stored, hook)
		return !hooked
	})
	if hooked {
		r.Scan(entryKeys+prefix, "", func(_, stored []byte) bool {
			var d function.Deployment
			_ = json.Unmarshal(decodeEntry(stored).Value, &d) // a damaged one still takes its place
			d.Version = uint64(len(versions) + 1)
			versions = function.Append(versions, d)
			return true
		})
	} else if current.Version > 0 {
		versions = append(versions, current)
	}
	return function.CheckNext(versions, next)
}

func (r root) deploy(req deployRequest) function.Outcome {
	if r.overtaken(req.Restoring) {
		return refuse(call.Conflict, stepIsOver)
	}
	next := req.Deployment
	var stored []byte
	prefix := functionNames + next.Name + "/"
	r.Scan(entryKeys+prefix, "", func(_, value []byte) bool {
		stored = append(stored[:0], value...)
		return true
	})
	var last storedDeployment
	if stored != nil && json.Unmarshal(decodeEntry(stored).Value, &last) != nil {
		return damagedRoot()
	}
	current := last.Deployment
	// An earlier release may have stored the same code without the declarations that it didn't know.
	// So a backup may have the same code twice in a row, and its restore must give each version its number.
	renews := req.Restoring != 0 && next.Version == current.Version+1
	if stored != nil && !renews && current.Code == next.Code && bytes.Equal(toJSON(current.Manifest), toJSON(next.Manifest)) && bytes.Equal(toJSON(current.Stage), toJSON(next.Stage)) {
		return function.Outcome{Result: toJSON(current)}
	}
	if next.Version != 0 && next.Version != current.Version+1 {
		return refuse(call.Conflict, "version %d of %q was deployed meanwhile", current.Version, next.Name)
	}
	// A restore replaces the groups too. One that it misses is refused by its own count.
	if req.Restoring == 0 && !mutant.On("a deploy may drop a migration") {
		if err := r.checkNext(prefix, current, next); err != nil {
			return function.Outcome{Err: err}
		}
	}
	if current.Version > 0 && current.Manifest.Level != next.Manifest.Level {
		if req.Notice == nil {
			return refuse(call.Conflict, "%q is %s, and this version is %s", next.Name, current.Manifest.Level, next.Manifest.Level)
		}
		if !r.stands(levelNotices+next.Name, req.Notice) && !mutant.On("level changes after its notice is withdrawn") {
			return refuse(call.Conflict, "%q is still %s: a new group, or another deploy, came while its level was being changed", next.Name, current.Manifest.Level)
		}
	}
	step, _ := r.Get(entryKeys + settingNames + barrierSetting)
	bound := last.Held.of(&current, decodeEntry(step).Version)
	if current.Version > 0 && lowersBound(bound, &next) && !r.stands(boundNotices+next.Name, req.BoundNotice) {
		return refuse(call.NoQuorum, "this version lowers the bound of %q, and not every node has had notice of that: deploy it again", next.Name)
	}
	next.Version, next.Recent, next.Listed = current.Version+1, true, r.version() >= version.Fourth && !req.KeepsOld
	next.Rollback = next.Listed && (next.Rollback || req.Restoring != 0)
	made := storedDeployment{Deployment: next, Date: req.Date, Key: req.Key}
	if req.Restoring != 0 {
		made.Held = heldBound{req.Restoring, bound}
	}
	return r.put(fmt.Sprintf("%s%020d", prefix, next.Version), toJSON(made))
}
