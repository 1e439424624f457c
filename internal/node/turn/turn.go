// Package turn orders a node's work in time: later in this turn, after the next sync, or at the next tick.
package turn

import (
	"encoding/binary"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
)

// Tick is the period of nearly all timed work, so that an idle node wakes rarely and a busy one seldom for a deadline.
const Tick = 25 * time.Millisecond

// LazyDelay is how long a message or a sync that no caller waits for may be put off, to share a wake-up with one that somebody does.
const LazyDelay = 4 * Tick

// A Mark counts a disk's syncs, across runs. It names the writes that its sync covers.
type Mark uint64

// Turns is one run of a node.
type Turns struct {
	env.Env
	Run   uint64 // random, and never zero
	Fresh bool   // the disk had never been used
	Syncs uint64
	// SyncTime is about the median of the last few dozen syncs.
	SyncTime time.Duration
	// Pace is how long a frame may lie unread at a busy node, so that it shares a turn with others.
	Pace time.Duration
	// MaxUnsynced is how many bytes may wait for a sync before the node is Swamped. Zero is no limit.
	MaxUnsynced int64
	// BeforeSync may write what each sync must hold.
	BeforeSync []func()
	// AfterSync is called before anything relies on a sync. It may be nil.
	AfterSync func()

	slowDisk         slowDisk
	now              time.Duration
	timed            bool
	later            []task
	issued, synced   Mark
	bytes            struct{ written, issued, synced int64 } // of values, in this run
	issuedAt         time.Duration
	syncedAt         time.Duration
	gaplessUntil     time.Duration
	wantedAt         time.Duration // of a sync that has been put off briefly, or zero
	reservedUntil    time.Duration // before which the next sync doesn't start, or zero
	alertUntil       time.Duration
	wanted, inFlight bool
	justSynced       bool     // in this turn
	owed             bool     // a sync is wanted, at leisure
	next, current    []func() // awaiting the sync to come, and the one in flight

	// So that a sync allocates nothing.
	runKey    []byte
	mark      [8]byte
	onDurable func()
}

// New starts a run.
func New(e env.Env) *Turns {
	t := &Turns{Env: e, Run: e.Rand.Uint64() | 1, Fresh: true, wanted: true}
	e.Disk.Scan(keyspace.Run.Start(), keyspace.Run.End(), func(_, value []byte) bool {
		t.issued, t.Fresh = max(t.issued, Mark(binary.BigEndian.Uint64(value))), false
		return true
	})
	t.synced, t.Disk = t.issued, countedDisk{e.Disk, &t.bytes.written}
	t.runKey, t.onDurable = keyspace.Run.Numbered(t.Run, ""), t.durable
	return t
}

type countedDisk struct {
	env.Disk
	bytes *int64
}

func (d countedDisk) Set(key, value []byte) {
	*d.bytes += int64(len(value))
	d.Disk.Set(key, value)
}

// Swamped reports whether new writes should wait for the disk, and if so asks for a sync.
// A write is in memory several times over on its way there.
func (t *Turns) Swamped() bool {
	swamped := t.MaxUnsynced > 0 && t.bytes.written-t.bytes.synced > t.MaxUnsynced
	t.wanted = t.wanted || swamped
	return swamped
}

// Now is the monotonic time, read no earlier than the last Arrive.
func (t *Turns) Now() time.Duration {
	if !t.timed {
		t.now, t.timed = t.Clock.Now(), true
	}
	return t.now
}

// Arrive makes the next Now read the clock. Whatever judges a call's freshness needs a time from after the call came.
func (t *Turns) Arrive() { t.timed = false }

// task is one of two kinds of callback, so that neither needs wrapping.
type task struct {
	run     func()
	succeed func(ok bool)
}

// Succeed is Later for done(true).
func (t *Turns) Succeed(done func(ok bool)) { t.later = append(t.later, task{succeed: done}) }

// Later runs f in this turn, once the present work has returned.
func (t *Turns) Later(f func()) { t.later = append(t.later, task{run: f}) }

// Drain runs what Later has queued, and reports whether there was any.
func (t *Turns) Drain() bool {
	worked := len(t.later) > 0
	for i := 0; i < len(t.later); i++ {
		if next := t.later[i]; next.run != nil {
			next.run()
		} else {
			next.succeed(true)
		}
	}
	clear(t.later)
	t.later = t.later[:0]
	return worked
}

// Dirty asks for a sync, and gives the mark that will cover this turn's writes.
func (t *Turns) Dirty() Mark {
	t.wanted = true
	return t.Unsynced()
}

// DirtyLazily is Dirty for writes that can wait.
func (t *Turns) DirtyLazily() Mark {
	t.owed = true
	return t.Unsynced()
}

// Hurry asks for a sync now, if the mark still needs one.
func (t *Turns) Hurry(mark Mark) { t.wanted = t.wanted || mark > t.issued }

// Grace is how long a sync is put off when its caller has so much time to spare, in the hope of sharing it with another's.
func Grace(spare time.Duration) time.Duration {
	const least, most = 1500 * time.Microsecond, 5 * time.Millisecond
	if spare < least {
		return 0
	}
	return min(spare, most)
}

// HurrySparing is Hurry for a caller who must wait so much longer for some other node in any case.
func (t *Turns) HurrySparing(mark Mark, spare time.Duration) {
	if grace := Grace(spare); grace == 0 {
		t.Hurry(mark)
	} else if at := t.Now() + grace; mark > t.issued && (t.wantedAt == 0 || at < t.wantedAt) {
		t.wantedAt = at
	}
}

// SyncAt is when a turn is needed to start a sync, or zero.
func (t *Turns) SyncAt() time.Duration {
	if t.inFlight || !t.wanted && t.wantedAt == 0 {
		return 0
	}
	if t.wanted {
		return t.reservedUntil
	}
	return max(t.wantedAt, t.reservedUntil)
}

// EndLazyDelay asks for the sync that has been put off.
func (t *Turns) EndLazyDelay() { t.wanted = t.wanted || t.owed }

// Unsynced is Dirty for writes that need no sync until something awaits them.
func (t *Turns) Unsynced() Mark { return t.issued + 1 }

// Synced is the highest mark that is durable.
func (t *Turns) Synced() Mark { return t.synced }

// Await runs f once the mark is durable, which may be at once.
func (t *Turns) Await(mark Mark, f func()) {
	t.Hurry(mark)
	t.AwaitLazily(mark, f)
}

// AwaitLazily is Await for work that can wait.
func (t *Turns) AwaitLazily(mark Mark, f func()) {
	switch {
	case mark <= t.synced:
		f()
	case mark <= t.issued:
		t.current = append(t.current, f)
	default:
		t.next, t.owed = append(t.next, f), true
	}
}

// Stalled is how long the sync in flight has taken.
func (t *Turns) Stalled() time.Duration {
	if !t.inFlight {
		return 0
	}
	return t.Now() - t.issuedAt
}

// Reached gives the last mark that this disk holds of a run, if it knows the run.
func (t *Turns) Reached(run uint64) (Mark, bool) {
	value, ok := t.Disk.Get(keyspace.Run.Numbered(run, ""))
	if !ok {
		return 0, false
	}
	return Mark(binary.BigEndian.Uint64(value)), true
}

// Sync ends a turn: it starts a sync if one is wanted and none is in flight.
func (t *Turns) Sync() {
	if t.justSynced = false; !t.syncDue() {
		return
	}
	for _, write := range t.BeforeSync {
		write()
	}
	t.issued++
	t.Syncs++
	t.bytes.issued, t.reservedUntil = t.bytes.written, 0
	t.wanted, t.owed, t.inFlight, t.issuedAt, t.wantedAt = false, false, true, t.Now(), 0
	t.current, t.next = t.next, t.current
	binary.BigEndian.PutUint64(t.mark[:], uint64(t.issued))
	t.Disk.Set(t.runKey, t.mark[:])
	t.Disk.Sync(t.onDurable)
}

func (t *Turns) durable() {
	t.Arrive()
	if step := t.SyncTime/16 + 10*time.Microsecond; t.Stalled() > t.SyncTime {
		t.SyncTime += step
	} else {
		t.SyncTime = max(t.SyncTime-step, 0)
	}
	t.slowDisk.note(t.Stalled())
	t.syncedAt = t.Now()
	t.synced, t.bytes.synced, t.inFlight, t.justSynced = t.issued, t.bytes.issued, false, true
	if t.AfterSync != nil {
		t.AfterSync()
	}
	for _, f := range t.current {
		t.Later(f)
	}
	clear(t.current)
	t.current = t.current[:0]
}

// Visit calls keep for each element of a list, and removes those for which it returns false. Keep may append to the list.
func Visit[T any](list *[]T, keep func(T) bool) {
	visited := *list
	*list = nil
	kept := visited[:0]
	for _, v := range visited {
		if keep(v) {
			kept = append(kept, v)
		}
	}
	clear(visited[len(kept):])
	if len(kept) > 0 {
		*list = append(kept, *list...)
	}
}
