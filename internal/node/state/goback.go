package state

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// A group goes back when it goes on from a state that may not have been its last. Clients, feeds and other groups may have seen
// the writes that are lost, so no number that those used may be used again. A restore has the same problem, and this is the same cure.

// goBack has the group go on from the draft's state. No lost write has a Seq above lastSeq, and the draft takes the next.
func (d *Draft) goBack(group Group, lastSeq uint64, now int64) {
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
		h.Epoch, h.Version = max(h.Epoch, uint64(max(now, 0)))+1, max(h.Version, versionAt(now))+1
	}
	if !mutant.On("a recovery is hidden from the feed") { // which may have writes that the state lacks, and gets a copy
		h.Backlog.Whole, h.Backlog.Lost = false, h.Backlog.Whole || h.Backlog.Lost
		d.SetCopyFrom("")
	}
	if !mutant.On("a group that has gone back trusts its counts") {
		d.doubtMessages(group, now)
	}
}
