package feed

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

const (
	// A group whose shard is full or out of reach keeps up to maxBacklog. If the feed is complete, the group then refuses writes.
	// Otherwise they go unreported until half of that has left.
	maxBacklog = 16 << 20
	copyBytes  = 256 << 10 // of one part of a copy of a group's values
	linger     = state.BacklogLingers
)

// Record adds to a draft, which is about to be written, the changes that report it.
func (f *Feeder) Record(r *core.Replica, d *state.Draft) {
	if isShard(r) {
		f.noteShard(r.Group, d)
		return
	}
	b, raised := &d.Header.Backlog, d.Header.Version != r.Header.Version
	if !raised && d.Cause.Method == "" { // it changes no value, and may be one that must touch no key
		return
	}
	// A deleted group can't make up for it when the feed is back.
	feeds := f.Feeds(r) || d.Header.Deleted && f.mayBeKnown(r) && !mutant.On("a delete goes unreported while the feed is off")
	if !feeds && *b == (state.Backlog{}) {
		return
	}
	g, w := f.group(r), recording{f, d, f.Time.Now().UnixMilli()}
	// The write that dropped some may have been lost, so a wake always looks.
	if g.dropped < g.shipped || d.Cause.Method == state.ExpireMethod {
		d.Dequeue(g.shipped)
		g.dropped = g.shipped
	}
	if b.Refers && !mutant.On("a change goes on referring to a value that changes") {
		w.fillIn(r)
	}
	b.Lost = b.Lost || feeds && f.missedSinceComplete(&r.Header, r.Group)
	switch {
	case feeds && d.Header.Deleted:
		f.leap(d)
		d.Header.Version++
		w.add(head{Version: d.Header.Version, FunctionVersion: d.Header.FunctionVersion, Cause: d.Cause, Gap: missed(&r.Header), Lost: b.Lost, Reset: true}, nil, true)
	case feeds && (hasRoom(b) || f.isComplete(r) && !mutant.On("a complete feed's backlog overflows")):
		if d.Leapt == 0 { // the platform's own writes don't ask
			if f.leap(d); d.Leapt != 0 && raised {
				d.Header.Version++
			}
		}
		w.report(r)
	case raised || d.Cause.Method == state.ImportMethod:
		if b.Whole && (feeds || f.wasComplete(r)) && f.Links.Version() >= version.Fourth {
			b.Lost = !mutant.On("an overflow stops no reader")
		}
		if feeds && b.Whole {
			f.Counters.FeedGaps++
			f.Log.Warn("a group's changes can't reach their feed, which will have a gap", "group", string(r.Group))
		}
		b.Whole = b.Whole && mutant.On("a gap in the feed goes unmarked")
		d.SetCopyFrom("")
	}
	if b.Empty() {
		return
	}
	d.Header.Time = max(d.Header.Time, w.now)
	if now := f.Now(); !d.Header.Deleted && (now >= g.sleepAt || d.Header.Wake == 0 || d.Header.Wake > w.now+linger.Milliseconds()) && !mutant.On("a backlog wakes no voter") {
		g.sleepAt = now + linger/4
		d.SleepUntil(w.now+linger.Milliseconds(), w.now)
	}
	g.wait()
}

// Refusal is not nil if a group must take no write for now, since its complete feed has yet to take its earlier ones.
// What the platform writes by itself is reported all the same.
func (f *Feeder) Refusal(r *core.Replica) *call.Error {
	b := &r.Header.Backlog
	if b.Bytes < maxBacklog || !f.Feeds(r) || !f.isComplete(r) || mutant.On("a full backlog takes more writes") {
		return nil
	}
	g, unshipped := f.group(r), b.Bytes
	b.Visit(r.Keys(), func(version uint64, change []byte) bool {
		if version <= g.shipped {
			unshipped -= uint32(len(change))
		}
		return version < g.shipped && unshipped >= maxBacklog
	})
	if unshipped < maxBacklog {
		return nil
	}
	g.wait()
	return call.Errorf(call.Overloaded, "%q has %d MiB of changes that its feed has yet to take, since that is full or out of reach; see `tagalong feed %s`",
		r.Group, maxBacklog>>20, r.Group.Public().Function)
}

// Leap comes before a draft's first write. After a restore or an accepted loss, an earlier group of this name may have had any small version.
// Readers tell repeats by the version alone.
func (f *Feeder) Leap(r *core.Replica, d *state.Draft) {
	if r.Header.History != 0 || f.Feeds(r) {
		f.leap(d)
	}
}

// leap leaves alone a group that this cluster's feed already follows.
func (f *Feeder) leap(d *state.Draft) {
	wentBack := f.Catalog.Barrier() != 0 || d.Header.History != 0 && !mutant.On("a group that is born again counts from one")
	if wentBack && !d.Header.Backlog.Whole && len(d.Steps) == 0 {
		d.Leap(f.LeapTime())
	}
}

// missed reports whether a group has had writes that its feed knows nothing of.
func missed(h *state.Header) bool { return h.Version > 0 && !h.Backlog.Whole }

func hasRoom(b *state.Backlog) bool { return b.Bytes < maxBacklog/2 || b.Whole && b.Bytes < maxBacklog }

// recording is Record at work on one draft.
type recording struct {
	feeder *Feeder
	*state.Draft
	now int64
}

func (w recording) report(r *core.Replica) {
	was, h := &r.Header, &w.Header
	own := head{Version: h.Version, FunctionVersion: h.FunctionVersion, Cause: w.Cause}
	if w.Cause.Method == state.ImportMethod {
		if h.Backlog.Whole = !missed(was) || !h.Importing; !h.Importing {
			own.Gap, own.Lost, own.Reset = missed(was), h.Backlog.Lost, !mutant.On("an import only adds to the feed")
			h.Backlog.Lost = false
			w.copyValues(own, w.Draft, "")
		}
		return
	}
	lost := h.Backlog.Lost
	if h.Backlog.Whole, h.Backlog.Lost = true, false; missed(was) || w.Leapt != 0 {
		w.copyValues(head{Version: max(was.Version, w.Leapt), FunctionVersion: was.FunctionVersion, Cause: copying, Gap: missed(was), Lost: lost, Reset: true},
			r.Keys(), "")
	}
	for _, step := range w.Steps {
		w.add(head{Version: step.Version, FunctionVersion: step.FunctionVersion, Cause: step.Cause}, step.Values, false)
	}
	if h.Version != max(was.Version, w.Leapt) && !w.KeepsSteps {
		w.add(own, w.Changes(), true)
	}
	// Each further part of a copy takes a version, so that a reader can tell repeats by that alone. No call bears its cost.
	if was.Backlog.Copying && h.Backlog.Bytes < maxBacklog/2 && (w.Cause == copying || w.Cause.Method == state.ExpireMethod) {
		h.Version++
		w.copyValues(head{Version: h.Version, FunctionVersion: h.FunctionVersion, Cause: copying}, w.Draft, state.CopyFrom(w.Draft))
	}
}

var copying = state.Cause{Method: state.CopyMethod}

// fillIn replaces the backlog's one change, since the draft may overwrite what that refers to.
func (w recording) fillIn(r *core.Replica) {
	r.Header.Backlog.Visit(r.Keys(), func(version uint64, change []byte) bool {
		change = filledIn(nil, change, r.Keys())
		w.Dequeue(version)
		w.Enqueue(change)
		return false
	})
}

// add reports the values among some changes.
// If those are the draft's last, and the backlog is empty, the change is likely to leave before the next write, and may refer to them.
func (w recording) add(h head, changes []state.Change, last bool) {
	b, c := &w.Header.Backlog, wire.Writing(w.feeder.scratch[:0])
	h.Time = w.now
	h.Code(&c)
	if state.FeedChanges(&c, changes, last && b.Empty() && !b.Copying) {
		b.Refers = true
	}
	w.Enqueue(bytes.Clone(w.feeder.reuse(c.Written())))
}

// reuse makes a buffer the next scratch, unless it is too large to keep.
func (f *Feeder) reuse(buffer []byte) []byte {
	if len(buffer) <= copyBytes {
		f.scratch = buffer
	}
	return buffer
}

// copyValues reports a part of a state's values, and notes where the next begins.
func (w recording) copyValues(h head, keys state.Keys, from string) {
	values, next := state.FeedValues(keys, from, copyBytes)
	h.Time, h.Partial = w.now, next != ""
	w.Enqueue(append(wire.Encode(&h), values...))
	w.SetCopyFrom(next)
}

func owesCopy(h *state.Header) bool {
	return (missed(h) || h.Backlog.Copying) && !h.Deleted && !h.Importing
}

// goOn begins or continues the copy that a group owes its feed.
func (f *Feeder) goOn(name state.Group) {
	r := f.Table.Get(name)
	if r == nil {
		return
	}
	f.owner.WhenIdle(r, func() {
		switch {
		case !r.Owns() || !owesCopy(&r.Header) || !f.Feeds(r):
		case !r.QuorumInReach() || !f.Time.Known():
			f.group(r).wait()
		default:
			f.owner.Change(r, func(d *state.Draft) {
				d.Cause = copying
				f.leap(d)
			})
		}
	})
}
