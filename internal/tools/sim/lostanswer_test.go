package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

// The entry is an edge of another metro, so the owner has no reason to send it another frame.
func TestAWatchOutlastsALostAnswerThatNothingFollows(t *testing.T) {
	t.Parallel()
	p := calm(smallCity(city.Far, 2, 3, 24, 2))
	p.policy = placement.Static
	w := newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	s, home := &stage{world: w}, w.byName["e1"]
	afar := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Kind == member.Edge && m.Metro != home.Metro })]
	failure := w.try(func() {
		w.found()
		s.pass(30 * time.Second)
		s.g = w.addGroup("kv", call.Strict)
		s.do(home, s.put())
		info, _ := w.inspect(home, s.g)
		s.owner = w.byName[info.Owner]
		s.do(afar, s.dump()) // so that the answer comes straight from the owner
		after := s.version()
		reply := s.watchAs(call.Caller{}, afar, "dump", after, "")
		s.pass(time.Second)
		lift := s.drop(anyone, afar) // a far entry is also offered the answer by a follower
		s.do(s.owner, s.put())
		s.pass(200 * ms)
		lift()
		if s.pass(3 * time.Second); reply.Version <= after {
			s.failf("three seconds after the loss, the watch has got %+v", reply)
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
