package watches

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The entry is an edge of another metro, so the owner has no reason to send it another frame.
func TestAWatchOutlastsALostAnswerThatNothingFollows(t *testing.T) {
	t.Parallel()
	p := sim.Calm(sim.SmallCity(city.Far, 2, 3, 24, 2))
	p.Policy = placement.Static
	w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	s, home := &stage.Stage{World: w}, w.ByName["e1"]
	afar := w.Machines[slices.IndexFunc(w.Machines, func(m *sim.Machine) bool { return m.Kind == member.Edge && m.Metro != home.Metro })]
	failure := w.Try(func() {
		w.Found()
		s.Pass(30 * time.Second)
		s.G = w.AddGroup("kv", call.Strict)
		s.Do(home, s.Put())
		info, _ := w.Inspect(home, s.G)
		s.Owner = w.ByName[info.Owner]
		s.Do(afar, s.Dump()) // so that the answer comes straight from the owner
		after := s.Version()
		reply := s.WatchAs(call.Caller{}, afar, "dump", after, "")
		s.Pass(time.Second)
		lift := s.Drop(stage.Anyone, afar) // a far entry is also offered the answer by a follower
		s.Do(s.Owner, s.Put())
		s.Pass(200 * ms)
		lift()
		if s.Pass(3 * time.Second); reply.Version <= after {
			s.Failf("three seconds after the loss, the watch has got %+v", reply)
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
