package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

func addTo(n, end int64) function.Effect {
	return function.Effect{Op: function.Add, Key: "k", N: n, At: end}
}

func addFor(n, end int64) function.Effect {
	return function.Effect{Op: function.AddFor, Key: "k", N: n, At: end}
}

func putValue(value string, end int64) function.Effect {
	return function.Effect{Op: function.Put, Key: "k", Kind: entry.OfValue([]byte(value), end).Kind, Value: []byte(value), At: end}
}

var deletion = function.Effect{Op: function.Delete, Key: "k"}

func stamped(e function.Effect) function.Effect {
	e.Stamp = stampAt(4000)
	return e
}

func shownAt(keys Keys, now int64) string {
	e, there := Values{Keys: keys, Now: now}.Entry("k")
	if !there {
		return "absent"
	}
	if n, err := e.Count(); err == nil {
		return fmt.Sprint(n)
	}
	return string(e.Bytes)
}

// withStream gives a causal group in which an earlier release has opened one.
func withStream(cluster version.Cluster) (*Draft, *Stream) {
	d, s := NewDraft(Header{Level: call.Causal}, stored{}), &Stream{ID: 1, Holders: []VoterID{{Node: 1}}}
	d.Cluster = cluster
	d.SetStream(s)
	return d, s
}

func TestALeftoverWriteIsMergedOnlyIfItFits(t *testing.T) {
	type effects = []function.Effect
	const kept, now = "kept", 5000
	for name, c := range map[string]struct {
		owners, sites effects
		want          string
	}{
		"adds to a counter":                  {effects{addTo(5, 0)}, effects{addTo(2, 0)}, "7"},
		"begins a counter":                   {nil, effects{addFor(2, 9000), addTo(1, 9000)}, "3"},
		"adds to a counter that has ended":   {nil, effects{addTo(2, 3000)}, "absent"},
		"replaces text":                      {effects{putValue("a", 0)}, effects{putValue("b", 0)}, "b"},
		"replaces a stamped value":           {effects{stamped(putValue("a", 0))}, effects{putValue("b", 0)}, kept},
		"follows a stamped delete":           {effects{stamped(deletion)}, effects{putValue("b", 0)}, kept},
		"deletes text":                       {effects{putValue("a", 0)}, effects{deletion}, "absent"},
		"deletes a counter":                  {effects{addTo(5, 0)}, effects{deletion}, kept},
		"replaces a counter":                 {effects{addTo(5, 0)}, effects{putValue("b", 0)}, kept},
		"prolongs a counter that has gone":   {nil, effects{putValue("10", 9000)}, kept},
		"adds to a counter that was renewed": {effects{addFor(5, 9000)}, effects{addTo(2, 3000)}, kept},
		"gives a counter an end":             {effects{addTo(5, 0)}, effects{addFor(2, 3000)}, kept},
		"adds to text":                       {effects{putValue("a", 0)}, effects{addTo(2, 0)}, kept},
		"overflows":                          {effects{addTo(math.MaxInt64-1, 0)}, effects{addTo(1, 0), addTo(1, 0)}, kept},
	} {
		for _, cluster := range []version.Cluster{version.Third, version.Fourth} {
			d, s := withStream(cluster)
			d.Apply(c.owners, 1000)
			w, got := &Write{Position: 1, ID: ParseRequestID("a"), Effects: c.sites, Run: Run{Method: "m", Local: true, Now: 2000}}, kept
			if d.Obstacle(s, w, now) == "" {
				d.MergeNext(s, w, now)
				got = shownAt(d, now)
			}
			if got != c.want {
				t.Errorf("at version %d, a write that %s: %s, and not %s", cluster, name, got, c.want)
			}
		}
	}
}

func TestALeftoverWriteIsHeldAgainstTheGroupsRecords(t *testing.T) {
	d, s := withStream(version.Fourth)
	write := func(id string, digest uint64, blind bool) *Write {
		return &Write{Position: s.Position + 1, ID: ParseRequestID(id), Record: Record{Digest: digest}, Effects: []function.Effect{addTo(1, 0)}, Run: Run{Method: "m", Local: true, Blind: blind}}
	}
	d.Merge(write("ran", 1, true), 0)
	d.Fence(ParseRequestID("given up"), "", &Order{Nonce: 1, GivenUp: true}, call.Errorf(call.Timeout, "given up"))
	if d.Obstacle(s, write("ran", 2, true), 0) == "" || d.Obstacle(s, write("given up", 1, true), 0) == "" {
		t.Error("a write is merged under another call's ID, or past its fence")
	}
	if d.MergeNext(s, write("ran", 1, true), 0); shownAt(d, 0) != "1" || d.Obstacle(s, write("reads", 1, false), 0) != "" {
		t.Errorf("a blind repeat leaves %s, or stops the next write", shownAt(d, 0))
	}
	if d.MergeNext(s, write("ran", 1, false), 0); d.Obstacle(s, write("reads", 1, false), 0) == "" || d.Obstacle(s, write("blind", 1, true), 0) != "" {
		t.Error("after a repeat that had read, just the writes that read must be kept")
	}
}

func TestAnAbsentSitePinsOnlySoManyRecords(t *testing.T) {
	d, _ := withStream(version.Fourth)
	r := rand.New(rand.NewPCG(1, 2))
	late := &Write{ID: NewRequestID(year2030, r), Position: 1}
	obstacleAt := func(age int64) string {
		for requests := &d.Header.Requests; requests.Age < age; requests.Age++ {
			d.Header.Version++
			d.Forget(year2030 + requests.Age)
			d.Record(NewRequestID(year2030+requests.Age, r), Record{})
		}
		s, _ := StreamByID(d, 1)
		return d.Obstacle(&s, late, 0)
	}
	if obstacle := obstacleAt(maxPinned); obstacle != "" {
		t.Errorf("too soon: %s", obstacle)
	}
	if obstacleAt(maxPinned+20_000) == "" {
		t.Error("a write that may be a forgotten repeat is merged")
	}
}

// An owner of the fifth release takes a count with no tally to have been seen by every site.
func TestAddsAreTalliedUntilTheUpgradeIsFinished(t *testing.T) {
	d, s := withStream(version.Third)
	d.Apply([]function.Effect{addFor(5, 3000)}, 0)
	d.Header.Version++
	d.MergeNext(s, &Write{Position: 1, ID: ParseRequestID("a"), Effects: []function.Effect{addTo(2, 3000)}}, 0)
	want := &tally{shares: []share{{stream: 1, cut: 1, last: 2, total: wide{n: 2}}, {last: 1, total: wide{n: 5}}}}
	if got := d.open(valueKeys + "k").tally; string(got) != string(wire.Encode(want)) {
		t.Errorf("the tally is %+v", decodeTally(got))
	}
	finished := d.Fork(stored{})
	finished.Cluster = version.Fourth
	if finished.Apply([]function.Effect{addTo(1, 3000)}, 0); len(finished.open(valueKeys+"k").tally) > 0 || shownAt(finished, 0) != "8" {
		t.Errorf("afterwards the counter is %+v", finished.open(valueKeys+"k"))
	}
	if d.Expire(3000); len(Streams(d)) > 0 {
		t.Error("that owner could merge a put that prolongs the counter, without its adds")
	}
}

func TestACountPast64BitsReadsWholeAndSurvivesAnArchive(t *testing.T) {
	const want = "18446744073709551614"
	d, _ := withStream(version.Fourth)
	d.save(d.open(valueKeys+"k"), item{Entry: entry.OfCount(math.MaxInt64, 0), tally: wire.Encode(&tally{excess: wide{n: math.MaxInt64}})})
	archive, into := NewArchive(&d.Header), newReplica().draft()
	if err := into.Import(archive.Part(d, ""), 1, 0, 0); err != nil || shownAt(d, 0) != want || shownAt(into, 0) != want {
		t.Errorf("the group shows %s, and its import %s: %v", shownAt(d, 0), shownAt(into, 0), err)
	}
}

func TestRetainedValuesGoOnceTheUpgradeIsFinished(t *testing.T) {
	for cluster, wantLeft := range map[version.Cluster]bool{version.Third: true, version.Fourth: false} {
		d, _ := withStream(cluster)
		d.set(streamKeys+"yak", []byte("old"))
		d.dropRetained()
		if _, left := d.Get(streamKeys + "yak"); left != wantLeft || len(Streams(d)) != 1 {
			t.Errorf("at version %d it is left: %v", cluster, left)
		}
	}
}

func TestACounterEndsThoughItsCallOutlastsTheEnd(t *testing.T) {
	g := newReplica()
	g.apply(0, addTo(5, 0))
	if g.apply(5000, addFor(1, 3000)); shownAt(g.keys, 5000) != "absent" {
		t.Errorf("the counter is %s", shownAt(g.keys, 5000))
	}
}
