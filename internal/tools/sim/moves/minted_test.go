package moves

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A seed's groups are born once, and mostly before its first fault. These takes crowd the faults around a birth,
// and go on calling with no token from entries that may have no route.
func TestAMintedNameIsBornAmidFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []sim.GroupKind{stage.Strict, {Function: "score", Level: call.Bounded}, {Function: "presence", Level: call.Causal}} {
		t.Run(kind.Level.String(), func(t *testing.T) {
			t.Parallel()
			for seed := *stage.FirstTake; seed < *stage.FirstTake+2**stage.Takes; seed++ {
				if failure := (stage.Story{Kind: kind, Play: bearAmidFaults}).Take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}

func bearAmidFaults(s *stage.Stage) {
	voters := s.Spare(sim.Pick(s.Rand, s.Machines...))
	if s.Chance(0.2) {
		s.Sleep(20 * time.Minute)
	}
	s.Groups = s.Groups[len(s.Groups)-1:]
	s.Faults = []string{"crash", "restart", "power cut", "pause", "stall, then crash", "isolate", "mute", "partition", "hold messages", "step clock", "reseat", "reseat", "move", "usurp", "wipe", "old disk"}
	s.Length, s.FaultGap, s.FaultLength, s.Aim = 3*time.Second, sim.Between(s.Rand, 30*ms, 500*ms), sim.Between(s.Rand, 30*ms, 2*time.Second), s.Rand.Float64()
	s.Nemesis.Begin(s.World)
	for range s.Rand.IntN(3) {
		s.Nemesis.Strike(sim.Pick(s.Rand, s.Faults...), sim.Pick(s.Rand, voters...))
	}
	for gap := ms; s.Now < s.Nemesis.Until; gap = min(2*gap, 200*ms) {
		s.Begin(sim.Pick(s.Rand, s.Machines...), s.Stranger().Invent(s.G, s.Chance(0.6)))
		s.Pass(s.UpTo(gap))
	}
	s.Nemesis.Heal()
}

func TestADeletedMintedNameStaysDeleted(t *testing.T) {
	t.Parallel()
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		kept := s.Groups
		voters := s.SpareOnThree()
		s.Groups = kept
		back := s.Isolate(voters[2])
		s.Stranger().Must(s.Put(), voters[0], sim.ProgressWithin)
		s.Demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(s.G.Group, done) })
		s.Pass(time.Second)
		voters[0].ReplaceDisk(sim.NewDisk()) // with its word for the third voter
		back()
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Await(sim.ProgressWithin, s.Weakness)
		for _, m := range s.Machines {
			if reply := s.CallAt(m, stage.Invoking(s.G.Group, "dump", "{}", "")); reply.Err == nil || reply.Err.Code != call.NotFound {
				s.Failf("%s answers %s: %v", m.Name, reply.Result, reply.Err)
			}
		}
		s.Await(sim.RepairWithin, func() string { return s.NeedlessVoter(s.G, nil) })
	}}
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		if failure := s.Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestAMintedBirthNeedsNoDirectory(t *testing.T) {
	t.Parallel()
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, 3, 15, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s := &stage.Stage{World: w}
	failure := w.Try(func() {
		w.Found()
		s.G = w.AddGroup("kv", call.Strict)
		entry := w.ByName["e7"]
		s.Pass(6000 * ms)
		s.Spare(entry)
		s.Hush(w.Machines...)
		reply := sim.Outcome(w, func(then func(call.Reply)) { s.Stranger().Attempt(s.Put(), entry, time.Second, then) })
		if reply.Err != nil || reply.Path != 0 || reply.Node != entry.Name {
			w.Failf("the first call gets %+v", reply)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

// Times are the simulator's, from the entry and back. -v prints them.
func TestAMintedBirthTakesNoLongerThanAWrite(t *testing.T) {
	t.Parallel()
	p := sim.Calm(sim.SmallCity(city.Far, 3, 3, 27, 1))
	p.SyncTime = 2 * ms
	s, took := &stage.Stage{World: sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}, map[string][]time.Duration{}
	put := func(what string, entry *sim.Machine) {
		s.Pass(s.UpTo(400 * ms))
		op := s.Stranger().Must(s.Put(), entry, sim.ProgressWithin)
		took[what] = append(took[what], time.Duration(op.End-op.Start))
	}
	failure := s.Try(func() {
		s.Found()
		s.Pass(6000 * ms)
		for range 100 {
			entry := s.Machines[3+s.Rand.IntN(27)]
			s.G = s.AddGroup("kv", call.Strict)
			s.Stranger().Must(s.Put(), entry, sim.ProgressWithin) // which bears a shard too
			for name := s.G.Group; ; {
				if name.Name = strconv.Itoa(s.Unique()); directory.Parent(state.GroupOf(name)) == directory.Parent(state.GroupOf(s.G.Group)) {
					s.G = s.AddNamed(name, call.Strict)
					break
				}
			}
			entry = s.Machines[3+s.Rand.IntN(27)]
			put("chosen", entry)
			put("later", entry)
			s.Spare(entry)
			put("minted", entry)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
	for what, times := range took {
		slices.Sort(times)
		t.Logf("%s: best %v, median %v, worst %v", what, times[0], times[50], times[99])
	}
	if birth, write := took["minted"][50], took["later"][50]; birth > write+ms/2 {
		t.Errorf("a birth takes %v, and a write %v", birth, write)
	}
}
