package loop

import (
	"testing"
	"time"
)

func TestALoopOversleepsOnlyWhileItIsNeitherAtWorkNorBusy(t *testing.T) {
	const wait = 20 * time.Millisecond
	l := started(t, never)
	var overslept, sinceWork time.Duration
	for share, counts := range map[float64]bool{0: true, 1: false} {
		l.load.occupied = share
		time.Sleep(wait)
		l.QueueAt(Now()-wait, func() { overslept = l.Overslept() })
		l.Flush()
		if l.Wait(); overslept >= wait != counts {
			t.Errorf("with a load of %v, an event that waited for %v overslept by %v", share, wait, overslept)
		}
	}
	l.load.occupied = 0
	l.Do(func() {
		var worked time.Duration
		l.Queue(func() { overslept, sinceWork = l.Overslept(), Now()-worked })
		time.Sleep(wait)
		worked = Now()
	})
	if l.Wait(); overslept > sinceWork {
		t.Errorf("%v after a long turn, the next overslept by %v", sinceWork, overslept)
	}
}
