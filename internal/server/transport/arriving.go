package transport

import (
	"sync"
	"time"
)

const (
	// largeFrameBytes is the size from which one frame for each connection would be too much memory.
	largeFrameBytes = 1 << 20
	// arrivingQueues is the room for large frames that are being read or wait, as a multiple of QueueBytes.
	arrivingQueues = 12
	// arriveWithin is how long a large frame keeps its room at most. Its peer may have stopped in mid-frame.
	arriveWithin = time.Second
)

// reserve takes room for a frame before it is read. One that finds none is to be passed over:
// left in its socket, it would hold up its peer's beats, and the peer would be taken for dead.
func (n *Network) reserve(c *conn, bytes int) (release func(), ok bool) {
	if bytes < largeFrameBytes {
		return func() {}, true
	}
	room, weight := n.arriving[c.priority], min(int64(bytes), arrivingQueues*n.cfg.QueueBytes)
	if !room.TryAcquire(weight) {
		if n.complaints.allow() {
			n.cfg.Log.Warn("dropped a large frame, since others fill the room for them", "peer", c.holder.Name, "bytes", bytes)
		}
		n.passedOver.note(c.holder.Name)
		return nil, false
	}
	release = sync.OnceFunc(func() { room.Release(weight) })
	time.AfterFunc(arriveWithin, release)
	return release, true
}
