package sim

import (
	"testing"
	"time"
)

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
