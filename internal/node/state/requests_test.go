package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
)

// write admits a request and records it, and reports whether it ran.
func (r *replica) write(id RequestID, age, now int64) (ran bool, _ *call.Error) {
	d := r.draft()
	d.Header.Requests.Age = age
	if record, err := d.Header.Requests.Admit(d, id, 1, ""); record != nil || err != nil {
		return false, err
	}
	d.Forget(now)
	d.Record(id, Record{Digest: 1})
	r.commit(d)
	return true, nil
}

const year2030 = 1_893_456_000_000

func TestNoRequestRunsTwiceWhateverTheClocksDo(t *testing.T) {
	refusals := 0
	for seed := range uint64(20) {
		r, group := rand.New(rand.NewPCG(seed, 2)), newReplica()
		var ids []RequestID
		var age, skew int64
		ranAt := map[RequestID]int64{}
		for range 1000 {
			if age += r.Int64N(20_000); r.IntN(100) == 0 {
				skew = r.Int64N(7_200_000) - 3_600_000
			}
			id := NewRequestID(year2030+age-r.Int64N(1<<r.IntN(21)), r)
			if len(ids) > 0 && r.IntN(2) == 0 {
				id = ids[len(ids)-1-r.IntN(min(len(ids), 1<<r.IntN(10)))]
			}
			ids = append(ids, id)
			first, repeat := ranAt[id]
			ran, err := group.write(id, age, year2030+age+skew)
			switch {
			case ran && repeat:
				t.Fatalf("seed %d: a request ran again after %d ms", seed, age-first)
			case ran:
				ranAt[id] = age
			case err != nil && (err.Code != call.RequestExpired || repeat && age-first < keepAtLeast):
				t.Fatalf("seed %d: %v, %d ms after the first run", seed, err, age-first)
			case err != nil:
				refusals++
			}
			if count := group.header.Requests.Count; count != int32(len(group.keys)) {
				t.Fatalf("seed %d: the header counts %d records of %d", seed, count, len(group.keys))
			}
		}
	}
	if refusals == 0 {
		t.Error("nothing was forgotten, so nothing was tested")
	}
}

func TestBackdatedIDsDoNotKeepOthersFromBeingForgotten(t *testing.T) {
	r, group := rand.New(rand.NewPCG(3, 3)), newReplica()
	const every = 5000
	for age := int64(0); age < 10*keepUsually; age += every {
		for _, at := range []int64{year2030 + age, *group.header.Requests.horizonOf(NewRequestID(0, r)) + 1} {
			if _, err := group.write(NewRequestID(at, r), age, year2030+age); err != nil && at == year2030+age {
				t.Fatal(err)
			}
		}
	}
	if count := group.header.Requests.Count; count > 2*keepUsually/every {
		t.Errorf("the group holds %d records", count)
	}
}

func TestRecordsThatMustOutliveTheirTime(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for name, c := range map[string]struct {
		id     RequestID
		stream *Stream
	}{
		"one whose ID has no time":           {id: ParseRequestID("order 1")},
		"one that a causal site hasn't seen": {NewRequestID(year2030, r), &Stream{ID: 1}},
	} {
		group := newReplica()
		if d := group.draft(); c.stream != nil {
			d.Header.Level = call.Causal
			d.SetStream(c.stream)
			group.commit(d)
		}
		for age := int64(0); age < 10*keepUsually; age += keepUsually {
			_, _ = group.write(NewRequestID(year2030+age, r), age, year2030+age)
			if ran, err := group.write(c.id, age, year2030+age); ran != (age == 0) || err != nil {
				t.Errorf("%s: at age %d, ran is %v, with %v", name, age, ran, err)
			}
		}
	}
}

func TestAnIDServesOneCallOfOneCaller(t *testing.T) {
	d, id := newReplica().draft(), ParseRequestID("order 1")
	d.Record(id, Record{Digest: Digest("add", []byte("1")), Player: "alice"})
	for _, c := range [][3]string{{"add", "2", "alice"}, {"put", "1", "alice"}, {"add", "1", "bob"}} {
		if record, err := d.Header.Requests.Admit(d, id, Digest(c[0], []byte(c[1])), c[2]); record != nil || err == nil || err.Code != call.Conflict {
			t.Errorf("%v gets %v, %v", c, record, err)
		}
	}
}

func TestAHotGroupForgetsSteadily(t *testing.T) {
	const writesPerMs, began = 2, 1 << 40
	d, random := NewDraft(Header{}, stored{}), rand.New(rand.NewPCG(1, 2))
	requests := &d.Header.Requests
	for ; requests.Age < keepAtLeast+20_000; requests.Age++ {
		before := requests.Count
		for range writesPerMs {
			d.Forget(began + requests.Age)
			d.Record(NewRequestID(began+requests.Age, random), Record{})
		}
		if forgotten := before + writesPerMs - requests.Count; forgotten > forgetBatch {
			t.Fatalf("%d records were forgotten in one millisecond", forgotten)
		}
		if requests.Count > writesPerMs*(keepAtLeast+100) || int64(requests.Count) < writesPerMs*min(requests.Age, keepAtLeast) {
			t.Fatalf("%d records are kept after %d ms", requests.Count, requests.Age)
		}
	}
}

func TestARecordIsCheckedWithoutAllocating(t *testing.T) {
	id, value := string(NewRequestID(1, rand.New(rand.NewPCG(1, 1)))), encodeRecord(Record{Version: 7, Result: []byte("result")})
	if allocations := testing.AllocsPerRun(100, func() {
		if !wellFormed(id, value) || wellFormed(id, value[:len(value)-1]) {
			t.Fatal("the check is wrong")
		}
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
