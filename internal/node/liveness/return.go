package liveness

import "time"

// LongAbsence is the shortest in which a node may have been removed, and its groups recovered without it.
const LongAbsence = 2 * time.Second

// newsWithin bounds the wait for news after one, since a majority must serve with no root in reach.
const newsWithin = time.Second

type news struct {
	lacking bool // the root hasn't been read since a long absence
	by      time.Duration
	heard   bool // from any peer, in this run
}

// Returning reports whether the node has just started, woken or been reconnected after a long absence, and may yet hear that it has been removed.
func (d *Detector) Returning() bool {
	now := d.turns.Now()
	return now < d.news.by || d.tickAt != 0 && now-d.tickAt > LongAbsence
}

// AwaitNews begins a return.
func (d *Detector) AwaitNews() { d.news.lacking, d.news.by = true, d.turns.Now()+newsWithin }

// HaveNews ends a return, by a read of the root that began at some time.
func (d *Detector) HaveNews(asOf time.Duration) {
	if asOf >= d.news.by-newsWithin {
		d.news.lacking, d.news.by = false, 0
	}
}

// noteContact comes with each frame. A wait that was spent out of all reach doesn't count.
func (d *Detector) noteContact() {
	if d.news.lacking && (d.isolated || !d.news.heard) || d.IsolatedFor() > LongAbsence {
		d.AwaitNews()
	}
	d.news.heard = true
}
