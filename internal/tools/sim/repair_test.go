package sim

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// At Lanternfield's size, two lost regionals leave a thousand weak entries in each shard.
func TestAShardOfUnbornGroupsIsRepairedInTime(t *testing.T) {
	t.Parallel()
	const groups = 1000
	w := newWorld(calm(smallCity(city.Far, 1, 3, 6, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage{world: w}, w.byName["e1"]
	failure := w.try(func() {
		w.found()
		s.g = w.addGroup("kv", call.Strict)
		s.stranger().must(s.put(), entry, progressWithin)
		s.drop(anyone, entry, wire.Answer, wire.Offer)
		shard := directory.Parent(state.GroupOf(s.g.Group))
		for n, born := 0, 0; born < groups; n++ {
			if s.g = (&group{Group: named("kv", strconv.Itoa(n))}); directory.Parent(state.GroupOf(s.g.Group)) == shard {
				s.begin(entry, s.put())
				born++
			}
		}
		s.pass(time.Second)
		entry.replaceDisk(newDisk())
		s.heal()
		began := s.now
		s.pass(time.Second) // for the others to learn of the new disk
		s.await(repairWithin, s.weakness)
		var voters int64
		for _, m := range w.machines {
			voters += m.status().Voters
		}
		if t.Logf("repaired in %v", s.now-began); voters < 3*groups {
			w.failf("only %d voters have come into being", voters)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
