package feed

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                  { return nil, false }
func (noKeys) Scan(_, _ string, _ func(_, _ []byte) bool) {}

type testShard struct {
	Policy
	keys *state.Draft
	now  time.Time
}

var usual = Policy{Catalog: 1, Bytes: service.DefaultFeedBytes, Keep: service.DefaultFeedKeep, OwnBytes: ShardBytes}

func newShard(p Policy, now time.Time) *testShard {
	return &testShard{p, state.NewDraft(state.Header{}, noKeys{}), now}
}

func (s *testShard) try(native func(*function.Invocation) function.Outcome, method string, argument []byte) function.Outcome {
	outcome := native(&function.Invocation{Method: method, Argument: argument, Now: s.now, State: state.Values{Keys: s.keys, Now: s.now.UnixMilli()}})
	s.keys.Apply(outcome.Effects, s.now.UnixMilli())
	return outcome
}

func (s *testShard) runShard(inv *function.Invocation) function.Outcome {
	return Policies(func(string) Policy { return s.Policy }).RunShard(inv)
}

func (s *testShard) run(method string, argument []byte) []byte {
	return s.try(s.runShard, method, argument).Result
}

func (s *testShard) read(from uint64) (x excerpt) {
	wire.MustDecode(s.run(readMethod, binary.AppendUvarint(nil, from)), &x)
	return x
}

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func TestBeforeVersion8AReaderIsToldOfAGapJustWhenItHasMissedABatch(t *testing.T) {
	gaps := 0
	for seed := range uint64(200) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newShard(Policy{Bytes: 2000 * service.FeedShards, OwnBytes: ShardBytes}, noon)
		var appended, seen, position uint64
		for range 300 {
			switch draw := rng.IntN(20); draw {
			case 0:
				s.now = s.now.Add(time.Duration(rng.IntN(200)) * time.Hour)
			case 1:
				x, first := s.read(position), appended+1
				if len(x.Batches) > 0 {
					first = binary.BigEndian.Uint64(x.Batches[0])
				}
				if x.Gap != (first != seen+1) || x.More || first+uint64(len(x.Batches)) != appended+1 {
					t.Fatalf("seed %d: after batch %d of %d come %d from %d on, with gap %v and more %v", seed, seen, appended, len(x.Batches), first, x.Gap, x.More)
				}
				if seen, position = appended, x.Next; x.Gap {
					gaps++
				}
			default:
				appended++
				s.run(appendMethod, append(binary.BigEndian.AppendUint64(nil, appended), make([]byte, rng.IntN(200))...))
			}
			if s.keys.Expire(s.now.UnixMilli()); s.keys.Header.Bytes > 3000 {
				t.Fatalf("seed %d: the shard holds %d bytes", seed, s.keys.Header.Bytes)
			}
		}
	}
	if gaps == 0 {
		t.Error("no reader fell behind")
	}
}

func TestAnotherClustersPositionIsAGapAndSkipsNothing(t *testing.T) {
	earlier, later := newShard(usual, noon), newShard(usual, noon.Add(time.Minute))
	earlier.run(appendMethod, []byte("batch"))
	if x := later.read(earlier.read(0).Next); !x.Gap || later.read(x.Next).Gap {
		t.Errorf("an empty shard gives %+v", x)
	}
	later.run(appendMethod, []byte("batch"))
	for _, x := range []excerpt{later.read(earlier.read(0).Next), earlier.read(later.read(0).Next)} {
		if !x.Gap || len(x.Batches) != 1 {
			t.Errorf("it gives %+v", x)
		}
	}
}

func TestALongLogComesInExcerpts(t *testing.T) {
	s := newShard(usual, noon)
	for i := range 3 {
		s.run(appendMethod, bytes.Repeat([]byte{byte(i)}, excerptBytes))
	}
	var x excerpt
	for i := range 3 {
		if x = s.read(x.Next); x.Gap || x.More != (i < 2) || len(x.Batches) != 1 || x.Batches[0][0] != byte(i) {
			t.Fatalf("excerpt %d has %d batches, with gap %v and more %v", i, len(x.Batches), x.Gap, x.More)
		}
	}
}

func TestPackedBatchesAreSmallAndReadBackWithinTheLimits(t *testing.T) {
	var p packer
	one := wire.Encode(&item{"g", wire.Encode(&head{Version: 1})})
	s, many := newShard(usual, noon), excerptBytes/len(one)+1
	for range 2 {
		s.run(appendMethod, p.pack(bytes.Repeat(one, many)))
	}
	x := s.read(0)
	if changes, sound := p.appendChanges(nil, x.Batches[0]); len(x.Batches) != 1 || !x.More || !sound || len(changes) != many || s.keys.Header.Bytes > 2*excerptBytes/10 {
		t.Errorf("%d bytes give %d batches, and %d changes of %d", s.keys.Header.Bytes, len(x.Batches), len(changes), many)
	}
	bomb := append([]byte{packedMark}, snappy.Encode(nil, bytes.Repeat(one, maxPacked/len(one)+1))...)
	if changes, sound := p.appendChanges(nil, bomb); sound || len(changes) > 0 {
		t.Errorf("a batch over the limit gives %d changes", len(changes))
	}
}

func FuzzBatch(f *testing.F) {
	d := state.NewDraft(state.Header{}, noKeys{})
	d.Apply([]function.Effect{{Op: function.Add, Key: "n", N: 3}}, 1)
	values, _ := state.FeedValues(d, "", copyBytes)
	change := append(wire.Encode(&head{Version: 1, Cause: copying}), values...)
	f.Add(wire.Encode(&item{"g", change}))
	f.Add(wire.Encode(&item{"g", change[:len(change)-1]}))
	f.Add(new(packer).pack(bytes.Repeat(wire.Encode(&item{"g", change}), 500)))
	f.Fuzz(func(t *testing.T, batch []byte) {
		if changes, sound := new(packer).appendChanges(nil, batch); sound && len(batch) > 0 && len(changes) == 0 {
			t.Errorf("%q is dropped unmarked", batch)
		}
	})
}

func FuzzCursor(f *testing.F) {
	f.Add((&cursor{[service.FeedShards]uint64{1: 1 << 60}, 7}).text("f"))
	f.Fuzz(func(t *testing.T, text string) {
		if text != "" && new(cursor).parse("f", text) && new(cursor).parse("g", text) {
			t.Errorf("%q is a cursor of two functions", text)
		}
	})
}
