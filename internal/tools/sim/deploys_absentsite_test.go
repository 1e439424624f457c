package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAPostponedHookOutlastsARollbackThatIsUndone(t *testing.T) {
	t.Parallel()
	shows(t, "roll-forward-skips-postponed-migration", func(s *stage) error {
		g := s.oldWallAt(s.c)
		back := g.postponeWall("moving wall")
		s.deployWall("new wall", 1)
		g.mustCount(1)
		s.deployWall("old wall", 1)
		g.add(s.owner)
		g.mustCount(2)
		s.deployWall("new wall", 1)
		count := invoking(g.Group, "count", `{}`, "")
		s.callAt(s.owner, count)
		back()
		s.pass(10 * time.Second)
		reply := s.callAt(s.owner, count)
		if s.mustWork(reply.Err); !strings.Contains(string(reply.Result), `"count":2`) {
			return fmt.Errorf("the new code finds %s", reply.Result)
		}
		return nil
	})
}

func TestAWriteThatNeverRanIsTakenAfterADeployWhileAFarSiteIsOut(t *testing.T) {
	t.Parallel()
	shows(t, "deploy-beside-absent-site-holds-old-ids", func(s *stage) error {
		g := s.carefulFarAt(s.c)
		s.isolate(s.c, s.d)
		id := s.timedID(0)
		s.deployLavishly()
		s.pass(time.Minute)
		if err := g.callWith("", s.owner, "bump", gift, id).Err; err != nil {
			return err
		}
		return nil
	})
}
