package sim

import (
	"errors"
	"strings"
	"testing"
)

func TestAFeedThatWasOutOfReachGetsEveryChange(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "absent-reader-misses-changes", func(s *stage) error {
		f, c := s.feed(), s.newClient(s.owner)
		f.mayMiss = true
		gaps, back := s.stats["fed gaps"], s.cutOffFeed(s.owner)
		for range 18 {
			r := s.put()
			r.arg.Key, r.arg.Value = "large", new(strings.Repeat("x", 1000<<10))
			c.must(r, s.owner, progressWithin)
		}
		back()
		if f.catchUp(); s.stats["fed gaps"] > gaps {
			return errors.New("the group has dropped changes that its feed never had")
		}
		return nil
	})
}
