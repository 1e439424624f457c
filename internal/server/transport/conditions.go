package transport

import (
	"hash/maphash"
	"net"
	"sync"
	"time"

	"tagalong/internal/eager"
	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

// Conditions make a local or test cluster's network behave like a city's. The zero value changes nothing.
type Conditions struct {
	// RoundTrip gives the delay to inject between this node and a peer. Both must be told the same.
	RoundTrip func(peer string) time.Duration
	// Jitter is a uniform extra of up to this much on each round trip.
	Jitter time.Duration
	// LinkMbit caps what the node sends, and what it receives, in Mbit/s.
	LinkMbit float64
	// Switchboard is the path of the file that says which links are cut.
	Switchboard string

	apart    bool          // every peer is taken to be on another machine
	patience time.Duration // added to unacknowledgedFor, for tests whose reader may be starved for longer
}

func (c *Conditions) slows() bool { return c.RoundTrip != nil || c.Jitter > 0 || c.LinkMbit > 0 }

func (c *Conditions) roundTrip(peer string) time.Duration {
	if c.RoundTrip == nil {
		return 0
	}
	return c.RoundTrip(peer)
}

// path times the frames of one connection. They cross the real socket at once and wait at the receiver, counting from when they
// were sent or, between machines, from when they reached its kernel. So a frame needs no wake-up before it is due, as on a real link.
type path struct {
	priority  env.Priority
	oneWay    time.Duration
	beat      beat
	sameClock bool
	stamped   bool // the kernel says when data came
	socket    *eager.Conn
	downlink  *pipe
	last      time.Duration
}

// beat makes jitter by holding each frame until the node's next beat. The beat's phase is secret and keeps changing,
// so each frame waits a uniform share of the period, as if it had drawn that; but close frames arrive in one turn.
type beat struct {
	period time.Duration
	seed   maphash.Seed
}

func (b beat) next(at time.Duration) time.Duration {
	const beatsPerPhase = 4
	if b.period <= 0 {
		return at
	}
	phase := time.Duration(maphash.Comparable(b.seed, at/(beatsPerPhase*b.period)) % uint64(b.period))
	return at + b.period - 1 - (at+phase)%b.period
}

func (n *Network) pathFrom(c *conn) *path {
	conditions := &n.cfg.Conditions
	if !conditions.slows() {
		return nil
	}
	local, remote := c.socket.LocalAddr().(*net.TCPAddr).IP, c.socket.RemoteAddr().(*net.TCPAddr).IP
	p := &path{
		socket:    c.socket,
		priority:  c.priority,
		oneWay:    conditions.roundTrip(c.holder.Name) / 2,
		beat:      n.beat,
		sameClock: !conditions.apart && (remote.IsLoopback() || remote.Equal(local)),
		downlink:  n.downlink,
	}
	if !p.sameClock {
		p.stamped = c.socket.StampArrivals()
	}
	return p
}

// timeout is how long a frame can lie in the socket without being late.
func (p *path) timeout() time.Duration {
	if p == nil || !p.sameClock && !p.stamped {
		return 0
	}
	return p.oneWay
}

// arrival says when a frame is due, or that the capped link dropped it. Frames keep their order, as on TCP.
func (p *path) arrival(h header) (at time.Duration, arrives bool) {
	at = loop.Now()
	if p.sameClock && h.sentAt > 0 {
		at = min(at, h.sentAt)
	} else {
		at -= p.socket.Waited(time.Now()) // of the newest frame that has been read, so none comes early
	}
	queued, arrives := p.downlink.pass(at, p.priority, h.length)
	if !arrives {
		return 0, false
	}
	// The two links carry a frame at the same time, so the slower decides.
	p.last = max(p.last, p.beat.next(at+max(h.queued, queued)+p.oneWay))
	return p.last, true
}

// pipe is one direction of a capped link with fair queueing, such as Linux's default: a prompt frame waits for other
// prompt frames and for the one bulk packet that is on the wire, and bulk gets what is left.
type pipe struct {
	nanosPerByte float64

	mu     sync.Mutex
	freeAt [priorities]time.Duration
}

const (
	packetBytes         = 1500
	packetOverheadBytes = 74 // IP, TCP and TLS
	maxPipeQueue        = 2 * time.Second
)

func newPipe(mbit float64) *pipe {
	if mbit <= 0 {
		return nil
	}
	return &pipe{nanosPerByte: 8000 / mbit}
}

// pass says how long a frame takes to get through, or that the queue is full.
func (p *pipe) pass(now time.Duration, priority env.Priority, length int) (takes time.Duration, fits bool) {
	if p == nil {
		return 0, true
	}
	length += headerBytes
	onWire := time.Duration(p.nanosPerByte * float64(length+packetOverheadBytes*(1+length/packetBytes)))
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.freeAt[priority]-now > maxPipeQueue {
		return 0, false
	}
	bulkBusy := p.freeAt[env.Bulk] > max(now, p.freeAt[env.Prompt])
	p.freeAt[env.Bulk] = max(p.freeAt[env.Bulk], now) + onWire
	if priority == env.Bulk {
		return p.freeAt[env.Bulk] - now, true
	}
	p.freeAt[env.Prompt] = max(p.freeAt[env.Prompt], now) + onWire
	takes = p.freeAt[env.Prompt] - now
	if bulkBusy {
		takes += time.Duration(p.nanosPerByte * packetBytes)
	}
	return takes, true
}
