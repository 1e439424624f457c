package turn

import "time"

// A call that takes its group over has come by a detour, and needs a third message delay. That leaves it no time to wait for anything else.
const (
	alertFor           = 200 * time.Millisecond // so that a stray takeover costs little
	longestReservation = 4 * time.Millisecond   // a one-way trip between edges
)

// Alert says that such calls are entering at this node.
func (a *Agenda) Alert() { a.alert = true }

// Alerted reports whether one has lately, so that frames shouldn't be left to gather.
func (t *Turns) Alerted() bool { return t.reading.now < t.alertUntil }

// ReserveDisk keeps a sync from starting just ahead of an urgent write, which would have to wait it out. Each sync is put off only once.
func (a *Agenda) ReserveDisk() { a.reserve = true }

// EndReservation follows that write.
func (a *Agenda) EndReservation() { a.endReservation = true }

func (t *Turns) mergeUrgency(w *wishes) {
	if w.alert {
		t.alertUntil = t.Now() + alertFor
	}
	if w.reserve && t.reservedUntil == 0 {
		t.reservedUntil = t.Now() + min(2*t.SyncTime, longestReservation)
	}
	if w.endReservation {
		t.reservedUntil = t.Now()
	}
}
