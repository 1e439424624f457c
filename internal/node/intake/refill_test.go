package intake

import (
	"testing"
	"time"
)

func TestCallersWhoReturnOverHalfASecondProveNoNewOverload(t *testing.T) {
	now := time.Minute
	tr := trend{provenUntil: now}
	for i := 1; i <= 9; i++ {
		now += interval
		if tr.note(now, 100*i, true); tr.overloaded(now) != (i == 9) {
			t.Fatalf("after %d intervals of growth, overloaded is %v", i, tr.overloaded(now))
		}
	}
}
