package bench

import (
	"fmt"
	"testing"

	"tagalong/internal/call"
)

func answering(count int) caller {
	return func(*call.Request) ([]byte, error) { return fmt.Appendf(nil, `{"count":%d}`, count), nil }
}

func TestImpossibleAnswersAreCaught(t *testing.T) {
	for name, test := range map[string]struct {
		level call.Level
		write bool
		count int
		wrong bool
	}{
		"a fresh read":           {call.Strict, false, 1, false},
		"a stale read":           {call.Strict, false, 0, true},
		"a stale bounded read":   {call.Bounded, false, 0, false},
		"a write that was lost":  {call.Bounded, true, 1, true},
		"a write applied twice":  {call.Causal, true, 3, true},
		"a read from the future": {call.Causal, false, 2, true},
	} {
		c := newCounters("g", shape{test.level, 1, 1, 0})
		if c.call(answering(1), 0, true) != nil || c.call(answering(test.count), 0, test.write) != nil {
			t.Fatalf("%s failed", name)
		}
		if wrong := c.wrong.Load() != nil; wrong != test.wrong {
			t.Errorf("%s: caught is %v", name, wrong)
		}
	}
}

func TestReadingBackFindsALostWrite(t *testing.T) {
	c := newCounters("g", shape{call.Strict, 1, 1, 0})
	if err := c.call(answering(1), 0, true); err != nil {
		t.Fatal(err)
	}
	if c.readBack(answering(1), 0) != nil || c.readBack(answering(0), 0) == nil {
		t.Error("only the count of 1 should pass")
	}
}
