package client

import (
	"sync/atomic"
	"time"

	"tagalong/internal/api/record"
)

// pieceBytes is as much as can keep a connection silent, since the entry speaks while a message arrives.
const pieceBytes = 64 << 10

// An allowance bounds the bytes that excuse a silence. A proxy that holds messages until they are whole hides an upload's progress,
// so the bound is lifted once it has cut an upload short. It returns when a long upload is answered, or shows steady progress.
type allowance struct{ liftedAt atomic.Pointer[time.Time] }

// excuses lifts nothing for a connection that hasn't been heard since: it may have died with the one that was dropped.
func (a *allowance) excuses(uploading int, heard time.Time) int {
	if at := a.liftedAt.Load(); at != nil && heard.After(*at) {
		return uploading
	}
	return min(uploading, pieceBytes)
}

func (a *allowance) noteDropped(uploading int, asked time.Time) {
	if uploading > pieceBytes {
		a.liftedAt.Store(&asked)
	}
}

// noteHeard needs two Progress records in a row, since one also comes when such a proxy lets a message go.
func (a *allowance) noteHeard(previous, latest record.Type) {
	if previous == record.Progress && latest == record.Progress {
		a.reset()
	}
}

func (a *allowance) reset() { a.liftedAt.Store(nil) }
