package sim

import "testing"

func TestASecondRunOfAFrozenSitesWriteKeepsItsKeysAmidAnUpgrade(t *testing.T) {
	t.Parallel()
	mustShow(t, "rerun-lags-before-upgrade-finish", "after a key of twenty seconds was set", story{kind: causalAtSecond, play: func(s *stage) {
		sign := s.freezeAfterResend()
		s.expect(s.c.Name, showing(sign, untold), "{}")
		s.heal()
		s.lastsTwentySeconds(sign)
		s.c.skew = 0
	}})
}
