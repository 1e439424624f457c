package state

import (
	"slices"

	"tagalong/internal/node/mutant"
)

// A letter that may have run is kept among the failed ones, but in no receiver's queue, so no round of retries meets it.
const (
	unsureKeys  = failedKeys + "u" // receiver, number. A queue's key has a zero byte there
	unsureCause = "it may have run: a restore has turned back its sender and kept its receiver. Retry it by its ID, or discard it"
)

// doubted gives the letter as one that may have run.
func (l Letter) doubted(now int64) *Letter {
	l.Unsure, l.Failure = true, &Failure{Cause: unsureCause, Since: now}
	return &l
}

func (f Failed) unsure() bool { return f.Letter != nil && f.Letter.Unsure }

func (d *Draft) removeUnsure(l *Letter) {
	d.remove(l.key(failedKeys))
	d.countFailed(-1)
}

// Resend sends the letters that may have run and that have the IDs, as new ones. It gives how many.
func (d *Draft) Resend(ids []string, now int64) int {
	var chosen []*Letter
	ScanFailed(d, unsureKeys, func(f Failed) bool {
		if f.unsure() && (slices.Contains(ids, f.ID) || mutant.On("letter that may have run is sent unasked")) {
			chosen = append(chosen, f.Letter)
		}
		return f.unsure()
	})
	for _, l := range chosen {
		d.removeUnsure(l)
		d.Send(*l, now)
	}
	return len(chosen)
}
