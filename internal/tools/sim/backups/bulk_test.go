package backups

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// framesForBirths has each edge bear a group every 5 ms, and counts the frames and syncs at the regionals for each.
func framesForBirths(t *testing.T, bulk bool) (frames, syncs float64) {
	const each = 250
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, 12, 12, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	load := func(round string) (born int) {
		sent := 0
		for range each {
			for _, m := range w.Machines {
				if m.Kind != member.Edge {
					continue
				}
				sent++
				put := sim.Encode(sim.Argument{Key: "k", Value: new("v")})
				req := call.Request{Group: call.Group{Function: "kv", Name: round + strconv.Itoa(sent)}, Method: "put", Argument: put, Bulk: bulk}
				w.Stranger().Send(m, req, func(reply call.Reply) {
					if born++; reply.Err != nil || !reply.Created || reply.Node != m.Name {
						w.Failf("%s, called at %s: %+v", req.Group, m.Name, reply)
					}
				})
			}
			w.Pass(5 * ms)
		}
		if !w.Within(5*time.Second, func() bool { return born == sent }) {
			w.Failf("%d births of %d were answered", born, sent)
		}
		return born
	}
	if failure := w.Try(func() {
		w.Found()
		w.AddGroup("kv", call.Strict)
		load("shards") // which are born with their first groups
		framesBefore, syncsBefore := stage.AtRegionals(w)
		born := float64(load("counted"))
		framesAfter, syncsAfter := stage.AtRegionals(w)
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
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		room, want := map[uint32]int{0: 600, 1: 300, 2: 5, 64: 257}, []string{s.G.Name}
		for n := 0; len(want) < 1163; n++ {
			g := stage.Named("kv", strconv.Itoa(n))
			if shard := directory.ShardOf(state.GroupOf(g)); room[shard] > 0 {
				room[shard]--
				want = append(want, g.Name)
				stage.Loader(s.World).Send(s.C, call.Request{Group: g, Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true}, func(call.Reply) {})
			}
		}
		s.Pass(3 * time.Second)
		got, err := s.List(s.D)
		if slices.Sort(got); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			s.Failf("%d groups are listed, of %d: %v", len(got), len(want), err)
		}
	}}
	if failure := s.Take(1); failure != "" {
		t.Fatal(failure)
	}
}

func TestAPressedEdgeKeepsWhatIsLoadedThere(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		bear := func(name string, bulk bool) (owner string) {
			req := call.Request{Group: stage.Named("kv", name), Method: "put", Argument: sim.Encode(sim.Argument{Key: "k", Value: new("v")}), Bulk: bulk}
			return sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Send(s.C, req, then) }).Node
		}
		s.C.DiskLag = 60 * ms
		for n := range 300 {
			s.Stranger().Send(s.C, call.Request{Group: stage.Named("kv", "busy"+strconv.Itoa(n)), Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true}, func(call.Reply) {})
			s.Pass(20 * ms)
		}
		if played, loaded := bear("played", false), bear("loaded", true); played == s.C.Name || loaded != s.C.Name {
			s.Failf("at %s, a player's group is born at %q, and a loaded one at %q", s.C.Name, played, loaded)
		}
		s.C.DiskLag = 0
	}}.TakeAll(t)
}
