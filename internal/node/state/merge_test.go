package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

func TestAnAddThatComesAfterTheEndThatItSaw(t *testing.T) {
	type effects = []function.Effect
	for name, c := range map[string]struct {
		before, late, meanwhile effects
		want                    string
	}{
		"gave the counter its end":            {effects{addTo(5, 0)}, effects{addFor(1, 3000)}, nil, "absent"},
		"gave it its end, beside an add":      {effects{addTo(5, 0)}, effects{addFor(1, 3000)}, effects{addTo(20, 0)}, "20"},
		"gave its own put an end":             {nil, effects{putValue("5", 0), addFor(1, 3000)}, nil, "absent"},
		"gave it its end, beside text":        {effects{addTo(5, 0)}, effects{addFor(1, 3000)}, effects{putValue("lanterns", 0)}, "lanterns"},
		"began a counter, beside a put":       {nil, effects{addFor(1, 3000)}, effects{putValue("40", 0)}, "40"},
		"gave an end to one that had had one": {effects{putValue("5", 2000), putValue("5", 0)}, effects{addFor(1, 3000)}, nil, "absent"},
		"follows such an add":                 {effects{putValue("5", 2000), putValue("5", 0)}, effects{addFor(1, 3000), addTo(2, 3000)}, effects{addTo(20, 0)}, "20"},
		"meets a renewed counter":             {effects{addFor(10, 3000)}, effects{addTo(5, 3000)}, effects{putValue("10", 9000)}, "15 until 9000"},
		"meets one renewed twice":             {effects{addFor(10, 3000)}, effects{addTo(5, 3000)}, effects{putValue("10", 4000), addTo(1, 4000), putValue("11", 9000)}, "16 until 9000"},
		"meets one that was made to last":     {effects{addFor(10, 3000)}, effects{addFor(5, 3000)}, effects{putValue("10", 0)}, "15"},
		"meets one renewed after a delete":    {effects{addFor(10, 3000)}, effects{addTo(5, 3000)}, effects{deletion, addFor(1, 8000), putValue("1", 9000)}, "1 until 9000"},
	} {
		g := newCausalGroup(2)
		a, b := g.sites[0], g.sites[1]
		g.run(a, g.newID(), c.before...)
		g.converge(a)
		g.run(a, g.newID(), c.late...)
		g.run(b, g.newID(), c.meanwhile...)
		g.converge(b)
		g.now = 5000
		g.change(func(d *Draft) { d.Expire(g.now) })
		if g.converge(a); g.shows() != c.want {
			t.Errorf("an add that %s leaves %s, and not %s", name, g.shows(), c.want)
		}
	}
}

func TestAStrictCounterEndsThoughItsCallOutlastsTheEnd(t *testing.T) {
	g := newReplica()
	g.apply(0, addTo(5, 0))
	slow := []function.Effect{addFor(1, 3000)}
	Values{g.keys, 1000}.Witness(slow, 0)
	g.apply(5000, slow...)
	if e, there := (Values{g.keys, 5000}).Entry("k"); there {
		t.Errorf("the counter is %+v", e)
	}
}

func TestADeleteTakesAnAddWhoseRunsDiffer(t *testing.T) {
	g := newCausalGroup(2)
	a, b, id := g.sites[0], g.sites[1], g.newID()
	other := func(key string, n int64) function.Effect { return function.Effect{Op: function.Add, Key: key, N: n} }
	g.run(a, id, addTo(5, 0), other("dice", 3), other("log/1", 1))
	g.run(b, id, addTo(5, 0), other("dice", 6), other("log/2", 1))
	g.run(b, g.newID(), deletion, function.Effect{Op: function.Delete, Key: "dice"})
	g.converge(a, b)
	if _, dice := (Values{g.keys, g.now}).Entry("dice"); g.shows() != "absent" || dice {
		t.Errorf("the count is %s, and the other is there: %v", g.shows(), dice)
	}
}

// The model is that of TestADeleteTakesExactlyTheAddsThatItHadSeen, with hundreds of adds that each run at several sites.
func TestADeleteTakesExactlyTheRepeatsThatItHadSeen(t *testing.T) {
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 2))
		g := newCausalGroup(4)
		amounts, saw, taken := map[RequestID]int64{}, map[RequestID][]RequestID{}, map[RequestID]bool{}
		known := func(d *Draft) (ids []RequestID) {
			for id := range amounts {
				if _, ok := d.Recorded(id); ok {
					ids = append(ids, id)
				}
			}
			return ids
		}
		for range 3 {
			for range 150 {
				id := g.newID()
				amounts[id] = r.Int64N(1000) - 300
				for _, i := range r.Perm(4)[:1+r.IntN(3)] {
					g.run(g.sites[i], id, addTo(amounts[id], 0))
				}
			}
			for range 600 {
				switch s, choice := g.sites[r.IntN(4)], r.IntN(200); {
				case choice == 0:
					id := g.newID()
					saw[id] = known(s.view())
					g.run(s, id, deletion)
				case choice < 4:
					g.renew(s)
				case s.pushed < len(s.pending):
					for _, id := range saw[s.pending[s.pushed].ID] {
						taken[id] = true
					}
					g.push(s)
				}
			}
			var want int64
			for _, id := range slices.DeleteFunc(known(g.draft()), func(id RequestID) bool { return taken[id] }) {
				want += amounts[id]
			}
			e, _ := Values{Keys: g.keys}.Entry("k")
			if got, _ := e.Count(); got != want {
				t.Fatalf("seed %d: the count is %d, and should be %d", seed, got, want)
			}
		}
	}
}

func TestTwoCallsUnderOneIDBothCountOnce(t *testing.T) {
	for _, id := range []RequestID{ParseRequestID("order 1"), ParseRequestID("01b8dac5-b400-7000-8000-000000000001")} {
		g := newCausalGroup(0)
		calls := []Record{{Digest: 1}, {Digest: 2}, {Digest: 1, Player: "ann"}}
		for _, record := range slices.Concat(calls, calls) {
			g.change(func(d *Draft) {
				d.Merge(&Write{ID: id, Record: record, Effects: []function.Effect{addTo(1, 0)}}, g.now)
			})
		}
		if g.shows() != "3" {
			t.Errorf("three calls count as %s", g.shows())
		}
		for _, c := range calls {
			if record, err := g.header.Requests.Admit(g.keys, id, c.Digest, c.Player); record == nil {
				t.Errorf("a repeat of %+v gets %v", c, err)
			}
		}
		if _, err := g.header.Requests.Admit(g.keys, id, 3, ""); err == nil || err.Code != call.Conflict {
			t.Errorf("a fourth call gets %v", err)
		}
	}
}

// This record is as the second release stored it, for an add of 5 to "k" that stream 1 brought.
func TestARepeatOfAnAddThatTheSecondReleaseCounted(t *testing.T) {
	g := newCausalGroup(2)
	a, b, id := g.sites[0], g.sites[1], g.newID()
	g.run(a, id, addTo(5, 0))
	g.run(b, id, addTo(5, 0))
	g.run(b, g.newID(), deletion)
	g.push(a)
	g.change(func(d *Draft) {
		d.set(string(id), []byte("\x01\x01\x01\xb6\x90\v5\xdcXQ\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"))
	})
	if g.converge(b); g.shows() != "absent" {
		t.Errorf("the count is %s", g.shows())
	}
}

func FuzzARecordIsReadAsItWasWritten(f *testing.F) {
	g := newCausalGroup(1)
	id := g.newID()
	g.run(g.sites[0], id, addTo(5, 0))
	g.converge(g.sites...)
	f.Add(g.keys[string(id)])
	f.Fuzz(func(t *testing.T, stored []byte) {
		if record, ok := decodeRecord(stored); ok {
			if err := wire.Decode(encodeRecord(record), new(Record)); err != nil {
				t.Fatalf("%q is written again as what can't be read: %v", stored, err)
			}
		}
	})
}
