package placement

import "time"

// A regional whose work waits far longer than the others' holds up every birth in its shards, and every load that it relays.
// It then stays out of their way for a while, since it would only seem well for having little to do. See journal/decisions/overload/a-regional-behind.md.
const (
	behindFrom                = 100 * time.Millisecond // twice the strain at which owners spare it
	shortestRest, longestRest = 10 * time.Second, 160 * time.Second
)

// rest lasts twice as long each time that it is soon needed again.
type rest struct{ lasts, until time.Duration }

// Behind reports whether this regional has lately been far behind most others. Under half of them can be.
func (p *Planner) Behind(now time.Duration) bool { return now < p.pressure.rest.until }

// judgeRegional takes the mean wait for the processor over the last second.
func (p *Planner) judgeRegional(wait, now time.Duration) {
	a, r := p.atlas(), &p.pressure.rest
	if wait < behindFrom || a.self == nil || a.self.edge {
		return
	}
	usual := medianOf(a.regionals, func(n *node) float64 {
		// One that rests has no queue only because it has no work.
		return unless(n == a.self || !p.health.Up(n.id) || p.health.Full(n.id), float64(p.health.Strain(n.id)))
	})
	switch {
	case float64(wait) < pressedTimes*usual:
		return
	case r.lasts == 0 || now > r.until+longestRest:
		r.lasts = shortestRest
	case now >= r.until:
		r.lasts = min(2*r.lasts, longestRest)
	}
	r.until = now + r.lasts
}
