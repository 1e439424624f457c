package copies

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// endEarlierStreams has a draining node give its last word on the streams that its earlier runs left open.
// The owner would ask for that in time, but by then the node may be switched off.
func (r *replica) endEarlierStreams() {
	k := r.keeper
	if r.searched == r.Header.Base.Seq || mutant.On("a drain overlooks the streams of earlier runs") {
		return
	}
	r.searched = r.Header.Base.Seq
	for _, stream := range state.Streams(r) {
		id := streamID{r.group, stream.ID, stream.Nonce}
		if k.isSelf(stream.Holders[0]) && stream.Drained&1 == 0 && k.pendingLogs[id] == nil && (r.site == nil || r.site.nonce != stream.Nonce) {
			sp := k.pendingLog(id)
			sp.inherited, sp.final = true, true
		}
	}
}

// drainage is how far a draining node has looked for streams to end.
type drainage struct {
	since time.Duration // or zero
	over  bool          // each copy whose owner is in reach has caught up since, and so shows any stream that was asked for
}

func (k *Keeper) tickDrain() {
	d := &k.drainage
	if !k.Draining() {
		*d = drainage{}
		return
	}
	d.since, d.over = cmp.Or(d.since, k.Now()), true
	for _, r := range k.inOrder {
		if r.level != call.Causal || r.dropped {
			continue
		}
		r.endEarlierStreams()
		r.told = r.told || r.askedAt < d.since
		d.over = d.over && r.answeredAsk >= d.since && (r.unreachable || !r.coming.valid)
	}
}
