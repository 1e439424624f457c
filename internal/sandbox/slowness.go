package sandbox

import (
	"time"

	"tagalong/internal/function"
)

// A method that overruns its turns may have a twentieth of the node's time that way. It starts with credit
// for one long overrun, since any call seems to overrun if the process is descheduled during it.
const (
	overrunPrice   = 20
	longestOverrun = 20 * time.Millisecond
	overrunCredit  = overrunPrice * longestOverrun
)

type method struct{ export, name string }

func methodOf(inv *function.Invocation) method { return method{inv.Code.Export, inv.Method} }

// slowness is what keeps a method's calls out of the node's turns.
type slowness struct {
	large  bool          // its last call was too large for a turn
	paidAt time.Duration // when its overruns will have been paid for
}

func (s slowness) barred(now time.Duration) bool { return s.large || s.paidAt > now+overrunCredit }

func (s slowness) overran(now, took time.Duration, large bool) slowness {
	return slowness{large, max(s.paidAt, now) + overrunPrice*min(took, longestOverrun)}
}
