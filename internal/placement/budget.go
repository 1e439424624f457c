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

func (b *budget) open(now time.Duration) bool { return max(b.moves, b.bytes) <= now+burst }

func (b *budget) spend(bytes int64, now time.Duration) {
	b.moves = max(b.moves, now) + time.Second/movesPerSecond
	b.bytes = max(b.bytes, now) + time.Duration(bytes)*time.Second/bytesPerSecond
}
