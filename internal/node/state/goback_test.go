package state

import (
	"fmt"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

// fullOutboxGoesBack fills a group with messages to near its limit, and gives the opening write of a new history.
func fullOutboxGoesBack(t *testing.T) *Draft {
	t.Helper()
	const now = year2030
	group, sent := newReplica(), int64(0)
	group.change(now, func(d *Draft) {
		for d.Header.Position.Seq = 1; d.Header.Bytes < call.MaxGroupBytes-4096; sent++ {
			d.Send(OutboxMessage{To: failedTo, Method: "m", Argument: make([]byte, 1000)}, now)
		}
	})
	d := group.draft()
	d.Enter(HistoryOf("stamp"), "f/sender", false, now)
	if kept := FailedCount(d); kept != sent || NextAttempt(d, failedTo) != nil {
		t.Fatalf("%d of %d messages are kept as ones that may have run, or one would be sent unasked", kept, sent)
	}
	return d
}

func TestAFullOutboxGoesBackInASmallWrite(t *testing.T) {
	d := fullOutboxGoesBack(t)
	knownbug.Shows(t, "full-outbox-stops-group-that-goes-back", func() error {
		if size := Size(d.Changes()); size > 1<<20 {
			return fmt.Errorf("the opening write has %d bytes, in %d changes", size, len(d.Changes()))
		}
		return nil
	})
}

func TestAFullOutboxGoesBackWithinItsGroupsLimit(t *testing.T) {
	d := fullOutboxGoesBack(t)
	knownbug.Shows(t, "full-outbox-stops-group-that-goes-back", func() error {
		if d.Header.Bytes > call.MaxGroupBytes {
			return fmt.Errorf("the group has grown to %d bytes", d.Header.Bytes)
		}
		return nil
	})
}
