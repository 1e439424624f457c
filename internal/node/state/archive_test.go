package state

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// exported gives a group's archive as its owner would, part by part.
func exported(group *replica) (data []byte) {
	archive := NewArchive(&group.header)
	for part := archive.Part(group.keys, ""); ; part = archive.Part(group.keys, part.Next) {
		if data = append(data, part.Bytes()...); part.Next == "" {
			return data
		}
	}
}

// importAll imports an archive as an owner would, and gives the size of the largest write that it took.
func (r *replica) importAll(t testing.TB, data []byte, now int64) (largest int) {
	write := func(d *Draft) {
		largest = max(largest, Size(d.Changes()))
		r.commit(d)
	}
	for data, unread := range Parts(bytes.NewReader(data)) {
		part, err := ParsePart(data)
		d := r.draft()
		if unread != nil || err != nil || d.Import(part, 1, now, now) != nil {
			t.Fatalf("a part was refused: %v, %v", unread, err)
		}
		write(d)
	}
	for r.header.Importing {
		d := r.draft()
		d.Install("", now)
		write(d)
	}
	return largest
}

func TestNoRequestRunsAgainAfterAnImport(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source, target, ids := busyGroup(), busyGroup(), []RequestID{}
	d := source.draft()
	for at := range int64(20) {
		ids = append(ids, NewRequestID(1000+at, random), ParseRequestID(fmt.Sprint("receipt ", at)))
	}
	for _, id := range ids {
		d.Record(id, Record{Digest: 7, Result: make([]byte, 1<<20)})
	}
	source.commit(d)
	target.importAll(t, exported(source), 2000)
	for i, id := range ids {
		if record, err := target.header.Requests.Admit(target.keys, id, 7, ""); record == nil {
			t.Errorf("request %d has no record, and gets %v", i, err)
		}
	}
	if record, err := target.header.Requests.Admit(target.keys, NewRequestID(2000, random), 7, ""); record != nil || err != nil {
		t.Errorf("a new request gets %v, %v", record, err)
	}
}

// grownGroup has up to some megabytes of keys of every kind, which differ from seed to seed.
func grownGroup(r *rand.Rand) *replica {
	group := busyGroup()
	for range r.IntN(60) {
		name := fmt.Sprint(r.IntN(100))
		group.apply(1000,
			function.Effect{Op: function.Put, Key: name, Value: make([]byte, r.IntN(200<<10)), At: r.Int64N(2) * 9000},
			function.Effect{Op: function.SetTimer, Key: name, Method: "tick", At: 9000},
			function.Effect{Op: function.Send, To: call.Group{Function: "f", Name: name}, Method: "take"},
		)
	}
	d := group.draft()
	for range r.IntN(30_000) {
		d.Record(ParseRequestID(fmt.Sprint("receipt ", r.Uint32())), Record{})
	}
	group.commit(d)
	return group
}

// keysOf lists what an archive would hold, but for the IDs that nodes have minted, the eras that a restore begins anew, and what records say of their runs.
func keysOf(t *testing.T, group *replica) (keys []string) {
	archive, err := ParseArchive(exported(group))
	if err != nil {
		t.Fatal(err)
	}
	for _, ch := range archive.Keys {
		if ch.Key[:1] == sentKeys {
			ch.Value = edited(ch.Value, func(c *channel) { c.Era = 0 })
		}
		if ch.Key < namedKeys {
			keys = append(keys, ch.Key+string(ch.Value))
		} else if !RequestID(ch.Key).Minted() {
			keys = append(keys, ch.Key)
		}
	}
	return keys
}

func TestAnExactImportOfAnySizeLeavesOnlyTheArchive(t *testing.T) {
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 0))
		source, target := grownGroup(r), grownGroup(r)
		source.header.Epoch, target.header.Version = 1<<50, 1<<60
		archive, _ := ParseArchive(exported(source))
		archive.Exact = true
		if largest := target.importAll(t, archive.Bytes(), 2000); largest > 4*partBytes {
			t.Errorf("seed %d: one write had %d bytes", seed, largest)
		}
		h := &target.header
		if !slices.Equal(keysOf(t, target), keysOf(t, source)) || h.Bytes != source.header.Bytes || h.Epoch <= 1<<50 || h.Version <= 1<<60 {
			t.Errorf("seed %d: %+v became %+v", seed, source.header, *h)
		}
		records := int64(0)
		for key := range target.keys {
			if key >= namedKeys {
				records++
			} else if key == importKey || strings.HasPrefix(key, stagedKeys) {
				t.Errorf("seed %d: %q was left behind", seed, key)
			}
		}
		if records != int64(h.Requests.Count) {
			t.Errorf("seed %d: %d records are counted as %d", seed, records, h.Requests.Count)
		}
	}
}

func TestAnArchiveThatLacksAPartChangesNothing(t *testing.T) {
	source := busyGroup()
	for _, key := range []string{"x", "y", "z"} {
		source.apply(1000, function.Effect{Op: function.Put, Key: key, Value: make([]byte, partBytes*2/3)})
	}
	var parts [][]byte
	for part, err := range Parts(bytes.NewReader(exported(source))) {
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	if len(parts) != 3 {
		t.Fatalf("it has %d parts", len(parts))
	}
	for lost := range parts {
		group, rest := busyGroup(), slices.Delete(slices.Clone(parts), lost, lost+1)
		if _, err := ParseArchive(slices.Concat(rest...)); err == nil {
			t.Errorf("it was taken without part %d", lost)
		}
		for _, data := range rest {
			part, _ := ParsePart(data)
			if d := group.draft(); d.Import(part, 1, 2000, 2000) == nil {
				group.commit(d)
			}
		}
		if group.header.Importing || !slices.Equal(keysOf(t, group), keysOf(t, busyGroup())) {
			t.Errorf("without part %d, the group changed", lost)
		}
	}
}

func TestTheWriterIsKnownByItsCode(t *testing.T) {
	a, b := function.Code{Module: "a"}, function.Code{Module: "b"}
	versions := []function.Deployment{{Version: 1, Code: a}, {Version: 2, Code: b}, {Version: 3, Code: a}}
	for _, c := range []struct {
		code        function.Code
		there, here uint64
	}{{a, 1, 1}, {a, 3, 3}, {a, 2, 3}, {b, 7, 2}, {function.Code{Module: "c"}, 2, 0}, {function.Code{}, 0, 0}} {
		if got := (&Archive{Function: "f", Writer: c.code, WriterVersion: c.there}).WriterAmong(versions); got != c.here {
			t.Errorf("%+v: got version %d", c, got)
		}
	}
}

// busyGroup has every kind of key that an archive holds.
func busyGroup() *replica {
	group := newReplica()
	group.header.Level = call.Strict
	group.apply(1000,
		function.Effect{Op: function.Put, Key: "k", Value: []byte("v"), At: 5000},
		function.Effect{Op: function.Add, Key: "n", N: 3},
		function.Effect{Op: function.SetTimer, Key: "t", Method: "tick", At: 2000, N: 500},
		function.Effect{Op: function.Send, To: call.Group{Function: "f", Name: "g"}, Method: "take"},
	)
	d := group.draft()
	d.FixOutcome("f/h", 4, false, 0)
	d.Record(ParseRequestID("order 1"), Record{Result: []byte("ok")})
	d.Record(NewRequestID(1000, rand.New(rand.NewPCG(1, 1))), Record{})
	group.commit(d)
	return group
}

func TestEveryDamagedOrShortArchiveIsRefused(t *testing.T) {
	group := busyGroup()
	data := exported(group)
	for i := range data {
		damaged := bytes.Clone(data)
		damaged[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{damaged, data[:i]} {
			if _, err := ParseArchive(bad); err == nil {
				t.Fatalf("an archive that is wrong at byte %d was taken", i)
			}
		}
	}
}

func FuzzAPostponementIsReadAsItWasWritten(f *testing.F) {
	f.Add(wire.Encode(&postponement{Listed: Hooks{2, 4}}))
	f.Add(wire.Encode(&postponement{First: 2, Spared: Hooks{3, 5}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var written, read postponement
		if wire.Decode(data, &written) != nil {
			return
		}
		if err := wire.Decode(wire.Encode(&written), &read); err != nil || read.First != written.First || !slices.Equal(read.Listed, written.Listed) || !slices.Equal(read.Spared, written.Spared) {
			t.Fatalf("%+v is read as %+v, %v", written, read, err)
		}
	})
}

// FuzzImport gives every input a true checksum, and does all that an owner would with the keys that it brings.
func FuzzImport(f *testing.F) {
	data := exported(busyGroup())
	body := data[partHeadBytes : len(data)-crc32.Size]
	for i := range body {
		f.Add(slices.Concat(body[:i], []byte{body[i] + 1}, body[i+1:]))
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append(append(binary.BigEndian.AppendUint32([]byte(archiveMagic), uint32(partHeadBytes+len(body)+crc32.Size)), 0), body...)
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
		if _, err := ParseArchive(data); err != nil {
			return
		}
		group := busyGroup()
		group.importAll(t, data, 1500)
		group.tend(10_000)
		d := group.draft()
		deliverOneEach(d)
		Values{Keys: d}.Scan("", "", func(_, _ []byte) bool { return true })
		d.Header.Requests.Age += 2 * keepUsually
		d.Forget(year2030)
		group.commit(d)
		if _, err := ParseArchive(exported(group)); err != nil {
			t.Fatalf("what was imported can't be exported: %v", err)
		}
	})
}

func TestAnArchiveOfFormat1IsAlwaysMigrated(t *testing.T) {
	versions := make([]function.Deployment, 3)
	for i := range versions {
		versions[i] = function.Deployment{Version: uint64(i + 1), Code: function.Code{Module: fmt.Sprint(i)}}
	}
	for recorded, want := range []uint64{1, 1, 2, 0, 0} {
		old := &archive1{Level: call.Strict, Keys: []Change{{Key: namedKeys + "id", Value: encodeRecord(Record{FunctionVersion: uint64(recorded)})}}}
		data := wire.Append([]byte(archiveMagic1), old)
		archive, err := ParseArchive(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
		if err != nil {
			t.Fatal(err)
		}
		if got := archive.WriterAmong(versions); got != want {
			t.Errorf("with a record of version %d, it counts as written by %d", recorded, got)
		}
	}
}

func TestContentsKeepEveryByteAndEveryKeyWhateverTheClockSays(t *testing.T) {
	group := busyGroup()
	group.apply(1000, function.Effect{Op: function.Put, Key: "\xff", Value: []byte{0xfe}, At: 1 << 60}, function.Effect{Op: function.Put, Key: "empty"})
	archive, _ := ParseArchive(exported(group))
	got, err := json.Marshal(archive.Contents(time.Time{}))
	want := `{"consistency":"strict","version":0,"function_version":0,"migrations":[],"keys":[{"key":"empty","value":""},{"key":"k","value":"v","expires":"1970-01-01T00:00:05Z"},{"key":"n","count":3},` +
		`{"key":{"base64":"/w=="},"value":{"base64":"/g=="},"expires":"9999-12-31T23:59:59.999Z"}],` +
		`"timers":[{"name":"t","method":"tick","argument":"","at":"1970-01-01T00:00:02Z","every_ms":500}]}`
	if string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
