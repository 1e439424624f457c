package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// What one link holds for an entry that doesn't answer.
const (
	maxPending     = 1 << 17
	maxUnsentBytes = 64 << 20
	// Over plain HTTP each call under way takes a connection. Unbounded, one stall would use up the process's files for good.
	maxPosts = 128
)

type address struct{ name, url string }

// A link is a Pool's line to one entry, across reconnections.
type link struct {
	address
	pool  *Pool
	alive context.Context
	stop  context.CancelFunc
	posts chan struct{} // holds one for each plain call under way

	recent atomic.Pointer[[]*news] // the latest last, for Clients that were idle

	mu       sync.Mutex
	news     *news
	clients  map[*Client]bool // true for those that hold it as a lookout
	users    int              // the others
	used     chan struct{}    // ends a lookout's wait to dial
	pending  map[uint64]*attempt
	lastTag  uint64
	lastPost chan struct{} // closed when the last plain call has its connection, or has given up
	unsent   [][]byte      // whole messages
	bytes    int           // in unsent
	sealed   bool          // the last message ends with a ping, which the entry reads only once the message is whole
	wake     chan struct{}
	observed []string
	needed   time.Time // when last seen in use
	opened   time.Time
	heard    time.Time
	pinged   time.Time
	lifeline lifeline
	guarded  bool // a sentinel stands
}

// news is what a link knows at one moment. It never changes, so a Client knows only the last that has reached it.
// With neither a connection nor a failure, the first dial is under way.
type news struct {
	serial     uint64
	at         time.Time
	node       string
	connection *connection
	failure    *Error
	silent     map[string]time.Time // the nodes that the entry can't hear, and when it said so; itself, if it is cut off
	back       time.Time            // when it last said that it was no longer cut off
	diverted   call.Diversion
}

func newLink(p *Pool, at address) *link {
	l := &link{
		address: at, pool: p, news: &news{node: at.name}, needed: time.Now(), posts: make(chan struct{}, maxPosts),
		clients: map[*Client]bool{}, used: make(chan struct{}, 1), pending: map[uint64]*attempt{}, wake: make(chan struct{}, 1),
	}
	l.alive, l.stop = context.WithCancel(p.alive)
	return l
}

func (l *link) label() string { return cmp.Or(l.name, l.url) }

func (l *link) node() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.news.node
}

func (l *link) detach(c *Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(c)
	l.declare()
}

// observe asks the entry for notices about other nodes, and gives the news so far.
func (l *link) observe(nodes []string) *news {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, node := range nodes {
		if node != "" && node != l.news.node && !slices.Contains(l.observed, node) {
			l.observed = append(l.observed[max(0, len(l.observed)+1-record.MaxObserved):], node)
			l.queue(&record.Record{Type: record.Observe, Node: node})
		}
	}
	return l.news
}

// send starts an attempt, which hears exactly one end unless it is refused or is a watch that is cancelled.
func (l *link) send(a *attempt) (refusal *Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	refusal = l.news.failure
	switch {
	case a.cancelled:
	case refusal != nil:
	case l.alive.Err() != nil:
		refusal = call.Errorf(Unavailable, "the connection to %s was closed", l.label())
	case len(l.pending) >= maxPending || l.bytes >= maxUnsentBytes:
		refusal = call.Errorf(Overloaded, "too many calls are waiting for %s", l.label())
	default:
		l.lastTag++
		a.tag, l.pending[l.lastTag] = l.lastTag, a
		if l.pool.plain {
			l.sendPlain(a)
			break
		}
		kind := record.Call
		if a.watching {
			kind = record.Watch
		}
		before := l.bytes
		l.queue(&record.Record{Type: kind, Tag: a.tag, Request: a.request})
		a.bytes = l.bytes - before
		l.expectAnswers()
	}
	return refusal
}

// cancel ends a watch.
func (l *link) cancel(a *attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.cancelled = true; l.pending[a.tag] == a {
		delete(l.pending, a.tag)
		l.queue(&record.Record{Type: record.Cancel, Tag: a.tag})
		if a.abort != nil {
			a.abort()
		}
	}
}

// deliver passes a reply to its attempt, and reports whether that waits for more.
func (l *link) deliver(tag uint64, reply call.Reply, from *connection) (more bool) {
	l.mu.Lock()
	a := l.pending[tag]
	if more = a != nil && a.watching && reply.Err == nil; !more {
		delete(l.pending, tag)
	} else if a.based = from != nil && len(reply.Result) <= record.MaxDeltaBytes; a.based {
		a.base, a.baseSession = append(a.base[:0], reply.Result...), reply.Session // a copy, since the program may change its own
	}
	if a != nil && len(a.request.Argument) > pieceBytes && l.uploading() <= pieceBytes {
		l.pool.allowance.reset()
	}
	l.mu.Unlock()
	if a != nil {
		a.answer(reply, from)
	}
	return more
}

// patch makes a Delta whole. One that is malformed ends its watch's use of all later ones.
func (l *link) patch(r *record.Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.pending[r.Tag]
	if a == nil {
		return nil
	}
	session, badSession := record.Patch([]byte(a.baseSession), []byte(r.Reply.Session))
	result, badResult := record.Patch(a.base, r.Reply.Result)
	if a.based = a.based && badSession == nil && badResult == nil; !a.based {
		return record.ErrMalformed
	}
	r.Reply.Session, r.Reply.Result = string(session), result
	return nil
}

func (l *link) approach(groups []call.Request, arriving bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, group := range groups {
		l.queue(&record.Record{Type: record.Approach, Arriving: arriving, Request: group})
	}
}

func (l *link) authenticate(token string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.news.connection; c != nil {
		c.authAt.Store(int64(l.pool.web.clock.uptime()))
	}
	l.queue(&record.Record{Type: record.Auth, Token: token})
}

// queue needs the link's lock. Records gather into one message until the writer is ready for it.
func (l *link) queue(r *record.Record) {
	const messageBytes = 48 << 10
	if l.pool.plain || l.news.failure != nil || l.bytes >= maxUnsentBytes {
		return
	}
	if n := len(l.unsent); n == 0 || l.sealed || len(l.unsent[n-1]) >= messageBytes {
		l.unsent = append(l.unsent, make([]byte, 0, 256+len(r.Request.Argument)))
	}
	last := &l.unsent[len(l.unsent)-1]
	before := len(*last)
	*last = r.Append(*last)
	l.bytes += len(*last) - before
	l.sealed = r.Type == record.Ping
	l.lifeline.noteSent(len(*last) - before)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// ping needs the link's lock. Its tag is the uptime in milliseconds, so that the Pong shows how late it is.
func (l *link) ping() {
	l.queue(&record.Record{Type: record.Ping, Tag: uint64(l.pool.web.clock.uptime().Milliseconds())})
}

func (l *link) askTime() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.news.connection != nil { // over plain HTTP, every answer tells it
		l.ping()
	}
}

// tend keeps the connection alive, and reports whether the link is still wanted.
func (l *link) tend(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.clients) > 0 || len(l.pending) > 0 {
		l.needed = now
	} else if now.Sub(l.needed) > idleSocket {
		l.stop()
		return false
	}
	if connection := l.news.connection; connection != nil {
		if now.Sub(l.heard) > deadAfter {
			connection.drop()
		} else if since := now.Sub(l.pinged); since > 3*pingEvery || min(since, now.Sub(l.heard)) > pingEvery {
			l.pinged = now
			l.ping()
		}
	}
	return true
}
