package state

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"tagalong/internal/env"
)

type countingDisk struct {
	env.Disk
	keys  stored
	reads int
}

func (d *countingDisk) Set(key, value []byte) { d.keys[string(key)] = bytes.Clone(value) }
func (d *countingDisk) Delete(key []byte)     { delete(d.keys, string(key)) }

func (d *countingDisk) Get(key []byte) ([]byte, bool) {
	d.reads++
	return d.keys.Get(string(key))
}

func (d *countingDisk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	d.reads++
	d.keys.Scan(string(from), string(to), visit)
}

func TestAFollowerChecksForgottenRecordsWithOneRead(t *testing.T) {
	disk, r := &countingDisk{keys: stored{}}, rand.New(rand.NewPCG(1, 1))
	s := OpenStore(disk)
	d := NewDraft(Header{}, s.Keys(1))
	for at := range int64(100) {
		d.Record(NewRequestID(1+at, r), Record{})
	}
	s.Apply(1, d.Changes())
	d = NewDraft(d.Header, s.Keys(1))
	sum := d.Header.Checksum
	d.Header.Requests.Age = 2 * keepUsually
	d.Forget(2 * keepUsually)
	addsUp := func(thorough bool) bool {
		reckoning := s.Reckon(1)
		reckoning.Apply(Batch{}.With(d.Changes()))
		return reckoning.after(sum, thorough).Matches(&d.Header, false)
	}
	for _, thorough := range []bool{false, true} {
		if disk.reads = 0; !addsUp(thorough) || disk.reads != 1 || len(d.Changes()) != 100 {
			t.Errorf("%d deletions took %d reads", len(d.Changes()), disk.reads)
		}
	}
	s.Apply(1, []Change{{Key: d.Changes()[50].Key, Value: encodeRecord(Record{Digest: 1})}})
	if addsUp(false) || addsUp(true) {
		t.Error("the owner counted out another record than the follower holds, unnoticed")
	}
}

func TestAReckoningGivesTheSumThatItsChangesLeave(t *testing.T) {
	s, r := OpenStore(&countingDisk{keys: stored{}}), rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		batches := make([]Batch, 1+r.IntN(3))
		for range r.IntN(1 << r.IntN(8)) {
			kind, batch := []string{valueKeys, dueKeys, namedKeys, timedKeys}[r.IntN(4)], &batches[r.IntN(len(batches))]
			*batch = batch.With([]Change{{Key: kind + strconv.Itoa(r.IntN(30)), Value: []byte{byte(r.Int())}, Deleted: r.IntN(2) == 0}})
		}
		reckon := func(thorough bool) Checksum {
			reckoning := s.Reckon(1)
			for _, batch := range batches {
				reckoning.Apply(batch)
			}
			return reckoning.after(Sum(s.Keys(1)), thorough)
		}
		quick, thorough := reckon(false), reckon(true)
		for _, batch := range batches {
			s.ApplyBatch(1, batch)
		}
		if want := Sum(s.Keys(1)); thorough != want || quick.Values != want.Values {
			t.Fatalf("reckoned %v, and %v in haste, for %v", thorough, quick, want)
		}
	}
}
