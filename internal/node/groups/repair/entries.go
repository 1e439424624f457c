package repair

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// If the call that bore a group never reached it, it is on no disk but the directory's, and would lose one voter after another unseen.
// So each repair ends with a search of the directory, which wakes the newborn groups that are misplaced.
// Every voter of a shard searches it, since shards change hands during a repair.
// A drain then waits until no entry names its node. Only those that did are read meanwhile, and all once more at its end.

const (
	afterSystemGroups = "$" + "\xff"
	strandedNamed     = 8
	mostFollowed      = 1 << 18 // entries. Of the shards beyond, all are read each time
)

type entrySearch struct {
	due, searching bool
	at, pause      time.Duration
	last           findings
	wakes          *errands.Line
	// A search reads no further than its wakes have come, since the owners are repairing most of the rest meanwhile.
	unwoken int
	goOn    []func()
	whole   bool // the next search must be
}

// findings are those of one search.
type findings struct {
	vacated  map[member.ID]uint32 // the draining nodes that no entry names, each with its revision
	awaited  int                  // entries that name the others
	stranded strandedGroups
	followed map[state.Group][]state.Group // the suspect entries, by shard
	suspects int
}

// strandedGroups can never have a quorum again.
type strandedGroups struct {
	count int
	named []string // the first few
}

func (g *strandedGroups) add(name state.Group) {
	if g.count++; len(g.named) < strandedNamed {
		g.named = append(g.named, string(name))
	}
}

func (e *entrySearch) again()        { e.due, e.whole, e.at, e.pause = true, true, 0, 0 }
func (e *entrySearch) pending() bool { return e.due || e.searching || e.wakes.Len() > 0 }

// Stranded counts the groups in some lanes' shards, or with voters there, that can never have a quorum again, and names a few.
func Stranded(lanes ...*Repairer) (count int, some []string) {
	var listed, remnants int // of those that aren't named
	for _, rp := range lanes {
		found, own := rp.entries.last.stranded, rp.strandedRemnants()
		some = slices.Concat(some, found.named, own.named)
		listed, remnants = listed+found.count-len(found.named), remnants+own.count-len(own.named)
	}
	slices.Sort(some)
	some = slices.Compact(some)
	return len(some) + max(listed, remnants), some[:min(len(some), 2*strandedNamed)]
}

// Vacated reports whether a draining node is named neither by this node's shards nor by its voter of the root.
func (rp *Repairer) Vacated(node member.ID, revision uint32) bool {
	searched, vacated := rp.entries.last.vacated[node]
	rp.Table.Peek(directory.Root, func(root *core.Voter) {
		vacated = vacated && (!slices.Contains(state.Nodes(root.Header.Config.AllVoters()), node) || mutant.On("drain leaves an old voter of the root"))
	})
	return vacated && searched == revision
}

func (rp *Repairer) tickEntries() {
	e := &rp.entries
	if !e.wakes.Behind() {
		for e.unwoken = 0; len(e.goOn) > 0; {
			turn.Shift(&e.goOn)()
		}
	}
	// Most entries are of living groups, which need no waking once this node's own repair is over.
	if !e.due || e.searching || rp.Now() < e.at || rp.repairing() || e.wakes.Behind() {
		return
	}
	followed, members := e.last.followed, rp.roster()
	if e.whole {
		followed = nil
		e.wakes.Clear()
	}
	e.due, e.whole, e.searching = false, false, true
	found := findings{vacated: map[member.ID]uint32{}, followed: map[state.Group][]state.Group{}}
	for _, m := range rp.Catalog.Members() {
		if m.Standing == member.Draining {
			found.vacated[m.ID] = m.Revision
		}
	}
	rp.sweeper.Begin(&sweep.Pass{
		AtOnce: 1, Below: afterSystemGroups,
		Pick: func(name state.Group, _ *core.Voter) bool {
			return (name == directory.Root || isShard(name)) && !mutant.On("repair overlooks unborn groups")
		},
		Start: func(g *core.Replica, done func()) {
			if !g.Sound() {
				e.due = true
				rp.Later(done)
				return
			}
			rp.searchShard(g, followed, members, &found, func() {
				if e.unwoken < repairsAtOnce {
					done()
				} else {
					e.goOn = append(e.goOn, done)
				}
			})
		},
		End: func() { rp.endSearch(found, followed == nil) },
	})
}

func (rp *Repairer) endSearch(found findings, whole bool) {
	const leastPause, mostPause = time.Second / 4, 4 * time.Second
	e := &rp.entries
	if !whole && !maps.Equal(found.vacated, e.last.vacated) {
		e.searching = false
		e.again() // a node that was behind may have named it in other entries since
		return
	}
	if found.awaited == 0 {
		found.followed = nil
	}
	if e.pause = min(max(2*e.pause, leastPause), mostPause); found.awaited < e.last.awaited {
		e.pause = leastPause
	}
	e.searching, e.due, e.last = false, e.due || found.awaited > 0, found
	e.at = rp.Now() + e.pause
}

// searchShard adds to the findings, and has the weak groups woken.
func (rp *Repairer) searchShard(shard *core.Replica, followed map[state.Group][]state.Group, members roster, found *findings, done func()) {
	type listed struct {
		name   state.Group
		config state.Config
	}
	var suspects []listed
	name, slot, suspect := shard.Group, shard.Slot, members.mayBeMisplaced()
	visit := func(name state.Group, entry *directory.Entry) {
		if suspect(&entry.Config) {
			suspects = append(suspects, listed{name, entry.Config})
		}
	}
	rp.Table.ReadAside(func(disk env.Reader) {
		keys := state.Values{Keys: slot.In(disk)}
		if some, known := followed[name]; known {
			directory.EntriesOf(keys, some, visit)
		} else {
			directory.Entries(keys, visit)
		}
	}, func() {
		var names []state.Group
		awaited := found.awaited
		for _, g := range suspects {
			names = append(names, g.name)
			switch {
			case !rp.note(found, g.name, &g.config) || !g.config.First() || !rp.misplaced(g.name, &g.config, 0):
			case g.config.Quorum(rp.Table.Live):
				rp.entries.wakes.Add(g.name, 0)
				rp.entries.unwoken++
			default:
				rp.entries.wakes.AddStuck(g.name)
			}
		}
		if found.suspects += len(names); found.suspects <= mostFollowed {
			found.followed[name] = names
		}
		if found.awaited > awaited { // this voter of it may be behind
			rp.entries.wakes.Add(name, 0)
		}
		done()
	})
}

// note reports whether a listed group can be repaired.
func (rp *Repairer) note(found *findings, name state.Group, config *state.Config) bool {
	if rp.Router.Stranded(config) {
		found.stranded.add(name)
		return false
	}
	for _, voter := range config.Replicas() {
		if m := rp.Catalog.Member(voter.Node); m != nil && m.Standing == member.Draining && !rp.Table.Retired(voter) {
			delete(found.vacated, voter.Node)
			found.awaited++
		}
	}
	return true
}

// wakeListed touches a group that an entry has shown to be weak. Most are alive, and their owners are repairing them already.
func (rp *Repairer) wakeListed(name state.Group, tries int, end func(over bool)) {
	rp.Router.Send(&route.Call{Group: name, Op: route.Touch, Lazy: true}, route.Options{Bulk: true}, func(a *route.Answer) {
		if over := a.Err == nil || a.Deleted || a.Absent; over || tries == 0 {
			end(over)
		} else {
			rp.AskStranded(name, end)
		}
	})
}
