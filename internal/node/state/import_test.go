package state

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"tagalong/internal/call"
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
				if d.Expire(now); d.Import(part, 1, now) != nil {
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

func TestAnImportKeepsAPostponedMigrationOnlyIfItsArchiveHadOne(t *testing.T) {
	postponed, plain, target := newReplica(), newReplica(), newReplica()
	postponed.header.Level, plain.header.Level = call.Causal, call.Causal
	postponed.change(0, func(d *Draft) { d.Postpone(Postponement{Version: 2, Seq: 9}) })
	for _, source := range []*replica{postponed, plain} {
		if target.importAll(t, exported(source), 2000); target.header.Postponed != source.header.Postponed {
			t.Errorf("postponed is %v after the import, and was %v", target.header.Postponed, source.header.Postponed)
		}
	}
}

func TestAPostponedMigrationMustBeWhereItsArchiveGoes(t *testing.T) {
	archive := Archive{Function: "f", Writer: function.Code{Module: "w"}, Postponed: true}
	for modules, lacks := range map[string]bool{"wmx": false, "m": false, "x": true, "mx": true, "wx": true} {
		var versions []function.Deployment
		for i, module := range modules {
			d := function.Deployment{Version: uint64(i + 1), Code: function.Code{Module: string(module)}}
			if module == 'm' {
				d.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {}}
			}
			versions = append(versions, d)
		}
		if archive.LacksMigrationAmong(versions) != lacks {
			t.Errorf("whether the versions %s lack it should be %v", modules, lacks)
		}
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
