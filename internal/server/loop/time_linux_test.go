package loop

import (
	"testing"
	"time"
)

func TestNowCountsASuspensionAndNotAStepOfTheDate(t *testing.T) {
	// How an anchor looks afterwards: Go's clock has missed an hour that the date, and maybe the boot clock, have not.
	for name, missed := range map[string]time.Duration{"suspension": time.Hour, "step": 0} {
		a := *anchored.Load()
		a.date -= int64(time.Hour)
		a.sinceBoot -= missed
		anchored.Store(&a)
		if before, now, after := sinceBoot(), Now(), sinceBoot(); now < before-time.Second || now > after+time.Second {
			t.Errorf("after a %s it is %v, and the boot clock says %v", name, now, after)
		}
	}
}
