package state

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
)

func (r *replica) indexed() (entries int) {
	r.keys.Scan(dueKeys, after(dueKeys), func(_, _ []byte) bool { entries++; return true })
	return entries
}

func TestTheIndexHasOneEntryForEachKeyThatEndsAndEachTimer(t *testing.T) {
	for seed := range uint64(50) {
		r, group, due := rand.New(rand.NewPCG(seed, 1)), newReplica(), map[string]bool{}
		for range 300 {
			e := function.Effect{Key: strconv.Itoa(r.IntN(8)), At: 2000 + r.Int64N(5000)}
			switch r.IntN(4) {
			case 0:
				e.Op, e.At = function.Put, e.At*r.Int64N(2)
				due["key "+e.Key] = e.At != 0
			case 1:
				e.Op, due["key "+e.Key] = function.Delete, false
			case 2:
				e.Op, due["timer "+e.Key] = function.SetTimer, true
			case 3:
				e.Op, due["timer "+e.Key] = function.CancelTimer, false
			}
			group.apply(1000, e)
			want := 0
			for _, is := range due {
				if is {
					want++
				}
			}
			if got := group.indexed(); got != want {
				t.Fatalf("seed %d: after %+v the index has %d entries, for %d keys and timers", seed, e, got, want)
			}
		}
	}
}

func TestASweepOfLargeKeysTakesSeveralWrites(t *testing.T) {
	group := newReplica()
	for i := range 15 {
		group.apply(1000, function.Effect{Op: function.Put, Key: strconv.Itoa(i) + strings.Repeat("x", 500_000), At: 2000})
	}
	d := group.draft()
	if d.Expire(2000); Size(d.Changes()) > 3*partBytes {
		t.Errorf("one write has %d bytes", Size(d.Changes()))
	}
	if group.tend(2000); group.header.Bytes != 0 || group.indexed() != 0 {
		t.Errorf("%d bytes and %d entries are left", group.header.Bytes, group.indexed())
	}
}

func TestTheLargestWriteFitsAFrame(t *testing.T) {
	group, long := newReplica(), strings.Repeat("x", call.MaxGroupBytes/8-64)
	var swap []function.Effect
	for i := range 8 {
		group.apply(1000, function.Effect{Op: function.Put, Key: "old" + strconv.Itoa(i) + long, At: 2000})
		swap = append(swap, function.Effect{Op: function.Delete, Key: "old" + strconv.Itoa(i) + long}, function.Effect{Op: function.Put, Key: "new" + strconv.Itoa(i) + long, At: 2000})
	}
	d := group.draft()
	d.Apply(swap, 1000)
	if d.Record(ParseRequestID("id"), Record{Result: make([]byte, call.MaxResultBytes)}); Size(d.Changes()) > env.MaxFrameBytes-1<<20 {
		t.Errorf("a write within every limit has %d bytes", Size(d.Changes()))
	}
}
