package locate

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	batchEvery     = 500 * time.Millisecond
	askAgain       = 10 * time.Second // an ask waits at its regional until there is news, so this is only for one that was lost
	leaveAfter     = 3 * time.Second  // of its regional's silence, an edge turns to another
	replayed       = 10 * time.Second // of that one's log, which covers what it has missed
	pageBytes      = 4096 * sightingBytes
	readPerTick    = 512 // sightings: about half a millisecond
	mostUnreported = 4 * pageBytes
	logBytes       = 128 * pageBytes // about a minute of a large borough. An edge that is further behind copies the table
)

// report tells a regional of new owners. One that has it from an edge passes it on to the others.
type report struct {
	Sightings []byte
	PassOn    bool
}

func (*report) Kind() wire.Kind { return wire.Sightings }
func (m *report) Code(c *wire.Coder) {
	wire.Bytes(c, &m.Sightings)
	wire.Flags(c, &m.PassOn)
}

// cursor is how much a node has of one run of a regional: its table up to a bucket, and its log up to an offset.
type cursor struct {
	Run, Offset uint64
	Bucket      uint32
}

func (m *cursor) Code(c *wire.Coder) {
	wire.Fixed64(c, &m.Run)
	wire.Uint(c, &m.Offset)
	wire.Uint(c, &m.Bucket)
}

type ask struct{ cursor }

func (*ask) Kind() wire.Kind { return wire.AskOwners }

// news answers an ask, with some of the log or some of the table.
type news struct {
	From, To  cursor
	Sightings []byte
	Page      page
}

func (*news) Kind() wire.Kind { return wire.Owners }
func (m *news) Code(c *wire.Coder) {
	m.From.Code(c)
	m.To.Code(c)
	wire.Bytes(c, &m.Sightings)
	wire.Bytes(c, &m.Page.Nodes)
	wire.Bytes(c, &m.Page.Buckets)
}

// follower is a node's place in its regional's log. A regional follows another only until it has copied its table.
type follower struct {
	source member.ID
	has    cursor
	behind bool // the last page was full
	askAt  time.Duration
	unread sightings // taken in a little at each tick, so that no call waits long
}

// log is a regional's latest sightings, and the edges that wait for more.
type log struct {
	dropped uint64 // bytes
	latest  sightings
	ends    [replayed / batchEvery]uint64 // where it ended at each of the last batches, the oldest first
	waiting []waiter
}

type waiter struct {
	node member.ID
	has  cursor
}

func (g *log) end() uint64 { return g.dropped + uint64(len(g.latest)) }

// Tick reports, asks and answers in batches.
func (l *Locator) Tick() {
	now := l.Now()
	if l.Guard.Incarnation == 0 || !l.Links.Started() {
		return
	}
	if now >= l.batchAt {
		l.batchAt = now + batchEvery
		copy(l.ends[:], l.ends[1:])
		l.ends[len(l.ends)-1] = l.end()
		l.chooseSource()
		l.reportOwn()
		turn.Visit(&l.waiting, func(w waiter) bool { return !l.answer(w) })
	}
	if len(l.unread) > 0 {
		l.readSome()
	}
	if copying := l.has.Bucket < buckets; now >= l.askAt && len(l.unread) == 0 && l.source != 0 && (copying || !l.Health.Regional) {
		if l.askAt = now + askAgain; copying {
			l.askAt = now + askAgain/10
		}
		l.Links.Post(l.source, &ask{l.has}, turn.LazilyIf(!copying && !l.behind))
	}
}

// chooseSource keeps to a regional until it has been out for a while. The table is only a hint, so it is kept even then, and the next log goes back a little.
func (l *Locator) chooseSource() {
	if borough := l.regionals.Borough(); borough != l.borough {
		l.borough, l.follower = borough, follower{}
	}
	regionals := l.regionals.BoroughRegionals()
	if slices.Contains(regionals, l.source) && l.Health.OutFor(l.source) < leaveAfter || l.Health.Isolated() {
		return
	}
	if i := slices.IndexFunc(regionals, l.Health.Up); i >= 0 {
		l.source, l.askAt = regionals[i], 0
	}
}

func (l *Locator) reportOwn() {
	switch {
	case len(l.unreported) == 0:
	case l.Health.Regional:
		l.onReport(frames.Sender{}, &report{l.unreported, true})
		l.unreported = nil
	case l.source != 0 && l.Health.Up(l.source) && !l.Health.Isolated():
		l.Links.Post(l.source, &report{l.unreported, true}, turn.Lazily)
		l.unreported = nil
	}
}

func (l *Locator) onReport(_ frames.Sender, r *report) {
	whole := r.Sightings[:len(r.Sightings)/sightingBytes*sightingBytes]
	l.table.absorb(whole, math.MaxInt)
	if l.latest = append(l.latest, whole...); len(l.latest) > 2*logBytes {
		l.dropped, l.latest = l.end()-logBytes, slices.Clone(l.latest[len(l.latest)-logBytes:])
	}
	if r.PassOn {
		for _, peer := range l.regionals.BoroughRegionals() {
			l.Links.Post(peer, &report{Sightings: whole}, turn.Lazily)
		}
	}
}

func (l *Locator) onAsk(from frames.Sender, a *ask) {
	w := waiter{from.ID, a.cursor}
	l.waiting = slices.DeleteFunc(l.waiting, func(old waiter) bool { return old.node == w.node })
	lazily := a.Run == l.Run && a.Bucket == buckets && l.end()-a.Offset < pageBytes
	if lazily || !l.answer(w) {
		l.waiting = append(l.waiting, w)
	}
}

// answer sends a node the next page that it lacks, and reports whether there is one.
func (l *Locator) answer(w waiter) bool {
	n := news{From: w.has, To: w.has}
	if n.To.Run != l.Run && n.To.Bucket == buckets {
		n.To.Run, n.To.Offset = l.Run, max(l.ends[0], l.dropped)
	} else if n.To.Run != l.Run || n.To.Offset < l.dropped || n.To.Offset > l.end() {
		n.To = cursor{Run: l.Run, Offset: l.end()}
	}
	switch unseen := l.latest[n.To.Offset-l.dropped:]; {
	// The log goes first once a page of it is due, or it could run out during a long copy.
	case n.To.Bucket < buckets && len(unseen) < pageBytes:
		n.Page, n.To.Bucket = l.table.page(n.To.Bucket)
	case len(unseen) > 0:
		n.Sightings = unseen[:min(len(unseen), pageBytes)]
		n.To.Offset += uint64(len(n.Sightings))
	case n.To == n.From:
		return false
	}
	if len(n.Sightings)+len(n.Page.Buckets) >= pageBytes/4 {
		l.Links.SendBulk(w.node, &n)
	} else {
		l.Links.Post(w.node, &n, turn.Lazily)
	}
	return true
}

func (l *Locator) onNews(from frames.Sender, n *news) {
	if from.ID != l.source || n.From != l.has {
		return
	}
	l.unread = append(l.unread, n.Sightings[:len(n.Sightings)/sightingBytes*sightingBytes]...)
	l.has, l.askAt, l.behind = n.To, 0, len(n.Sightings) >= pageBytes
	l.table.install(n.Page)
	// An edge may have copied this regional's table before it was whole. Skipping the log makes it start again.
	if l.Health.Regional && l.has.Bucket == buckets && len(n.Page.Buckets) > 0 {
		l.dropped, l.latest = l.end()+sightingBytes, nil
	}
}

func (l *Locator) readSome() {
	if l.unread = l.table.absorb(l.unread, readPerTick); len(l.unread) == 0 {
		l.unread = nil
	}
}
