package sim

import (
	"errors"
	"testing"
	"time"

	"tagalong/internal/knownbug"
)

// outlivesWrongClocks saves a key for ten minutes, has some clocks go three hours ahead for a while, and reports whether the key is there afterwards.
func outlivesWrongClocks(s *stage, wrong []*machine) (auction, bool) {
	a, restart := newAuction(s), s.chance(0.5)
	s.demand("move", moving(a.name, pick(s.rand, s.owner, s.byName["r1"], s.b)))
	a.call(s.owner, "start", argument{Lat: (10 * time.Minute).Milliseconds()})
	for _, m := range wrong {
		if m.skew = 3 * time.Hour; restart {
			s.restart(m)
		}
	}
	s.pass(10 * time.Second)
	s.setClocks(0)
	return a, a.call(s.a, "look", argument{}).Open
}

var _ = tell(story{"most regionals' clocks jump past a key's end, and are put right", strict, func(s *stage) {
	a, alive := outlivesWrongClocks(s, []*machine{s.byName["r1"], s.byName["r2"]})
	if !alive {
		s.failf("the key is gone")
	}
	s.sleep(10 * time.Minute)
	s.await(progressWithin, func() string {
		if info, _ := s.inspect(s.a, &group{Group: a.name}); info.Bytes > 0 {
			return "the key outlasts its true end"
		}
		return ""
	})
}, []string{"a wrong clock removes keys"}})

func TestAKeyOutlivesAJumpOfEveryClock(t *testing.T) {
	t.Parallel()
	var alive bool
	tale := story{kind: strict, play: func(s *stage) { _, alive = outlivesWrongClocks(s, s.machines) }}
	always := true
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := tale.take(seed); failure != "" {
			t.Fatal(failure)
		}
		always = always && alive
	}
	knownbug.Shows(t, "wrong-clocks-end-keys", func() error {
		if !always {
			return errors.New("a key that was saved for ten minutes is gone after twenty seconds")
		}
		return nil
	})
}
