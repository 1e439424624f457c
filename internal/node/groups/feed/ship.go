package feed

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const (
	// All of a lane's batches leave in one turn, so that they share frames and syncs.
	shipEvery = 400 * time.Millisecond
	// After a full batch the next leaves at once.
	batchBytes, batchGroups = 512 << 10, 1024
	windowBytes             = 1 << 20 // of a node
	// A shard that is full may stay so for hours. It is offered one change now and then, and not every edge's backlog.
	offerEvery = 3 * time.Second
)

// queue has the groups whose changes a lane has yet to bring to one shard.
// One batch is under way at a time, and begins each group with the first change that the shard may lack: that keeps their order.
type queue struct {
	feeder             *Feeder
	shard              state.Group
	waiting            []*group
	occupied, shipping bool
	stuck              int           // groups that waited when the last batch was not stored
	offerAt            time.Duration // unless zero, the shard has refused the last batch
	awaiting           []func()      // the end of the next batch, which leaves at once
}

func (f *Feeder) queueOf(group state.Group) *queue {
	function := group.Public().Function
	queues := f.queues[function]
	if queues == nil {
		queues = new([service.FeedShards]queue)
		for i := range queues {
			queues[i] = queue{feeder: f, shard: Shard(function, i)}
		}
		f.queues[function] = queues
		f.noteShipping() // in the same sync as the first change
	}
	return &queues[ShardOf(group)]
}

func (g *group) wait() {
	q := g.queue
	if !g.waiting {
		g.waiting, q.waiting = true, append(q.waiting, g)
	}
	if !q.occupied {
		q.occupied, q.feeder.occupied = true, append(q.feeder.occupied, q)
	}
}

// Inherit has a new owner ship the backlog that it finds, and make any copy that is owed.
func (f *Feeder) Inherit(r *core.Replica) {
	if isShard(r) {
		f.noteShard(r.Group, r.Keys())
	}
	if !r.Header.Backlog.Empty() || owesCopy(&r.Header) && f.Feeds(r) {
		f.group(r).wait()
	}
}

// Drain ships the backlog of a group whose delete has committed, and tells done whether its voters may go. The caller pins the replica.
func (f *Feeder) Drain(r *core.Replica, done func(ok bool)) {
	if f.drained(r) || mutant.On("a delete outruns the feed") {
		done(true)
		return
	}
	if f.HoldsUp(r) {
		done(false)
		return
	}
	g := f.group(r)
	g.wait()
	g.queue.awaiting = append(g.queue.awaiting, func() { done(f.drained(r)) })
	g.queue.ship()
}

// HoldsUp reports whether a deleted group's changes wait for a shard that is full. The owner is then told when they have left.
func (f *Feeder) HoldsUp(r *core.Replica) bool {
	if f.drained(r) || f.group(r).queue.offerAt == 0 {
		return false
	}
	f.group(r).wait()
	return true
}

func (f *Feeder) drained(r *core.Replica) bool {
	drained := r.Header.Backlog.Empty()
	r.Header.Backlog.Visit(r.Keys(), func(version uint64, _ []byte) bool {
		drained = version <= f.group(r).shipped
		return drained
	})
	return drained
}

func (f *Feeder) shipAll() {
	turn.Visit(&f.occupied, func(q *queue) bool {
		if f.Now() >= q.offerAt {
			q.ship()
		}
		q.occupied = len(q.waiting) > 0 || q.shipping
		return q.occupied
	})
}

// Unfed counts groups whose changes a shard has failed to take.
func (f *Feeder) Unfed() (groups int64) {
	for _, q := range f.occupied {
		groups += int64(q.stuck)
	}
	return groups
}

// shipment is one group's part of a batch: all its changes up to a version.
type shipment struct {
	*group
	through  uint64
	more     bool // were left for a later batch
	owesCopy bool
	ended    bool
}

// A window bounds the bytes that a lane has on their way to shards, since calls share their links.
type window struct {
	bytes int
	held  []*queue // in the order of their turns
}

// window keeps shards that are out of reach from holding up the others.
func (q *queue) window() *window { return &q.feeder.windows[min(q.stuck, 1)] }

// ship sends the queue's next batch, once its window has room.
func (q *queue) ship() {
	if w := q.window(); !q.shipping {
		q.shipping, w.held = true, append(w.held, q)
		q.feeder.fill(w)
	}
}

func (f *Feeder) fill(w *window) {
	for len(w.held) > 0 && w.bytes < f.Part(windowBytes) {
		turn.Shift(&w.held).send(w)
	}
}

// soon does work as a chore, so that no chain of batches can keep a turn from ending.
func (f *Feeder) soon(work func()) {
	f.AddChore("", func() bool {
		work()
		return false
	})
}

func (q *queue) send(w *window) {
	f, awaiting, waited := q.feeder, q.awaiting, len(q.waiting)
	batch := wire.Writing(f.packer.plain)
	shipments, full := q.load(&batch)
	empty := len(batch.Written()) == 0
	q.awaiting = nil
	ended := func(stored bool) {
		if q.stuck = 0; !stored {
			q.stuck = len(shipments) + len(q.waiting)
		}
		for _, s := range shipments {
			f.conclude(s, stored)
		}
		for _, tell := range awaiting {
			tell()
		}
		// Groups whose changes have yet to commit are back in the queue, and would fill the next batch with nothing again.
		progress := stored && (!empty || len(q.waiting) < waited)
		if q.shipping = false; progress && full || len(q.awaiting) > 0 {
			f.soon(q.ship)
		}
	}
	if empty {
		ended(true)
		return
	}
	c := &route.Call{Group: q.shard, Method: appendMethod, Argument: f.packer.pack(batch.Written())}
	bytes := len(c.Argument)
	w.bytes += bytes
	f.Router.Send(c, route.Options{Writes: true, Yields: true, Timeout: route.TimeoutFor(bytes)}, func(a *route.Answer) {
		if w.bytes -= bytes; len(w.held) > 0 {
			f.soon(func() { f.fill(w) })
		}
		if q.offerAt = 0; a.Err != nil && a.Err.Code == call.Overloaded && !mutant.On("a full shard is sent whole batches") {
			q.offerAt = f.Now() + offerEvery
		}
		ended(a.Err == nil || mutant.On("a batch counts as stored unanswered"))
	})
}

// load fills a batch with the committed changes of the groups that have waited longest.
func (q *queue) load(batch *wire.Coder) (shipments []shipment, full bool) {
	f, taken := q.feeder, 0
	for ; taken < len(q.waiting) && !full; taken++ {
		g := q.waiting[taken]
		g.waiting = false
		if r := f.Table.Get(g.name); r != nil && r.Owns() { // or the next owner inherits them
			shipments = append(shipments, f.group(r).load(r, batch))
		}
		full = q.isFull(batch) || taken+1 == batchGroups
	}
	q.waiting = slices.Delete(q.waiting, 0, taken)
	return shipments, full
}

func (q *queue) isFull(batch *wire.Coder) bool {
	return len(batch.Written()) >= batchBytes || q.offerAt != 0 && len(batch.Written()) > 0
}

// reported is the last version whose change a state may hold. An import takes its version in its first write, and is reported in its last.
func reported(h *state.Header) uint64 {
	if h.Importing {
		return h.Version - 1
	}
	return h.Version
}

func (g *group) load(r *core.Replica, batch *wire.Coder) shipment {
	s, name := shipment{group: g, through: g.shipped, owesCopy: owesCopy(&r.Header), ended: r.Header.Deleted && !mutant.On("an end waits for its group to wake")}, g.name.Public().Name
	g.committed = max(g.committed, reported(r.LastCommitted()))
	r.Header.Backlog.Visit(r.Keys(), func(version uint64, change []byte) bool {
		switch {
		case version <= s.through:
		case version > g.committed && !mutant.On("an uncommitted change is fed"):
			s.more = true
			g.awaitCommit(r)
		case g.queue.isFull(batch):
			s.more = true
		default:
			if s.through = version; r.Header.Backlog.Refers {
				change = g.queue.feeder.reuse(filledIn(g.queue.feeder.scratch[:0], change, r.Keys()))
			}
			(&item{name, change}).Code(batch)
		}
		return !s.more
	})
	return s
}

// awaitCommit asks the voters, since an owner that has been evicted has forgotten what they hold.
func (g *group) awaitCommit(r *core.Replica) {
	version := reported(&r.Header)
	r.ReadLazily(core.Committed, func(ok bool) {
		if ok {
			g.committed = max(g.committed, version)
		}
	})
}

func (f *Feeder) conclude(s shipment, stored bool) {
	if stored {
		s.shipped = s.through
	}
	if !stored || s.more {
		s.wait()
	} else if s.owesCopy {
		f.goOn(s.name)
	} else if s.ended {
		f.owner.Drained(s.name)
	}
}
