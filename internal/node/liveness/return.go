package liveness

import "time"

// LongAbsence is the shortest in which a node may have been removed, and its groups recovered without it.
const LongAbsence = 2 * time.Second

// newsWithin bounds the wait for news after one, since a majority must serve with no root in reach.
const newsWithin = time.Second

// Returning reports whether the node has just started, woken or been reconnected after a long absence, and may yet hear that it has been removed.
func (d *Detector) Returning() bool {
	now := d.turns.Now()
	return now < d.newsBy || d.tickAt != 0 && now-d.tickAt > LongAbsence
}

// AwaitNews begins a return.
func (d *Detector) AwaitNews() { d.newsBy = d.turns.Now() + newsWithin }

// HaveNews ends a return, by a read of the root that began at some time.
func (d *Detector) HaveNews(asOf time.Duration) {
	if asOf >= d.newsBy-newsWithin {
		d.newsBy = 0
	}
}
