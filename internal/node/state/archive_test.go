package state

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

func TestNoRequestRunsAgainAfterAnImport(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source, ids := NewDraft(Header{Level: call.Strict}, stored{}), []RequestID{ParseRequestID("order 1")}
	for at := range int64(20) {
		ids = append(ids, NewRequestID(1000+at, random))
	}
	for _, id := range ids { // more than fit
		source.Record(id, Record{Digest: 7, Result: make([]byte, 1<<20)})
	}
	data := Export(&source.Header, source)
	archive, err := ParseArchive(data)
	if err != nil || len(data) > call.MaxArchiveBytes {
		t.Fatalf("an archive of %d bytes: %v", len(data), err)
	}
	target := NewDraft(Header{Level: call.Strict}, stored{})
	target.Import(archive, 2000)
	for i, id := range ids {
		if record, err := target.Header.Requests.Admit(target, id, 7, ""); record == nil && (i < 10 || err == nil || err.Code != call.RequestExpired) {
			t.Errorf("request %d has no record, and gets %v", i, err)
		}
	}
	if record, err := target.Header.Requests.Admit(target, NewRequestID(2000, random), 7, ""); record != nil || err != nil {
		t.Errorf("a new request gets %v, %v", record, err)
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
	d.Receive("f/h", 4)
	d.Record(ParseRequestID("order 1"), Record{Result: []byte("ok")})
	d.Record(NewRequestID(1000, rand.New(rand.NewPCG(1, 1))), Record{})
	group.commit(d)
	return group
}

func TestEveryDamagedOrShortArchiveIsRefused(t *testing.T) {
	group := busyGroup()
	data := Export(&group.header, group.keys)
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

// FuzzImport gives every input a true checksum, and does all that an owner would with the keys that it brings.
func FuzzImport(f *testing.F) {
	source := busyGroup()
	data := Export(&source.header, source.keys)
	body := data[len(archiveMagic) : len(data)-crc32.Size]
	for i := range body {
		f.Add(slices.Concat(body[:i], []byte{body[i] + 1}, body[i+1:]))
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append([]byte(archiveMagic), body...)
		archive, err := ParseArchive(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
		if err != nil {
			return
		}
		group := busyGroup()
		d := group.draft()
		d.Import(archive, 1500)
		group.commit(d)
		group.tend(10_000)
		d = group.draft()
		for _, to := range Receivers(d, 100) {
			d.Delivered(&Letters(d, to, 1)[0])
		}
		Values{d}.Scan("", "", func(_, _ []byte) bool { return true })
		d.Header.Requests.Age += 2 * keepUsually
		d.Forget(year2030)
		if _, err := ParseArchive(Export(&d.Header, d)); err != nil {
			t.Fatalf("what was imported can't be exported: %v", err)
		}
	})
}
