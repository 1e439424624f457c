package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
)

func TestAKeyLastsThoughItsWitnessWasFrozenToo(t *testing.T) {
	t.Parallel()
	for witness, entry := range map[string]func(*stage) *machine{
		"a nearest peer": func(s *stage) *machine { return s.owner },
		"the entry":      func(s *stage) *machine { return s.c },
	} {
		t.Run(witness, func(t *testing.T) {
			showsAt(t, strict, "lagging-caller-hides-a-freeze", func(s *stage) error {
				a, frozen := newAuction(s), s.allOf(member.Edge)
				a.call(entry(s), "look", argument{})
				s.loseProbes(30*time.Second, frozen...)
				s.freezeTogether(frozen)
				_, err := a.try(entry(s), "start", twentySeconds, s.callerAhead(s.owner.skew))
				setClocks(s.machines, 0)
				if s.pass(5 * time.Second); err == nil && !a.call(s.a, "look", argument{}).Open {
					return errors.New("a key of twenty seconds has ended after five")
				}
				return nil
			})
		})
	}
}

// The copy could ask a peer, but answers on the spot.
func TestAFrozenCopyInReachKeepsItsBoundForACallerThatLagsByTheFreeze(t *testing.T) {
	t.Parallel()
	showsAt(t, bounded, "lagging-caller-hides-a-freeze", func(s *stage) error {
		put := s.put()
		read := invoking(s.g.Group, "get", `{"key":"`+put.arg.Key+`"}`, "")
		for range 20 {
			s.callAt(s.c, read)
			s.pass(100 * ms)
		}
		wake := s.drop(anyone, s.c) // a frozen machine takes no packets
		s.freeze(s.c, func() {
			s.stranger().must(put, s.a, failOverWithin)
			s.pass(frozenFor)
		}, false)
		wake()
		defer setClocks(s.machines, 0)
		read.Sent = s.callerAhead(s.c.skew)
		if seen := s.callAt(s.c, read); seen.Err == nil && !strings.Contains(string(seen.Result), `"x"`) {
			return errors.New("a read has missed a write of fifteen seconds ago")
		}
		return nil
	})
}
