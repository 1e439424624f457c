package rollback

import "tagalong/internal/node/mutant"

// An operator may promise that a node's volume is never put back, and keeps what it has synced. Its runs then say nothing ahead of their disk,
// so the disk alone shows what a whole watermark would, even after a boot. The promise may be broken, so every sign of that is still heeded:
// other files, a watermark that is ahead, the attesters and the hearing.

// trustsDisk reports whether the disk may be taken to hold all that was said by the run that left a shutdown record.
func (g *Guard) trustsDisk(last *shutdownRecord) bool {
	return last != nil && g.turns.TrustDisk && !mutant.On("trusted disk excuses nobody") &&
		(last.trusted || mutant.On("trust covers a run that made early promises")) && (!g.copied || mutant.On("copied folder is trusted"))
}

// mayPromiseEarly is false on a trusted disk: a power cut would take the promise, and its log too.
func (g *Guard) mayPromiseEarly() bool {
	return !g.turns.TrustDisk || mutant.On("trusted node promises early")
}
