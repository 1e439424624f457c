package rollback

import (
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Nothing on a disk can show that it is the latest. But most crashes end only the process, and the machine's memory is no part of
// any copy. So each sync is noted there too. A disk that has reached its watermark holds all that its last run has said to anyone,
// and every peer whose word that run had can be excused. The run keeps a shutdown record ready for that, which counts only beside the watermark.

// openWatermark gives the last run, if the disk and the log of promises hold all that it has said, or zero. Synced is true if it lacks at most an early promise.
func (g *Guard) openWatermark(f *shutdownRecord) (whole uint64, synced bool) {
	if g.watermark = g.turns.Host.Watermark(); g.watermark == nil {
		return 0, false
	}
	g.openPromises()
	g.turns.AfterSync = func() {
		// A store that has yet to join has said nothing, and the node's own may still come back.
		if g.Incarnation == 0 && !mutant.On("an empty store moves the watermark") {
			return
		}
		g.watermark.Run, g.watermark.Synced = g.turns.Run, uint64(mutant.Zero("watermark stands still", g.turns.Synced()))
		g.notePromises()
	}
	last := *g.watermark
	if last.Run == 0 || g.turns.Fresh {
		return 0, false
	}
	reached, known := g.turns.Reached(last.Run)
	if !known || uint64(reached) < last.Synced {
		g.copied = g.copied || !mutant.On("disk behind its watermark passes for its original") // it was put back within its own files
		g.setWentBack(true)
		return 0, false
	}
	// A later run on this machine would have moved it, unless that was killed in its start. One elsewhere may have said more than the disk holds.
	if reached < g.from && (f == nil || f.orNeeds != last.Run) && !mutant.On("watermark speaks for a run elsewhere") {
		return 0, false
	}
	if uint64(reached) < last.Promised && !mutant.On("watermark ignores an early promise") && !g.recallPromises(last.Run, reached) {
		return 0, true
	}
	return last.Run, true
}

// tickWatermark keeps the shutdown record for a crash up to date. One that lags only excuses fewer peers.
func (g *Guard) tickWatermark() {
	if g.watermark == nil && !g.turns.TrustDisk || !g.shutdownRecordStale || g.stopped || mutant.On("shutdown record outlasts its run") {
		return
	}
	g.shutdownRecordStale = false
	if f := g.crashShutdownRecord(); g.ready == nil || !slices.Equal(f.peers, g.ready.peers) {
		g.ready = f
		g.turns.Disk.Set(keyspace.ShutdownRecord.Start(), wire.Encode(f))
		g.turns.DirtyLazily()
	}
}

func (g *Guard) crashShutdownRecord() *shutdownRecord {
	f := g.shutdownRecord((*peer).lastKnown)
	// Until this run's first sync has been noted, the watermark names the last, and no frame has left.
	f.needs, f.orNeeds, f.trusted = g.turns.Run, mutant.Zero("kill in a start loses the watermark", g.wholeRun), g.turns.TrustDisk
	return f
}

// lastKnown stands in for a roll call. Any disk of the peer's that existed before the crash will know of each run since.
func (p *peer) lastKnown() presence {
	if p.seenCount.incarnation < p.metAs {
		return presence{disk: p.metAs}
	}
	return presence{p.seenCount.incarnation, p.seenCount.run}
}
