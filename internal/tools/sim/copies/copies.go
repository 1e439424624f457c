package copies

import (
	"time"

	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// delayRenewal gives c a copy, and keeps back the answer to a renewal that it has just made.
func delayRenewal(s *stage.Stage) (deliver func()) {
	s.UseCopy(s.C)
	s.Pass(time.Second)
	return s.Delay(s.Owner, s.C, wire.Answer, func() {})
}
