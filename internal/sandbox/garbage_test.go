package sandbox

import (
	"strconv"
	"testing"
)

func TestAGoGuestsFirstAllocationsAreCheapAndAreTraced(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	both := r.loadBoth("testdata/garbage")
	few := studioCall{target: "garbage.few"}
	_, dear := few.run(r, both.stock)
	if _, cheap := few.run(r, both.deployed); 4*cheap > dear {
		t.Errorf("a hundred allocations take %d fuel, and %d with Go's own allocator", cheap, dear)
	}
	for seed := range 4 {
		r.want(r.invocation(both.deployed, "garbage.graph", strconv.Itoa(seed)), "true")
	}
	for _, method := range []string{"queue", "juggle", "holders", "crowd"} {
		r.want(r.invocation(both.deployed, "garbage."+method, ``), "true")
	}
}
