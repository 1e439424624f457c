package replay

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/eager"
)

var errNoFile = errors.New("the generator has no open file to spare")

// dialer opens one Pool's connections. They are read on the beat, and the kernel says when their data came,
// so a reply's time doesn't depend on how soon the generator gets to it.
type dialer struct {
	run       *run
	phone     *phone   // nil if many share the Pool
	mostFiles int64    // it opens none while all dialers together hold so many
	arrivals  sync.Map // of *arrival, by node
}

// arrival is when a Pool last had data from a node.
type arrival struct {
	mu      sync.Mutex
	at      time.Time
	readers int // that are working on what they have read
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	r := d.run
	release := sync.OnceFunc(func() { r.files.Add(-1) })
	if r.files.Add(1) > d.mostFiles {
		release()
		r.filesRefused.Add(1)
		return nil, errNoFile
	}
	tcp, err := dialerFor(address, r.dials.Add(1)).DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	conn, err := eager.New(tcp.(*net.TCPConn), 0)
	if err != nil {
		release()
		return nil, errors.Join(err, tcp.Close())
	}
	// A reply over plain HTTP, or through a proxy, can't be matched with its time, and is read as it comes.
	node, direct := r.nodeAt[address]
	if conn.OnClose = release; r.HTTP || !direct {
		return conn, nil
	}
	last, _ := d.arrivals.LoadOrStore(node, new(arrival))
	s := &socket{Conn: conn, metronome: r.metronome, phone: d.phone, last: last.(*arrival), readable: make(chan time.Time, 1)}
	conn.StampArrivals()
	conn.Open(eager.Options{Direct: true, Unsent: func(int64) {}}) // the client bounds its calls under way
	conn.Expect(false)
	if conn.Watch(r.metronome.sockets, s); r.tls != nil && d.phone != nil {
		s.handshake.begin(r.handshakes)
	}
	return s, nil
}

// waited is how long ago the message came that the Pool is reading from a node. It is zero if it reads none.
func (d *dialer) waited(node int, now time.Time) time.Duration {
	found, _ := d.arrivals.Load(node)
	last, dialled := found.(*arrival)
	if !dialled {
		return 0
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.readers == 0 {
		return 0
	}
	return now.Sub(last.at)
}

// socket is a connection whose data wakes nobody before the next beat.
type socket struct {
	*eager.Conn
	metronome *metronome
	phone     *phone         // nil if many share it
	readable  chan time.Time // gives the next emptyAt
	emptyAt   time.Time      // when it was last known to have nothing to read
	ending    atomic.Bool
	handshake handshake
	last      *arrival
	working   bool // it is one of that's readers; under its lock
	closed    bool // the same
}

func (s *socket) Readable(toEnd bool) {
	if toEnd {
		s.ending.Store(true)
	}
	if emptyAt := *s.metronome.polled.Load(); s.awaited() {
		s.wake(emptyAt)
	} else {
		s.metronome.unread.add(s, emptyAt)
	}
}

// awaited reports whether a call may be waiting for what has come.
func (s *socket) awaited() bool {
	return s.phone == nil || s.phone.busy.Load() > 0 || s.phone.lane.air.Load() == nil
}

func (s *socket) wake(emptyAt time.Time) {
	select {
	case s.readable <- emptyAt:
	default:
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	for {
		n, err := s.Conn.Read(buffer)
		if s.noteRead(n > 0); !errors.Is(err, eager.ErrDry) {
			return n, err
		}
		s.handshake.pause()
		s.emptyAt = <-s.readable
		s.Expect(s.ending.Load())
		s.handshake.resume()
	}
}

func (s *socket) Write(data []byte) (int, error) {
	s.handshake.sent()
	return s.Conn.Write(data)
}

// noteRead keeps the latest time of all that has been read, so no message is taken to have come before it did.
func (s *socket) noteRead(some bool) {
	last := s.last
	last.mu.Lock()
	defer last.mu.Unlock()
	if s.working {
		last.readers--
	}
	if s.working = some && !s.closed; s.working {
		last.readers++
		now := time.Now()
		// A segment that waited behind a lost one keeps the stamp of its own arrival.
		if at := now.Add(-min(s.Waited(now), now.Sub(s.emptyAt))); at.After(last.at) {
			last.at = at
		}
	}
}

func (s *socket) Close() error {
	s.last.mu.Lock()
	s.closed = true
	s.last.mu.Unlock()
	s.noteRead(false)
	s.handshake.end()
	return s.Conn.Close()
}
