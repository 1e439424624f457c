package turn

import "time"

// A call that takes its group over has come by a detour, and needs a third message delay. That leaves it no time to wait for anything else.
const longestReservation = 4 * time.Millisecond // a one-way trip between edges

// ReserveDisk keeps a sync from starting just ahead of an urgent write, which would have to wait it out. Each sync is put off only once.
func (a *Agenda) ReserveDisk() { a.reserve = true }

// EndReservation follows that write.
func (a *Agenda) EndReservation() { a.endReservation = true }

func (t *Turns) mergeReservation(w *wishes) {
	if w.reserve && t.reservedUntil == 0 {
		t.reservedUntil = t.Now() + min(2*t.SyncTime, longestReservation)
	}
	if w.endReservation {
		t.reservedUntil = t.Now()
	}
}
