package api

import (
	"testing"
	"time"
)

func TestConnectionsAreLookedAtTogetherAndEndAtTheirOwnDeadlines(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ now, deadline, want time.Duration }{
		{500 * ms, 120_100 * ms, 120_000 * ms},
		{900 * ms, 120_999 * ms, 120_000 * ms},
		{120_000 * ms, 120_100 * ms, 120_100 * ms},
	} {
		if got := nextLook(c.now, c.deadline); got != c.want {
			t.Errorf("at %v, a deadline of %v is next looked at at %v", c.now, c.deadline, got)
		}
	}
}
