package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func (w *world) loader() *client {
	c := w.stranger()
	c.bulk = true
	return c
}

// loadAt has several entries bear one new group at once, in bulk. Each then reads what it finds.
func (s *stage) loadAt(entries ...*machine) {
	s.g = s.addGroup(s.g.Function, s.g.level)
	for _, entry := range entries {
		s.loader().attempt(s.put(), entry, 10*time.Second, func(call.Reply) {})
	}
	s.pass(2 * time.Second)
	for _, entry := range entries {
		s.do(entry, s.dump())
	}
}

var _ = backupsStories.tell(story{"several entries bear one group in one batch", strict, func(s *stage) {
	for range 4 {
		s.loadAt(s.owner, s.a, s.c, s.d)
	}
}, []string{"batch overlooks its own writes"}},

	story{"the regionals restart in turn under a bulk load", strict, func(s *stage) {
		for _, name := range []string{"r1", "r2", "r3"} {
			s.after(s.upTo(400*ms), func() { s.restart(s.byName[name]) })
			s.loadAt(s.owner, s.c)
			s.await(progressWithin, s.weakness)
		}
	}, nil},

	story{"no relayed request arrives, and then no answer", strict, func(s *stage) {
		for _, kind := range []wire.Kind{wire.Consultation, wire.Consulted} {
			lift := s.drop(anyone, anyone, kind)
			s.g = s.addGroup(s.g.Function, s.g.level)
			s.loader().must(s.put(), s.c, progressWithin)
			lift()
		}
	}, nil})

// atRegionals counts the frames that they have received, and their syncs.
func (w *world) atRegionals() (frames, syncs uint64) {
	for _, m := range w.machines {
		if m.Kind == member.Regional {
			counters := ask(m.process, (*node.Node).Status).Counters
			frames, syncs = frames+counters.Frames, syncs+counters.Syncs
		}
	}
	return frames, syncs
}

// framesForBirths has each edge bear a group every 5 ms, and counts the frames and syncs at the regionals for each.
func framesForBirths(t *testing.T, bulk bool) (frames, syncs float64) {
	const each = 250
	w := newWorld(calm(smallCity(city.Far, 3, 12, 12, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	load := func(round string) (born int) {
		sent := 0
		for range each {
			for _, m := range w.machines {
				if m.Kind != member.Edge {
					continue
				}
				sent++
				put := encode(argument{Key: "k", Value: new("v")})
				req := call.Request{Group: call.Group{Function: "kv", Name: round + strconv.Itoa(sent)}, Method: "put", Argument: put, Bulk: bulk}
				w.stranger().send(m, req, func(reply call.Reply) {
					if born++; reply.Err != nil || !reply.Created || reply.Node != m.Name {
						w.failf("%s, called at %s: %+v", req.Group, m.Name, reply)
					}
				})
			}
			w.pass(5 * ms)
		}
		if !w.within(5*time.Second, func() bool { return born == sent }) {
			w.failf("%d births of %d were answered", born, sent)
		}
		return born
	}
	if failure := w.try(func() {
		w.found()
		w.addGroup("kv", call.Strict)
		load("shards") // which are born with their first groups
		framesBefore, syncsBefore := w.atRegionals()
		born := float64(load("counted"))
		framesAfter, syncsAfter := w.atRegionals()
		frames, syncs = float64(framesAfter-framesBefore)/born, float64(syncsAfter-syncsBefore)/born
	}); failure != "" {
		t.Fatal(failure)
	}
	return frames, syncs
}

func TestBulkBirthsShareTheRegionalsFrames(t *testing.T) {
	t.Parallel()
	frames, syncs := framesForBirths(t, false)
	bulkFrames, bulkSyncs := framesForBirths(t, true)
	t.Logf("a birth costs the regionals %.2f frames and %.2f syncs, and in bulk %.2f and %.2f", frames, syncs, bulkFrames, bulkSyncs)
	if bulkFrames > frames/2 || bulkSyncs > syncs/2 {
		t.Error("that is not half")
	}
}

func TestAListOfLongShardsNamesEachGroupOnce(t *testing.T) {
	t.Parallel()
	s := story{kind: strict, play: func(s *stage) {
		room, want := map[uint32]int{0: 600, 1: 300, 2: 5, 64: 257}, []string{s.g.Name}
		for n := 0; len(want) < 1163; n++ {
			g := named("kv", strconv.Itoa(n))
			if shard := directory.ShardOf(state.GroupOf(g)); room[shard] > 0 {
				room[shard]--
				want = append(want, g.Name)
				s.loader().send(s.c, call.Request{Group: g, Method: "dump", Argument: encode(argument{}), Bulk: true}, func(call.Reply) {})
			}
		}
		s.pass(3 * time.Second)
		got, err := s.list(s.d)
		if slices.Sort(got); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			s.failf("%d groups are listed, of %d: %v", len(got), len(want), err)
		}
	}}
	if failure := s.take(1); failure != "" {
		t.Fatal(failure)
	}
}

func TestAPressedEdgeKeepsWhatIsLoadedThere(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		bear := func(name string, bulk bool) (owner string) {
			req := call.Request{Group: named("kv", name), Method: "put", Argument: encode(argument{Key: "k", Value: new("v")}), Bulk: bulk}
			return outcome(s.world, func(then func(call.Reply)) { s.stranger().send(s.c, req, then) }).Node
		}
		s.c.diskLag = 60 * ms
		for n := range 300 {
			s.stranger().send(s.c, call.Request{Group: named("kv", "busy"+strconv.Itoa(n)), Method: "dump", Argument: encode(argument{}), Bulk: true}, func(call.Reply) {})
			s.pass(20 * ms)
		}
		if played, loaded := bear("played", false), bear("loaded", true); played == s.c.Name || loaded != s.c.Name {
			s.failf("at %s, a player's group is born at %q, and a loaded one at %q", s.c.Name, played, loaded)
		}
		s.c.diskLag = 0
	}}.takeAll(t)
}
