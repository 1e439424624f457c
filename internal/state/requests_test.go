package state

import (
	"math/rand/v2"
	"testing"
)

func TestAHotGroupForgetsSteadily(t *testing.T) {
	const writesPerMs, began = 2, 1 << 40
	d, random := NewDraft(Header{}, noKeys{}), rand.New(rand.NewPCG(1, 2))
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
		if requests.Count > writesPerMs*(keepAtLeast+2*forgetAgain) || requests.Count < writesPerMs*min(requests.Age, keepAtLeast) {
			t.Fatalf("%d records are kept after %d ms", requests.Count, requests.Age)
		}
	}
}
