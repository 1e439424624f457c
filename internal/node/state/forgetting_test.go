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
