package state

import (
	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// A group goes back when it goes on from a state that may not have been its last. Clients, feeds and other groups may have seen
// the writes that are lost, so no number that those used may be used again. A restore has the same problem, and this is the same cure.

// A History is the stretch of a cluster's life that begins when an operator accepts that its folders went back. The first is zero.
// All nodes that connect have the same one. It is a short hash, since a replica has no room for more.
type History uint16

// HistoryOf gives the one that begins with an operator's stamp.
func HistoryOf(stamp string) History {
	if stamp == "" {
		return 0
	}
	return History(max(uint16(xxhash.Sum64String(stamp)), 1))
}

// Predates reports whether the state is from before a history, so that later writes may have been lost.
func (h *Header) Predates(history History) bool {
	return history != 0 && h.History != history && !h.Deleted
}

// Enter takes a state that Predates a history into it. Fed says that the group's function has ever had a feed.
func (d *Draft) Enter(history History, group Group, fed bool, now int64) {
	h := &d.Header
	if h.History = history; h.Position.Seq == 0 { // it is being born, perhaps again. Its first write will Leap
		h.Epoch = epochAt(now)
		return
	}
	d.goBack(group, max(h.Position.Seq+leastSeqLeap, h.Config.Generation().Floor()+seqAt(now)), fed, now)
}

const leastSeqLeap = 1 << 24

// seqAt rises with the clock, so that folders may be put back twice. It counts from 2025, since a generation has no room for Unix time.
func seqAt(now int64) uint64 {
	const year2025, most = 1_735_689_600_000, 3 << (generationShift - 2)
	return uint64(min(max(now-year2025, 0), most))
}

// goBack has the group go on from the draft's state. No lost write has a Seq above lastSeq, and the draft takes the next.
func (d *Draft) goBack(group Group, lastSeq uint64, fed bool, now int64) {
	h, survived := &d.Header, LineageOf(&d.Header, d)
	d.CutStreams("the group has since gone back to an earlier state")
	if h.Position.Seq = lastSeq; !mutant.On("a recovery keeps every session") {
		d.Descend(survived)
	}
	if h.Level == call.Causal { // as after an import, since the sites' sheets may rest on writes that are gone
		d.Cause.Method = ImportMethod
		d.BeginEra(now)
	}
	// The group may have gone on counting, but never as fast as the clock.
	if !mutant.On("a recovered group counts on from its replica") {
		h.Epoch, h.Version = max(h.Epoch+call.EpochLeap, epochAt(now))+1, max(h.Version, versionAt(now))+1
	}
	if !mutant.On("a recovery is hidden from the feed") { // which may have writes that the state lacks, and gets a copy
		h.Backlog.Whole, h.Backlog.Lost = false, mutant.Zero("a blank recovery stops no reader", fed) || h.Backlog.Whole || h.Backlog.Lost
		d.SetCopyFrom("")
	}
	if !mutant.On("a group that has gone back trusts its counts") {
		d.doubtMessages(group, now)
	}
}
