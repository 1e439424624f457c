package state

import (
	"math/rand/v2"
	"testing"
)

type countedScans struct {
	Keys
	scans int
}

func (c *countedScans) Scan(from, to string, visit func(key, value []byte) bool) {
	c.scans++
	c.Keys.Scan(from, to, visit)
}

func TestAPlayersGroupSeldomLooksForRecordsToForget(t *testing.T) {
	const every, writes = 20_000, 1000
	r, group := rand.New(rand.NewPCG(5, 5)), newReplica()
	keys := &countedScans{Keys: group.draft().base}
	for age := int64(0); age < writes*every; age += every {
		d := NewDraft(group.header, keys)
		d.Header.Requests.Age = age
		d.Forget(year2030 + age)
		d.Record(NewRequestID(year2030+age, r), Record{})
		if group.commit(d); d.Header.Requests.Count > 2*keepUsually/every {
			t.Fatalf("after %d ms the group holds %d records", age, d.Header.Requests.Count)
		}
	}
	if keys.scans > writes/10 {
		t.Errorf("%d writes took %d scans", writes, keys.scans)
	}
}

func TestAGroupKeepsLittleMoreThanTenMinutesOfRecordsAndForgetsThemInBatches(t *testing.T) {
	const least, usual = 68_000, 10 * 60_000 // as the docs say
	for _, every := range []int64{1, 10, 200, 1000, 3000, 20_000, 200_000} {
		r, d := rand.New(rand.NewPCG(6, 6)), NewDraft(Header{}, stored{})
		requests, owed := &d.Header.Requests, int32(max(least/every, min(usual/every, manyRecords)))
		var surge int32
		if owed == manyRecords {
			surge = owed + int32(lookSoon/every)
		}
		for range owed + 12_000 {
			requests.Age += every
			before, due, steady := requests.Count, requests.ForgetAt, requests.MintedHorizon > 0
			d.Forget(year2030 + requests.Age)
			if forgotten := before - requests.Count; requests.ForgetAt > due && steady && forgotten < 24 {
				t.Fatalf("with a write each %d ms, a look found %d records", every, forgotten)
			}
			if requests.Count > max(owed+min(owed, steadyBatch), busyRecords, surge)+2 || requests.Count < min(before, owed) {
				t.Fatalf("with a write each %d ms, %d records are kept", every, requests.Count)
			}
			d.Record(NewRequestID(year2030+requests.Age, r), Record{})
		}
	}
}

// A site that is out leaves one.
func TestABacklogIsForgottenAtAPace(t *testing.T) {
	const every = 40
	r, d := rand.New(rand.NewPCG(7, 7)), NewDraft(Header{}, stored{})
	requests := &d.Header.Requests
	for ; requests.Age < 2*keepUsually; requests.Age += every {
		d.Record(NewRequestID(year2030+requests.Age, r), Record{})
	}
	for range 40 {
		before := requests.Count
		for range 1000 / every {
			requests.Age += every
			d.Forget(year2030 + requests.Age)
			d.Record(NewRequestID(year2030+requests.Age, r), Record{})
		}
		if before-requests.Count > 3*forgetBatch {
			t.Fatalf("the records fell from %d to %d in a second", before, requests.Count)
		}
	}
	if requests.Count > keepUsually/every+forgetBatch {
		t.Errorf("%d records are left after 40 s", requests.Count)
	}
}
