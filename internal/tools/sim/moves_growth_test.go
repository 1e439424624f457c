package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func inTown(t *testing.T, edges int, play func(*town)) {
	t.Helper()
	t.Parallel()
	w := newTown(edges, 1)
	if failure := w.try(func() {
		w.open()
		play(w)
	}); failure != "" {
		t.Fatal(failure)
	}
}

func TestOnlyItsFellowVotersSearchTheirVotersForALostDisk(t *testing.T) {
	inTown(t, 96, func(w *town) {
		lost, stranger := w.byName["n-e01"], w.byName["s-e01"]
		players := w.populate(lost, 20)
		w.populate(stranger, 200)
		before := stranger.disk.readsAside
		lost.replaceDisk(newDisk())
		lost.start()
		added := lost.Profile
		added.Name, added.Domain = "added", "new hub"
		w.addMachine(added).start()
		w.pass(2 * time.Second)
		w.await(repairWithin, w.weakness)
		if read := stranger.disk.readsAside - before; read > 0 {
			w.failf("an edge of another metro has read %d voters", read)
		}
		for _, p := range players {
			for _, m := range w.machines {
				if voter := m.disk.voterOf(p.group); voter != nil && voter.Header.Config.Number == 1 {
					w.failf("%s is not repaired at %s", p.group, m.Name)
				}
			}
		}
	})
}

func TestADrainThatWaitsDoesNotReadTheDirectoryAgainAndAgain(t *testing.T) {
	inTown(t, 96, func(w *town) {
		const others = 5000
		s, drained := &stage{world: w.world}, w.byName["n-e01"]
		w.byName["r1"] = w.machines[0] // which takes a stage's commands
		w.populate(drained, 1)
		w.loadCell(w.byName["s-e01"], others)
		read := func() (keys int64) {
			for _, m := range s.allOf(member.Regional) {
				keys += m.disk.readsAside
			}
			return keys
		}
		s.drop(anyone, anyone, wire.Enlist)
		s.setStanding(member.Draining, drained)
		w.pass(5 * time.Second)
		before := read()
		if w.pass(20 * time.Second); read()-before > others {
			w.failf("the regionals have read %d keys", read()-before)
		}
		s.heal()
		s.mustDrain(drained)
	})
}

func TestEachBoroughOfAVeryLargeMetroKnowsItsOwnOwners(t *testing.T) {
	if !*large {
		t.Skip("needs -sim.large")
	}
	spec := city.Sized(city.Far, 640)
	spec.Metros = spec.Metros[:1]
	inCity(t, spec, func(w *metro) {
		slices.SortFunc(w.edges, func(a, b *machine) int { return int(1e6 * (a.Lat - b.Lat)) })
		home, near, far := w.edges[0], w.edges[280], w.edges[600]
		groups := w.bear(home, "southern", 10)
		w.mustKnowTheWay(near, groups, "in its borough")
		if reply := w.callAt(far, call.Request{Group: groups[0], Method: "dump", Argument: []byte("{}")}); reply.Err != nil || reply.Path&call.ColdRoute == 0 {
			w.failf("a call from the other borough took path %v: %v", reply.Path, reply.Err)
		}
		inventory := call.Group{Function: "inventory", Name: "ana"}
		w.newApp().write(home, inventory, nil)
		w.pass(3 * time.Second)
		far.process.post(func() { far.process.node.Approach(call.Group{Name: "ana"}, "", call.Caller{}) })
		if w.pass(time.Second); far.disk.voterOf(inventory) == nil {
			w.failf("a player's group has not come to it from the other borough")
		}
	})
}

// shardsAt counts the directory's shards that a machine has a voter of, and those that it owns.
func shardsAt(m *machine) (voters, owned int) {
	for n := range directory.Shards {
		if voter := m.disk.voterOf(directory.Shard(n).Public()); voter != nil {
			if voters++; voter.Promised.Owner == member.IDOf(m.Name) {
				owned++
			}
		}
	}
	return voters, owned
}

// shareWithAdded bears some shards, adds two regionals to the three, and waits for those to have their share.
func (s *stage) shareWithAdded(meanwhile func(added *machine)) {
	for n := range 150 {
		r := s.put()
		r.group = s.addNamed(named("kv", "loaded"+strconv.Itoa(n)), s.g.level)
		s.loader().attempt(r, s.c, 5*time.Second, func(call.Reply) {})
	}
	s.pass(3 * time.Second)
	shards, _ := shardsAt(s.byName["r1"])
	added := []*machine{s.addRegional("r4", "hall4", "m0"), s.addRegional("r5", "hall5", "m0")}
	if !s.within(time.Minute, func() bool { return added[0].disk.keys.Len() > 60 }) {
		s.failf("no shard has come")
	}
	before, _ := shardsAt(added[0])
	s.pass(2 * time.Second)
	if voters, _ := shardsAt(added[0]); voters-before > 3*5 {
		s.failf("%d shards have come in two seconds, from three owners", voters-before)
	}
	meanwhile(added[0])
	for range 90 {
		s.g = s.addGroup("kv", s.g.level)
		s.mustWriteAt(s.c, progressWithin)
		s.pass(time.Second)
	}
	for _, m := range s.allOf(member.Regional) {
		if voters, owned := shardsAt(m); voters < shards*3/5 || voters > shards || owned < shards/6 {
			s.failf("%s has %d voters of over %d shards, and owns %d", m.Name, voters, shards, owned)
		}
	}
	settled := func() string { return fmt.Sprint(shardsAt(added[0])) + fmt.Sprint(shardsAt(s.byName["r1"])) }
	was := settled()
	if s.pass(10 * time.Second); settled() != was {
		s.failf("the shards go on moving")
	}
	if names, err := s.list(s.c); err != nil || len(names) != len(s.groups) {
		s.failf("the directory lists %d groups of %d: %v", len(names), len(s.groups), err)
	}
}

var _ = movesStories.tell(
	story{"two regionals are added", strict, func(s *stage) {
		s.shareWithAdded(func(added *machine) {
			if victim := pick(s.rand, nil, added, s.byName["r1"]); victim != nil {
				s.restart(victim)
			}
		})
	}, []string{"added regionals get no shards"}},

	story{"a disk is lost after its idle group's other voters have restarted", strict, func(s *stage) {
		s.pass(2 * time.Second)
		for _, m := range []*machine{s.owner, s.a, s.b} {
			s.restartCleanly(m)
			s.pass(3 * time.Second)
		}
		was := s.owner.disk.voterOf(s.g.Group).Header.Config.Number
		s.a.replaceDisk(newDisk())
		s.a.start()
		s.pass(2 * time.Second)
		if s.await(repairWithin, s.weakness); s.owner.disk.voterOf(s.g.Group).Header.Config.Number == was {
			s.failf("the group still counts on the lost disk")
		}
	}, []string{"a search notes no fellows"}},
)
