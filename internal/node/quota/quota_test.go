package quota

import "testing"

func TestADetachedLaneSeesTheOthersPartsAsTheyWere(t *testing.T) {
	totals := Totals{}
	first, second := Sums{Totals: totals}, Sums{Totals: totals}
	var a, b, other Sum
	first.Share("bytes", &a)
	second.Share("bytes", &b)
	first.Share("calls", &other)
	want := func(when string, totals [3]int) {
		if got := [3]int{a.Total(), b.Total(), other.Total()}; got != totals {
			t.Errorf("%s the totals are %v, and not %v", when, got, totals)
		}
	}
	a.Add(1)
	want("at first", [3]int{1, 1, 0})
	first.Detach()
	a.Add(10)
	b.Add(100)
	want("while one is detached", [3]int{11, 101, 0})
	first.Attach()
	want("in the end", [3]int{111, 111, 0})
	if a.Own() != 11 {
		t.Errorf("a lane that added 11 has %d", a.Own())
	}
}
