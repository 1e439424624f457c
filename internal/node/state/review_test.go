package state

import "testing"

// A patch goes by the version alone, and would set the timer again.
func TestDiscardingATimerRaisesTheVersion(t *testing.T) {
	d := busyGroup().draft()
	timer, _ := TimerNamed(d, "t")
	d.FailTimer(timer, "no", 1, 2000)
	var id string
	ScanFailed(d, "", func(f Failed) bool { id = f.ID; return false })
	before := d.Header.Version
	if discarded, _ := d.Discard([]string{id}, 2000); len(discarded) != 1 || d.Header.Version != before+1 {
		t.Errorf("it discards %v, and goes from version %d to %d", discarded, before, d.Header.Version)
	}
}
