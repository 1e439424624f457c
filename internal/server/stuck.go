package server

import (
	"time"

	"tagalong/internal/api"
)

// A turn may read the disk, and so may hang with it. To its peers the node is then down, and they take its groups.
// But timeouts are kept by the loop too, so its own clients would wait for ever. They are sent away instead.

const (
	stuckLookEvery = time.Second
	stuckLooks     = 5 // are counted, and not timed, so that a pause of the whole process is no such fault
)

// watchTurns sends clients away for as long as the loop is stuck in one turn.
func (l *life) watchTurns() {
	var seen uint64
	for looks := 0; sleep(l.ctx, stuckLookEvery); {
		if ended := l.turnsEnded.Load(); ended != seen || !l.loop.Running() {
			if seen, looks = ended, 0; l.stuck.Swap(false) {
				l.cfg.Log.Info("the node's work goes on")
			}
		} else if looks++; looks == stuckLooks {
			l.stuck.Store(true)
			l.cfg.Log.Error("the node's work is stuck, as on a disk that hangs; it refuses clients until that ends")
			api.HangUp(l.ports.clients)
		}
	}
}
