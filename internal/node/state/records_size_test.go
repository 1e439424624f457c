package state

import (
	"math/rand/v2"
	"testing"
)

func TestASnapshotsSizeCountsTheResultsThatItsRecordsKeep(t *testing.T) {
	const records, resultBytes = 20, 150_000
	group, random := newReplica(), rand.New(rand.NewPCG(1, 1))
	for range records {
		d := group.draft()
		d.Record(NewRequestID(1000, random), Record{Result: make([]byte, resultBytes)})
		group.commit(d)
	}
	if got := group.header.SnapshotBytes(); got < records*resultBytes*99/100 || got > records*resultBytes*101/100 {
		t.Errorf("%d results of %d bytes count as %d", records, resultBytes, got)
	}
	d := group.draft()
	d.Header.Requests.Age += 2 * keepUsually
	if d.Forget(3 * keepUsually); d.Header.SnapshotBytes() != 0 {
		t.Errorf("once they are forgotten, %d bytes are left", d.Header.SnapshotBytes())
	}
}
