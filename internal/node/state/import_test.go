package state

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"tagalong/internal/function"
)

func TestTheStagedPartsOfAnImportThatBrokeOffAreDropped(t *testing.T) {
	source, group := busyGroup(), newReplica()
	for _, key := range []string{"x", "y", "z"} {
		source.apply(1000, function.Effect{Op: function.Put, Key: key, Value: make([]byte, partBytes*2/3)})
	}
	var now int64
	for data, err := range Parts(bytes.NewReader(exported(source))) {
		if err != nil {
			t.Fatal(err)
		}
		if part, _ := ParsePart(data); part.Next != "" {
			now += stagedLast - 1
			group.change(0, func(d *Draft) {
				if d.Expire(now); d.Import(part, 1, now, now) != nil {
					t.Fatal("a part that came in time was refused")
				}
			})
		}
	}
	for key, value := range group.keys {
		if !wellFormed(key, value) {
			t.Errorf("another voter would refuse %q", key)
		}
	}
	if group.header.Wake == 0 {
		t.Fatal("nothing will wake the group")
	}
	group.change(0, func(d *Draft) { d.Expire(now + stagedLast) })
	if len(group.keys) > 0 || group.header.Wake != 0 {
		t.Errorf("it keeps %q, and wakes at %d", slices.Collect(maps.Keys(group.keys)), group.header.Wake)
	}
}

func TestAnExportHasNoRequestThatAnImportHasUndone(t *testing.T) {
	group, restored, id := busyGroup(), newReplica(), ParseRequestID("order 2")
	early := exported(group)
	group.change(0, func(d *Draft) {
		d.Header.Version++
		d.Record(id, Record{Version: d.Header.Version})
		d.NoteImport()
	})
	group.importAll(t, early, 2000)
	restored.importAll(t, exported(group), 3000)
	if taken := restored.header.Requests.Taken; taken(restored.keys, id) || !taken(restored.keys, ParseRequestID("order 1")) {
		t.Error("the export has the undone order, or lacks the one that stands")
	}
}
