package placement

import "time"

// What one node may spend on moves of choice. Repairs are never held back.
const (
	movesPerSecond = 200
	bytesPerSecond = 4 << 20 // a third of a 100 Mbit/s link
	burst          = 500 * time.Millisecond
)

// budget paces moves. It keeps the times at which those made so far will have been paid for,
// so a group larger than a burst can still move, and the next one waits.
type budget struct {
	moves, bytes time.Duration
	spent        spending
}

// spending is the time that it takes to pay for some moves.
type spending struct{ moves, bytes time.Duration }

// Spent reports whether the node's budget is used up for the moment. Decide then plans only repairs,
// and forgets nothing, so it is worth asking again later.
func (p *Planner) Spent(now time.Duration) bool {
	return max(p.budget.moves, p.budget.bytes) > now+burst
}

func (b *budget) spend(bytes int64, now time.Duration) {
	b.pay(spending{time.Second / movesPerSecond, time.Duration(bytes) * time.Second / bytesPerSecond}, now)
}

func (b *budget) pay(s spending, now time.Duration) {
	b.moves, b.bytes = max(b.moves, now)+s.moves, max(b.bytes, now)+s.bytes
	b.spent = spending{b.spent.moves + s.moves, b.spent.bytes + s.bytes}
}
