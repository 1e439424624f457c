package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStalledNodeStopsAndGoesOnAndLosesNothing(t *testing.T) {
	c := up(t)
	const group = "kv/stalled"
	c.MustCall("e1", group, "add", addOne)
	c.Move(group, "e1")
	if r := c.Run("fault", "stall", "e1", "--share", "0.9"); !strings.Contains(r.Stderr, "0 to 0.5") {
		t.Errorf("a share that is too large: %v", r)
	}
	c.Must("fault", "stall", "e1", "e2", "--share", "0.4")
	for deadline := time.Now().Add(10 * time.Second); processState(c.Node("e1").PID) != 'T'; {
		if time.Now().After(deadline) {
			t.Fatal("e1 never stops")
		}
	}
	for n := 2; n <= 50; n++ {
		wantJSON(t, c.MustCall("e1", group, "add", addOne), fmt.Sprintf(`{"count":%d}`, n))
	}

	c.Fault("pause", "e2")
	c.Must("fault", "stall", "e1", "--share", "0")
	for range 100 {
		if time.Sleep(time.Millisecond); processState(c.Node("e1").PID) == 'T' || processState(c.Node("e2").PID) != 'T' {
			t.Fatal("stalls go on after their end, or wake a paused node")
		}
	}
	c.Fault("resume", "e2")
}
