package quota

import "testing"

func TestALaneSeesTheOthersPartsOnlyOutsideAFork(t *testing.T) {
	var sums Sums
	var a, b, other Sum
	sums.Share("bytes", &a)
	sums.Share("bytes", &b)
	sums.Share("calls", &other)
	want := func(when string, totals [3]int) {
		if got := [3]int{a.Total(), b.Total(), other.Total()}; got != totals {
			t.Errorf("%s the totals are %v, and not %v", when, got, totals)
		}
	}
	a.Add(1)
	want("before the fork", [3]int{1, 1, 0})
	sums.Fork()
	a.Add(10)
	b.Add(100)
	want("within it", [3]int{11, 101, 0})
	sums.Join()
	want("after it", [3]int{111, 111, 0})
	if a.Own() != 11 {
		t.Errorf("a lane that added 11 has %d", a.Own())
	}
}
