// Package leftover hands in the causal writes that earlier releases have left on a node's disk.
//
// Up to the fifth release a site ran writes itself, logged them in a stream, and had buddies log them too. Nothing adds to those logs now.
// A node pushes each to its group's owner, and drops a write once the owner has committed or kept it (groups/leftover.go).
// See journal/decisions/bounded-and-causal/leftover-writes.md.
package leftover

import (
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	batchBytes = 256 << 10
	maxPushes  = 16 // in flight
	pushAgain  = 250 * time.Millisecond
)

// Logs are one lane's.
type Logs struct {
	*route.Router

	logs   []*log
	pushes int
}

// log is what a disk holds of one stream, with no gap. It is empty if an owner has only asked for the last word.
type log struct {
	streamID
	first, last uint64 // positions; first is past last if it is empty
	pushing     bool
	pushAt      time.Duration
	done        bool
}

// record is a logged write on disk.
type record struct {
	streamID
	state.Write
}

func (r *record) Code(c *wire.Coder) {
	var own, dated bool
	r.streamID.Code(c)
	if wire.Flags(c, &own, &dated); dated {
		wire.Each(c, new([]uint32), wire.Uint)
	}
	r.Write.Code(c)
}

func (id *streamID) key(position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(keyspace.Effect.Start(), wire.Encode(id)...), position)
}

// Open finds the logs on a disk.
func Open(router *route.Router) *Logs {
	all := &Logs{Router: router}
	all.scan(keyspace.Effect.Start(), keyspace.Effect.End(), func(r *record) bool {
		if len(all.logs) == 0 || all.logs[len(all.logs)-1].streamID != r.streamID {
			all.logs = append(all.logs, &log{streamID: r.streamID, first: r.Position})
		}
		all.logs[len(all.logs)-1].last = r.Position
		return true
	})
	if mutant.On("a start forgets leftover writes") {
		all.logs = nil
	}
	frames.Handle(all.Links.Inbox, all.onFlush)
	frames.Handle(all.Links.Inbox, func(frames.Sender, *hold) {})
	frames.Handle(all.Links.Inbox, func(frames.Sender, *held) {})
	frames.Handle(all.Links.Inbox, func(frames.Sender, *holding) {})
	return all
}

func (all *Logs) scan(from, to []byte, visit func(*record) bool) {
	all.Disk.Scan(from, to, func(_, value []byte) bool {
		var r record
		wire.MustDecode(slices.Clone(value), &r)
		return visit(&r)
	})
}

// Count is the number of streams of which the disk holds writes.
func (all *Logs) Count() (streams int) {
	for _, l := range all.logs {
		if l.first <= l.last {
			streams++
		}
	}
	return streams
}

func (all *Logs) onFlush(_ frames.Sender, f *Flush) {
	ours := f.Holder == state.VoterID{Node: all.Self, Incarnation: all.Guard.Incarnation()}
	if ours && !slices.ContainsFunc(all.logs, func(l *log) bool { return l.streamID == f.streamID }) {
		all.logs = append(all.logs, &log{streamID: f.streamID, first: 1})
	}
}

// Tick pushes the logs.
func (all *Logs) Tick() {
	turn.Visit(&all.logs, func(l *log) bool {
		if !l.done && !l.pushing && all.pushes < maxPushes && all.Now() >= l.pushAt {
			all.push(l)
		}
		return !l.done
	})
}

func (all *Logs) push(l *log) {
	// A machine that has gone back with its memory may have logged more than its disk shows.
	p := Push{Stream: l.Stream, Nonce: l.Nonce, Through: l.last, Final: !all.Guard.LineageInDoubt(), Lineage: all.Guard.Lineage()}
	size := 0
	all.scan(l.key(l.first), l.key(l.last+1), func(r *record) bool {
		p.Writes, size = append(p.Writes, r.Write), size+r.Size()
		return size < batchBytes
	})
	l.pushing = true
	all.pushes++
	all.send(l.Group, &p, func(through uint64, answered bool) {
		l.pushing = false
		all.pushes--
		if through < l.first {
			l.pushAt = all.Now() + max(pushAgain, time.Duration(len(all.logs))*turn.Tick/maxPushes) // so that stuck ones leave the others a turn
		}
		for ; l.first <= min(through, l.last); l.first++ {
			all.Disk.Delete(l.key(l.first))
			all.DirtyLazily()
		}
		l.done = l.first > l.last && (answered || len(p.Writes) == 0) // an owner asks again for a last word
	})
}

// send tells done up to which position the stream's writes are committed, kept, or of no more use.
func (all *Logs) send(group state.Group, p *Push, done func(through uint64, answered bool)) {
	c := &route.Call{Group: group, Op: route.Push, Argument: wire.Encode(p)}
	all.Send(c, route.Options{Timeout: 2*time.Second + 2*route.SlowTransfer(len(c.Argument))}, func(a *route.Answer) {
		var result Pushed
		switch {
		case a.Deleted:
			done(state.Whole, true)
		case a.Err == nil && wire.Decode(a.Result, &result) == nil:
			done(result.Position, true)
		case mutant.On("a leftover write is dropped unanswered"):
			done(state.Whole, true)
		default:
			done(0, false)
		}
	})
}
