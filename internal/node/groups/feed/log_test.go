package feed

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// A testLog is a shard with its volumes, and a tender whose calls may be lost, or come late.
type testLog struct {
	*testShard
	rand     *rand.Rand
	faults   float64
	volumes  map[state.Group]*testShard
	late     []func()
	report   report
	appended uint64 // batches, each of which begins with its number
}

var testShardName = Shard("f", 0)

func newTestLog(seed uint64, p Policy) *testLog {
	return &testLog{testShard: newShard(p, noon), rand: rand.New(rand.NewPCG(seed, 0)), volumes: map[state.Group]*testShard{}}
}

func (l *testLog) send(c *route.Call, _ route.Options, done func(*route.Answer)) {
	to, native := l.testShard, l.runShard
	if c.Group != testShardName {
		if l.volumes[c.Group] == nil {
			l.volumes[c.Group] = newShard(Policy{}, noon)
		}
		to, native = l.volumes[c.Group], RunVolume
	}
	outcome := to.try(native, c.Method, c.Argument)
	done(&route.Answer{Result: outcome.Result, Err: outcome.Err})
}

func (l *testLog) call(to state.Group, method string, argument []byte) (answer *route.Answer) {
	l.send(&route.Call{Group: to, Method: method, Argument: argument}, route.Options{}, func(a *route.Answer) { answer = a })
	return answer
}

// unreliably gives no result if the call is put off.
func (l *testLog) unreliably(to state.Group, method string, argument wire.Value) (result []byte, ok bool) {
	encoded := wire.Encode(argument)
	if l.rand.Float64() < l.faults {
		l.late = append(l.late, func() { l.call(to, method, encoded) })
		return nil, false
	}
	return l.call(to, method, encoded).Result, true
}

func (l *testLog) tend() {
	var p plan
	result, ok := l.unreliably(testShardName, tendMethod, &l.report)
	if !ok {
		return
	}
	wire.MustDecode(result, &p)
	if l.report = (report{From: p.From}); len(p.Chunks) > 0 {
		if _, ok := l.unreliably(p.Into.group(testShardName), storeMethod, &p.Chunks); ok {
			l.report.Stored = volume{Number: p.Into.Number, To: p.Chunks[len(p.Chunks)-1].End}
		} else {
			l.report.Failed = true
		}
	}
	for _, v := range p.Empty {
		if more, ok := l.unreliably(v.group(testShardName), emptyMethod, &stretch{To: v.To}); ok && len(more) == 0 {
			l.report.Emptied = append(l.report.Emptied, v)
		}
	}
}

func (l *testLog) add(bytes int) *call.Error {
	batch := binary.BigEndian.AppendUint64(nil, l.appended+1<<56+1)
	for range bytes {
		batch = append(batch, byte(l.rand.Uint32()))
	}
	err := l.call(testShardName, appendMethod, batch).Err
	if err == nil {
		l.appended++
	}
	return err
}

func (l *testLog) bytes() (all int64) {
	for _, v := range l.volumes {
		all += v.keys.Header.Bytes
	}
	return all + l.keys.Header.Bytes
}

// testReader demands each batch in its turn, unless it is told of a gap, and then that there is one.
type testReader struct {
	name           string
	seen, position uint64
	gaps           int
}

func (r *testReader) read(t *testing.T, l *testLog) (more bool) {
	t.Helper()
	Send(l.send).readShard(testShardName, wish{stretch{From: r.position}, r.name, l.rand.Uint32N(2 * stepBytes)}, func(x *excerpt, _ bool) {
		if len(x.Batches) == 0 && x.Gap {
			r.seen = 1 << 62 // the next may be any
		}
		for i, batch := range x.Batches {
			number := binary.BigEndian.Uint64(batch) - 1<<56
			if skips := number != r.seen+1; r.seen != 1<<62 && skips != (x.Gap && i == 0) {
				t.Fatalf("after batch %d comes %d, with gap %v", r.seen, number, x.Gap)
			}
			r.seen = number
		}
		if r.position, more = x.Next, x.More; x.Gap {
			r.gaps++
		}
	})
	return more
}

func (r *testReader) catchUp(t *testing.T, l *testLog) {
	t.Helper()
	for more := true; more; {
		more = r.read(t, l)
	}
	l.call(testShardName, ackMethod, placeOf(r.position, r.name))
}

const testOwn, testShare = 2000, 10_000

func testPolicy(readers ...string) Policy {
	return Policy{Catalog: 1, Bytes: testShare * service.FeedShards, Keep: time.Hour, Readers: readers, OwnBytes: testOwn}
}

func TestANamedReaderMissesNothingAndAnyOtherIsToldWhatItHasMissed(t *testing.T) {
	refusals, gaps, mostVolumes := 0, 0, 0
	for seed := range uint64(150) {
		l := newTestLog(seed, testPolicy("named"))
		l.faults = float64(seed%4) / 8
		named, other := &testReader{name: "named"}, new(testReader)
		for range 3000 {
			switch draw := l.rand.IntN(400); {
			case draw == 0:
				l.now = l.now.Add(time.Duration(l.rand.IntN(100)) * time.Minute)
			case draw == 1:
				l.Catalog++
				l.Bytes = uint64(testShare>>l.rand.IntN(4)) * service.FeedShards
			case draw < 4:
				named.catchUp(t, l)
			case draw < 10:
				named.read(t, l)
			case draw < 16:
				other.read(t, l)
			case draw < 40 && len(l.late) > 0:
				i := l.rand.IntN(len(l.late))
				l.late[i]()
				l.late = slices.Delete(l.late, i, i+1)
			case draw < 200:
				l.tend()
			case l.add(l.rand.IntN(200)) != nil:
				refusals++
			}
			if l.keys.Header.Bytes > 2*testOwn+2000 || l.faults == 0 && l.bytes() > 2*testShare {
				t.Fatalf("seed %d: the shard holds %d bytes, and %d with its volumes", seed, l.keys.Header.Bytes, l.bytes())
			}
		}
		if named.catchUp(t, l); named.gaps > 0 || named.seen != l.appended {
			t.Fatalf("seed %d: the named reader has %d batches of %d, and %d gaps", seed, named.seen, l.appended, named.gaps)
		}
		gaps, mostVolumes = gaps+other.gaps, max(mostVolumes, len(l.volumes))
	}
	if refusals == 0 || gaps == 0 || mostVolumes < 5 || mostVolumes > 40 {
		t.Errorf("there were %d refusals and %d gaps, and up to %d volumes", refusals, gaps, mostVolumes)
	}
}

func (l *testLog) fill(t *testing.T, batches int) {
	t.Helper()
	for range batches {
		if err := l.add(92); err != nil {
			t.Fatal(err)
		}
		l.tend()
		l.tend()
	}
}

func TestALogKeepsItsShareUntilThatIsTooOld(t *testing.T) {
	l, early, late := newTestLog(1, testPolicy()), new(testReader), new(testReader)
	l.fill(t, 500)
	early.catchUp(t, l)
	*late = *early
	l.fill(t, testShare/100)
	l.now = l.now.Add(59 * time.Minute)
	l.tend()
	if early.catchUp(t, l); early.gaps != 1 {
		t.Errorf("a reader that was just in time has had %d gaps, with its first", early.gaps)
	}
	l.now = l.now.Add(2 * time.Minute)
	for range 10 {
		l.tend()
	}
	if late.catchUp(t, l); late.gaps != 2 || l.bytes() > 200 {
		t.Errorf("after their time the changes take %d bytes, and a late reader has had %d gaps", l.bytes(), late.gaps)
	}
}

func TestAShardFromBeforeVersion8KeepsItsChangesAndCursors(t *testing.T) {
	l, r := newTestLog(1, Policy{Bytes: testOwn * service.FeedShards, OwnBytes: testOwn}), &testReader{name: "named"}
	for range 100 {
		_ = l.add(92)
		if l.appended == 85 {
			r.catchUp(t, l)
		}
	}
	stored, _ := (&state.Values{Keys: l.keys}).Get(extentKey)
	var old struct{ began, end, trimmed uint64 }
	c := wire.Reading(stored)
	wire.Uint(&c, &old.began)
	wire.Uint(&c, &old.end)
	if wire.Uint(&c, &old.trimmed); !c.ReadAll() || old.end-old.began != 100*100 {
		t.Fatalf("the last release couldn't read %x", stored)
	}
	l.Policy = testPolicy("named")
	l.tend()
	l.tend()
	l.fill(t, 70)
	l.now = l.now.Add(time.Hour * 24)
	l.tend()
	if r.catchUp(t, l); r.gaps != 1 || r.seen != 170 {
		t.Errorf("the reader has %d batches, and %d gaps with its first", r.seen, r.gaps)
	}
}

func FuzzShardAndVolume(f *testing.F) {
	f.Add(ackMethod, placeOf(1<<62, "named"))
	f.Add(readMethod, wire.Encode(&wish{stretch{From: 1}, "other", 1 << 31}))
	f.Add(readMethod, wire.Encode(&wish{stretch: stretch{1, 1 << 63}}))
	f.Add(tendMethod, wire.Encode(&report{Failed: true, Emptied: chain{{Number: 1}}}))
	f.Add(storeMethod, wire.Encode(&chunks{{1 << 63, []byte{packedMark, 1}}}))
	f.Fuzz(func(t *testing.T, method string, argument []byte) {
		l := newTestLog(1, testPolicy("named"))
		l.fill(t, 30)
		for _, to := range []state.Group{testShardName, new(volume).group(testShardName)} {
			if a := l.call(to, method, argument); a.Err == nil && method == readMethod && wire.Decode(a.Result, new(excerpt)) != nil {
				t.Errorf("%s gives %x", to, a.Result)
			}
		}
		l.tend()
	})
}
