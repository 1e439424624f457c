package state

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/call"
)

const sender Group = "f/sender"

// fullOutbox fills a group with messages to near its limit.
func fullOutbox(argumentBytes, receivers int) (group *replica, sent int64) {
	group = newReplica()
	group.change(year2030, func(d *Draft) {
		for d.Header.Position.Seq = 1; d.Header.Bytes < call.MaxGroupBytes-4096; sent++ {
			d.Send(OutboxMessage{To: Group("f/" + strconv.Itoa(int(sent)%receivers)), Method: "m", Argument: make([]byte, argumentBytes)}, year2030)
		}
	})
	return group, sent
}

// goBack takes the group into a history, as its owners would, but with only so many further writes.
func (r *replica) goBack(t *testing.T, stamp string, writes int) {
	t.Helper()
	d, limit := r.draft(), 1<<20
	if _, amidImport := r.keys.Get(importKey); amidImport {
		limit += partBytes
	}
	for d.Enter(HistoryOf(stamp), sender, false, year2030); ; writes-- {
		if size := Size(d.Changes()); size > limit {
			t.Fatalf("a write has %d bytes, in %d changes", size, len(d.Changes()))
		}
		if r.commit(d); !r.header.Importing || writes == 0 {
			return
		}
		d = r.draft()
		d.Install(sender, year2030)
	}
}

func (r *replica) mustDoubt(t *testing.T, sent int64) {
	t.Helper()
	var listed int64
	ScanFailed(r.keys, "", func(f Failed) bool {
		if f.unsure() && strings.Contains(f.Cause, "may have run") {
			listed++
		}
		return true
	})
	if kept := FailedCount(r.keys); kept != sent || listed != sent || NextReceiver(r.keys, "") != "" {
		t.Errorf("of %d messages, %d are counted and %d listed as ones that may have run, or one would be sent unasked", sent, kept, listed)
	}
}

func TestAFullOutboxGoesBackInSmallWritesAndWithinItsGroupsLimit(t *testing.T) {
	for _, receivers := range []int{1, 5000} {
		group, sent := fullOutbox(1000, receivers)
		before := group.header.Bytes
		group.goBack(t, "first", 3) // so that it goes back again amid that
		group.goBack(t, "second", -1)
		group.mustDoubt(t, sent)
		if counted := group.header.Bytes - CountOverhead(sender, group.keys).Doubts; counted > before {
			t.Errorf("the group has grown from %d bytes to %d", before, counted)
		}
	}
}

func TestAGroupThatGoesBackAmidAnImportDoubtsItsMessagesToo(t *testing.T) {
	source, sent := fullOutbox(20_000, 3)
	group := newReplica()
	group.header.Born, group.header.Position.Seq = source.header.Born+1, 1
	source.header.Level = call.Strict
	for data, unread := range Parts(bytes.NewReader(exported(source))) {
		part, err := ParsePart(data)
		if unread != nil || err != nil {
			t.Fatal(unread, err)
		}
		group.change(year2030, func(d *Draft) { _ = d.Import(part, 1, year2030, year2030) })
	}
	if !group.header.Importing {
		t.Fatal("the import is over")
	}
	group.goBack(t, "stamp", -1)
	group.mustDoubt(t, sent)
}
