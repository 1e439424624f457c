package copies

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	maxPendingLogBytes = state.MaxPendingBytes
	batchBytes         = 256 << 10
	maxPushes          = 16 // in flight
	// windowBytes bounds the writes that are on their way to any one node, so that they can't fill a slow link.
	windowBytes = 2 * batchBytes
	// smallBytes of writes cost less to send again than it does to find out whether they have arrived.
	smallBytes = 16 << 10
	// forwardAfter is how long a buddy leaves the pushing to a site that seems to be up.
	forwardAfter = 3 * time.Second
	pushAgain    = 250 * time.Millisecond
)

// pendingLog is a stream's uncommitted writes on one disk, with no gap: the site's own, or a buddy's.
type pendingLog struct {
	streamID
	keeper *Keeper
	site   *replica  // if this node is the stream's site and still shows these writes
	source member.ID // the site, if this node is its buddy and has heard from it in this run

	writes  []pendingWrite
	bytes   int
	written turn.Mark
	unchecked

	// Positions: the last here, the last synced here, and the last sent to and committed by the owner.
	last, synced, pushed, committed uint64
	// Somebody waits for the writes up to awaited. Those up to hurried have been sent as such.
	awaited, hurried uint64
	exposed          uint64 // the writes up to this may have lost their other disk

	pushes    int
	pushAt    time.Duration
	movedAt   time.Duration // at a buddy, when the site last told of a commit
	placed    bool          // the owner has answered the last push, so it is known what it lacks
	final     bool          // to be said to the owner
	inherited bool          // an earlier run of this node may have been its site
	listed    bool

	stranded bool          // its group is lost for good
	askAt    time.Duration // whether it is
}

type pendingWrite struct {
	state.Write
	at      time.Duration
	offset  int      // the bytes of those before it, from some start
	newEnds []uint32 // of a local write: which of its effects have set an end by the site's time
}

// storedWrite is a logged write on disk.
type storedWrite struct {
	streamID
	own     bool
	newEnds []uint32
	state.Write
}

func (w *storedWrite) Code(c *wire.Coder) {
	w.streamID.Code(c)
	dated := w.Run.Local && len(w.newEnds) > 0 // so only from version.Third on
	if wire.Flags(c, &w.own, &dated); dated {
		wire.Each(c, &w.newEnds, wire.Uint)
	}
	w.Write.Code(c)
}

// key is valid until the keeper next makes one.
func (sp *pendingLog) key(position uint64) []byte {
	k := sp.keeper
	k.key = binary.BigEndian.AppendUint64(k.coder.Append(keyspace.Effect.AppendKey(k.key[:0], ""), &sp.streamID), position)
	return k.key
}

// openPendingLogs resumes the pushing of what an earlier run held. A site goes on showing its own writes, but adds none to that stream.
func (k *Keeper) openPendingLogs() {
	k.Disk.Scan(keyspace.Effect.Start(), keyspace.Effect.End(), func(_, value []byte) bool {
		var w storedWrite
		wire.MustDecode(slices.Clone(value), &w)
		sp := k.pendingLog(w.streamID)
		if mutant.On("restart forgets pending writes") {
			return true
		}
		sp.keep(w.Write, w.newEnds)
		if then := k.Health.LastRunsTime(); !then.IsZero() && !mutant.On("a restarted site trusts its last run's time") {
			sp.doubtEnds(then)
		}
		sp.synced, sp.inherited = sp.last, w.own
		if sp.site != nil {
			sp.site.site.told = sp.last
		}
		if r := k.copies[w.Group]; w.own && r != nil && r.site == nil {
			r.site, sp.site = &site{pendingLog: sp, ending: true, told: sp.last}, r
		}
		return true
	})
}

func (k *Keeper) pendingLog(id streamID) *pendingLog {
	sp := k.pendingLogs[id]
	if sp == nil {
		id.Group = state.Group(strings.Clone(string(id.Group))) // it may be part of a frame
		sp = &pendingLog{streamID: id, keeper: k}
		k.pendingLogs[id] = sp
	}
	sp.list()
	return sp
}

func (sp *pendingLog) list() {
	if !sp.listed {
		sp.listed = true
		sp.keeper.activeLogs = append(sp.keeper.activeLogs, sp)
	}
}

func (sp *pendingLog) keep(w state.Write, newEnds []uint32) {
	offset := 0
	if len(sp.writes) > 0 {
		offset = sp.writes[0].offset + sp.bytes
	}
	sp.writes, sp.last = append(sp.writes, pendingWrite{Write: w, at: sp.keeper.Now(), offset: offset, newEnds: newEnds}), w.Position
	sp.bytes += w.Size()
	sp.keeper.pendingLogBytes.Add(w.Size())
}

func (sp *pendingLog) append(w state.Write, own bool, newEnds []uint32) {
	w.Compact()
	sp.keep(w, newEnds)
	sp.list()
	sp.store(&sp.writes[len(sp.writes)-1], own)
}

func (sp *pendingLog) store(w *pendingWrite, own bool) {
	k := sp.keeper
	k.stored = storedWrite{sp.streamID, own, w.newEnds, w.Write}
	k.record, k.stored = k.coder.Append(k.record[:0], &k.stored), storedWrite{}
	k.Disk.Set(sp.key(w.Position), k.record)
	sp.written = k.DirtyLazily()
}

func (sp *pendingLog) dropThrough(position uint64) {
	n := 0
	for ; n < len(sp.writes) && sp.writes[n].Position <= position; n++ {
		sp.keeper.Disk.Delete(sp.key(sp.writes[n].Position))
		sp.bytes -= sp.writes[n].Size()
		sp.keeper.pendingLogBytes.Add(-sp.writes[n].Size())
	}
	sp.writes = slices.Delete(sp.writes, 0, n)
}

// base is the position before the first write here. At a site, that is how far its copy holds the stream.
func (sp *pendingLog) base() uint64 { return sp.last - uint64(len(sp.writes)) }

// after gives the writes after a position.
func (sp *pendingLog) after(position uint64) []pendingWrite {
	if len(sp.writes) == 0 || position < sp.writes[0].Position {
		return sp.writes
	}
	return sp.writes[min(position+1-sp.writes[0].Position, uint64(len(sp.writes))):]
}

// bytesBetween is the size of the writes after one position, up to another.
func (sp *pendingLog) bytesBetween(from, to uint64) int {
	bytesAfter := func(position uint64) int {
		if rest := sp.after(position); len(rest) > 0 {
			return sp.bytes - (rest[0].offset - sp.writes[0].offset)
		}
		return 0
	}
	return max(bytesAfter(from)-bytesAfter(to), 0)
}

// find gives the position of a request's write, or zero.
func (sp *pendingLog) find(id state.RequestID) state.StreamPosition {
	for i := len(sp.writes) - 1; i >= 0; i-- {
		if w := &sp.writes[i]; w.ID == id {
			return state.StreamPosition{Stream: sp.Stream, At: w.Position}
		}
	}
	return state.StreamPosition{}
}

// batch gives a message's worth of them, which is valid until the keeper's next batch.
func (sp *pendingLog) batch(position uint64) []state.Write {
	k, size := sp.keeper, 0
	clear(k.batched)
	k.batched = k.batched[:0]
	for _, w := range sp.after(position) {
		if size > batchBytes || sp.withholds(w.Position) {
			break
		}
		k.batched, size = append(k.batched, w.Write), size+w.Size()
	}
	return k.batched
}

// noteCommitted lets a buddy drop writes. A site keeps them until its copy shows them, or they would vanish in between.
func (sp *pendingLog) noteCommitted(position uint64) {
	advanced := position > sp.committed
	sp.committed = max(sp.committed, position)
	if sp.site != nil && mutant.On("site drops a write before its copy shows it") {
		sp.site.views = views{}
		sp.dropThrough(sp.committed)
	}
	if sp.site == nil {
		sp.dropThrough(sp.committed)
	} else if advanced {
		sp.site.releaseBuddies()
		sp.site.acknowledge()
		if sp.site.site.ending {
			sp.site.renew(false) // its end waits for the copy to show the writes
		}
	}
}

// hurry has the owner commit all the writes now, even those that are on their way lazily.
func (sp *pendingLog) hurry() {
	sp.awaited = sp.last
	sp.push()
}

// push sends the owner what it hasn't been sent.
func (sp *pendingLog) push() {
	k := sp.keeper
	sp.list()
	flying := sp.bytesBetween(sp.committed, sp.pushed)
	// What a failed push, or another holder, has sent may be there by now, or still fill the link.
	asks := !sp.placed && sp.bytesBetween(sp.committed, sp.last) > smallBytes
	if sp.pushes >= maxPushes || sp.pushes > 0 && (asks || flying >= windowBytes) || k.Now() < sp.pushAt {
		return
	}
	from, urgent := max(sp.pushed, sp.committed), sp.awaited > sp.committed
	if sp.hurried < sp.awaited && flying <= smallBytes {
		from = max(min(sp.hurried, sp.pushed), sp.committed)
	}
	p := Push{Stream: sp.Stream, Nonce: sp.Nonce, Through: sp.last, Lineage: k.Guard.Lineage()}
	p.Final = sp.final && !sp.withholds(sp.last) && (!sp.inherited || !k.Guard.LineageInDoubt())
	if asks {
		sp.pushed = sp.committed
	} else if p.Writes = sp.batch(from); len(p.Writes) > 0 {
		sp.pushed = p.Writes[len(p.Writes)-1].Position
	} else if !p.Final || sp.pushes > 0 {
		return
	}
	if urgent {
		sp.hurried = sp.pushed
	}
	sent, final, through := sp.pushed, p.Final, p.Through
	sp.pushes++
	c := &route.Call{Group: sp.Group, Op: route.Push, Argument: k.encode(&p), Lazy: !urgent}
	k.rooms.Send(c, route.Options{Timeout: pushTimeout(flying + len(c.Argument))}, func(a *route.Answer) {
		sp.pushes--
		var result Pushed
		failed := a.Err != nil || wire.Decode(a.Result, &result) != nil
		if a.Deleted {
			result = Pushed{Position: sp.last, Sealed: true}
		}
		if result.Sealed {
			sp.end(result.Position)
			return
		}
		if r := sp.site; r != nil && a.Epoch > r.Header.Epoch {
			r.renew(false) // a new owner doesn't know of the copy
		}
		if sp.placed = !failed; !failed {
			sp.stranded = false
			sp.noteCommitted(result.Position)
		}
		if failed {
			sp.pushed, sp.pushAt = sp.committed, k.Now()+pushAgain
			sp.checkStranded()
		} else if sp.committed < sent { // it overtook an earlier push
			sp.pushed = sp.committed
			return
		}
		// The owner asks again if it has missed the last word, but a drained node may be gone by then.
		if final && (failed && (!k.Draining() || sp.stranded) || !failed && sp.committed >= through) {
			sp.final = false
		}
		if sp.pressing() || !failed && sp.bytesBetween(sp.pushed, sp.last) > batchBytes {
			sp.push()
		}
	})
}

func pushTimeout(bytes int) time.Duration { return 2*time.Second + 2*route.SlowTransfer(bytes) }

// end follows the news that the stream is sealed. The writes past a position are still to be brought, for the group to keep.
func (sp *pendingLog) end(through uint64) {
	if r := sp.site; r != nil {
		sp.site, r.site.pendingLog = nil, nil
		r.closeSite()
	}
	sp.noteCommitted(min(through, sp.last))
	if sp.final, sp.placed, sp.pushed = false, true, sp.committed; len(sp.writes) > 0 {
		sp.awaited = sp.last
	}
}

// pressing reports whether the next push is due at once.
func (sp *pendingLog) pressing() bool { return sp.final || sp.awaited > sp.committed }

// abandoned reports whether a buddy should push in its site's stead.
func (sp *pendingLog) abandoned() bool {
	k := sp.keeper
	return len(sp.writes) > 0 && (sp.source == 0 || !k.Health.Up(sp.source) || k.Now()-max(sp.writes[0].at, sp.movedAt) > forwardAfter)
}

// expose follows each change of the catalog, which is how a node hears that another's disk was lost or may have gone back.
func (k *Keeper) expose() {
	if k.exposedAt != k.Links.CatalogVersion() && !mutant.On("pending writes hide a lost disk") {
		k.exposedAt = k.Links.CatalogVersion()
		for _, sp := range k.activeLogs {
			sp.exposed = sp.last
		}
	}
}

func (sp *pendingLog) atRisk() bool { return len(sp.writes) > 0 && sp.committed < sp.exposed }

// Streams counts those that this node has open as a site, or holds uncommitted writes of.
// It is at least one until a drain has looked for those of earlier runs.
func (k *Keeper) Streams() int {
	if k.Draining() && !k.drainage.over {
		return max(len(k.pendingLogs), 1)
	}
	return len(k.pendingLogs)
}

// AtRisk counts the streams whose saved writes may be on this disk alone.
func (k *Keeper) AtRisk() (streams int) {
	k.expose()
	for _, sp := range k.activeLogs {
		if sp.atRisk() && !sp.stranded {
			streams++
		}
	}
	return streams
}

func (sp *pendingLog) tick() (more bool) {
	k := sp.keeper
	if sp.checkEnds(); sp.site != nil || sp.abandoned() || sp.atRisk() {
		sp.hurry() // a buddy does so only for a site that can't, or if the writes need a second disk
	} else if sp.pressing() {
		sp.push()
	}
	sp.listed = len(sp.writes) > 0 || sp.pushes > 0 || sp.final
	if !sp.listed && sp.site == nil && k.pendingLogs[sp.streamID] == sp {
		delete(k.pendingLogs, sp.streamID)
	}
	return sp.listed
}
