package state

import "testing"

func TestRerunsStandInOnlyForTheirOwnWrites(t *testing.T) {
	const old, here, away = 1, 2, 3
	d := NewDraft(Header{Born: 7}, stored{})
	for _, id := range []uint64{old, here, away} {
		d.SetStream(&Stream{ID: id, Position: 2})
	}
	rerun := func(at, stream, in uint64) Rerun {
		return Rerun{Stream: old, From: at, To: at, In: StreamPosition{Stream: stream, At: in}}
	}
	for _, c := range []struct {
		name   string
		reruns []Rerun
		want   bool
	}{
		{"none", nil, false},
		{"all, in any order", []Rerun{rerun(5, here, 4), rerun(3, 0, 0), rerun(4, here, 3)}, true},
		{"another's write comes first", []Rerun{rerun(4, 0, 0), rerun(5, 0, 0)}, false},
		{"another's write comes between", []Rerun{rerun(3, 0, 0), rerun(5, 0, 0)}, false},
		{"another's write comes last", []Rerun{rerun(3, 0, 0), rerun(4, 0, 0)}, false},
		{"one is not shown yet", []Rerun{rerun(3, here, 3), rerun(4, here, 4), rerun(5, here, 5)}, false},
		{"two sites stand in for each other", []Rerun{{Stream: old, From: 3, To: 5, In: StreamPosition{Stream: away, At: 5}}, {Stream: away, From: 3, To: 5, In: StreamPosition{Stream: old, At: 5}}}, false},
	} {
		past := Past{Born: 7, Pending: []StreamPosition{{Stream: old, At: 5}}}
		for _, r := range c.reruns {
			past.Join(Past{Reruns: []Rerun{r}})
		}
		if got, _ := d.Header.Judge(&past, "kv/a", d, StreamPosition{Stream: here, At: 4}); (got == Met) != c.want {
			t.Errorf("%s: the past is held: %v, want %v", c.name, got == Met, c.want)
		}
	}
}
