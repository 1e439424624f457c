package moves

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// At Lanternfield's size, two lost regionals leave a thousand weak entries in each shard.
func TestAShardOfUnbornGroupsIsRepairedInTime(t *testing.T) {
	t.Parallel()
	const groups = 1000
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 6, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage.Stage{World: w}, w.ByName["e1"]
	failure := w.Try(func() {
		w.Found()
		s.G = w.AddGroup("kv", call.Strict)
		s.Stranger().Must(s.Put(), entry, sim.ProgressWithin)
		s.Drop(stage.Anyone, entry, wire.Answer, wire.Offer)
		shard := directory.Parent(state.GroupOf(s.G.Group))
		for n, born := 0, 0; born < groups; n++ {
			if s.G = (&sim.TrackedGroup{Group: stage.Named("kv", strconv.Itoa(n))}); directory.Parent(state.GroupOf(s.G.Group)) == shard {
				s.Begin(entry, s.Put())
				born++
			}
		}
		s.Pass(time.Second)
		entry.ReplaceDisk(sim.NewDisk())
		s.Heal()
		began := s.Now
		s.Pass(time.Second) // for the others to learn of the new disk
		s.Await(sim.RepairWithin, s.Weakness)
		var voters int64
		for _, m := range w.Machines {
			voters += stage.Status(m).Voters
		}
		if t.Logf("repaired in %v", s.Now-began); voters < 3*groups {
			w.Failf("only %d voters have come into being", voters)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
