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
type budget struct{ moves, bytes time.Duration }

// Spent reports whether the node's budget is used up for the moment. Decide then plans only repairs,
// and forgets nothing, so it is worth asking again later.
func (p *Planner) Spent(now time.Duration) bool {
	return max(p.budget.moves, p.budget.bytes) > now+burst
}

func (b *budget) spend(bytes int64, now time.Duration) {
	b.moves = max(b.moves, now) + time.Second/movesPerSecond
	b.bytes = max(b.bytes, now) + time.Duration(bytes)*time.Second/bytesPerSecond
}
