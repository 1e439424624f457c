package state

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

func TestTheChecksumFollowsEveryChange(t *testing.T) {
	for seed := range uint64(50) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newReplica()
		for now := int64(1); now < 3*keepUsually; now += rng.Int64N(keepUsually / 20) {
			d := r.draft()
			d.Header.Requests.Age = now
			for range rng.IntN(8) {
				op := []function.Op{function.Put, function.Put, function.Delete, function.Add, function.Send, function.SetTimer, function.CancelTimer}[rng.IntN(7)]
				d.Apply([]function.Effect{{Op: op, Key: randomKey(rng), Value: []byte(randomKey(rng)), N: 1, At: rng.Int64N(2) * (now + 1000)}}, now)
			}
			d.Expire(now)
			d.Forget(now)
			d.Record(NewRequestID(now, rng), Record{})
			d.LogMove(Move{At: now})
			r.commit(d)

			var sliced Summing
			for !sliced.Advance(r.keys, 1+rng.IntN(2000)) {
			}
			if sliced.Sum != r.header.Checksum {
				t.Fatalf("seed %d, time %d: the keys sum to %v, and the header has %v", seed, now, sliced.Sum, r.header.Checksum)
			}
		}
	}
}

func TestTheChecksumTellsStatesApart(t *testing.T) {
	seen := map[Checksum]stored{}
	for _, keys := range []stored{
		{},
		{"a1": nil},
		{"a1": []byte("x")},
		{"a1x": nil},
		{"u1": []byte("x")},
		{"a1": []byte("x"), "a2": []byte("y")},
		{"a1": []byte("y"), "a2": []byte("x")},
	} {
		if other, ok := seen[Sum(keys)]; ok {
			t.Errorf("%q and %q have one checksum", keys, other)
		}
		seen[Sum(keys)] = keys
	}
}

// Stored headers hold it, so a change would make every disk look damaged.
func TestTheChecksumNeverChanges(t *testing.T) {
	if sum, want := Sum(stored{"akey": []byte("value"), "tid": nil}), (Checksum{0x9c09d7dc, 0x9e47cad8}); sum != want {
		t.Errorf("got %#v, want %#v", sum, want)
	}
}

func TestAHeaderWithoutAChecksumIsNotTakenAsEmpty(t *testing.T) {
	for _, sum := range []Checksum{{}, {1, 2}, NoChecksum} {
		var h Header
		if err := wire.Decode(wire.Encode(&Header{Checksum: sum}), &h); err != nil || h.Checksum != sum {
			t.Errorf("%v comes back as %v: %v", sum, h.Checksum, err)
		}
	}
}

// BenchmarkChecksumOfAWrite is all that a usual write adds: an old value, a new one and a request's record.
func BenchmarkChecksumOfAWrite(b *testing.B) {
	var sum Checksum
	value, id := make([]byte, 100), "u"+strconv.Itoa(1e15)
	for b.Loop() {
		sum.Remove("ainventory", value)
		sum.Add("ainventory", value)
		sum.Add(id, value[:60])
	}
}
