package route

import "time"

// A busy peer has almost never lost a call, and a repeat makes it busier. Between idle nodes, silence does mean loss.
const (
	busyStrain       = 5 * time.Millisecond
	callsPerRepeat   = 10
	repeatsPerSecond = 100 // beside those, and at once
)

// repeatBudget bounds an entry's repeats of calls that are only slow.
type repeatBudget struct {
	spent  float64
	at     time.Duration
	number uint64 // the router's, then
}

func (b *repeatBudget) take(now time.Duration, number uint64) bool {
	earned := float64(number-b.number)/callsPerRepeat + (now-b.at).Seconds()*repeatsPerSecond
	if b.spent, b.at, b.number = max(b.spent-earned, 0), now, number; b.spent >= repeatsPerSecond {
		return false
	}
	b.spent++
	return true
}

// mayRepeat is asked when a repeat is due. A call that has used half its time gets its first whatever the budget, or it could fail for want of one.
func (e *pendingCall) mayRepeat(now time.Duration) bool {
	r := e.router
	if e.target == 0 || e.hurried || !r.Health.Up(e.target) || !r.Overloaded && max(r.Links.OwnStrain(), r.Links.Strain(e.target)) < busyStrain {
		return true
	}
	return e.attempts == 1 && now > e.began+e.options.Timeout/2 || r.repeats.take(now/time.Duration(r.Lanes), r.number/uint64(r.Lanes))
}
