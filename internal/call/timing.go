package call

import "time"

// Timing says where a call's time went. In a reply its parts add up to the time at the entry.
type Timing struct {
	Queue      time.Duration // waiting at the entry, and for its run
	Function   time.Duration // in that run
	Commit     time.Duration // from the run's end until disks and replicas let it be answered
	Forwarding time.Duration // to the owner and back, with lookups and earlier attempts
}

// TimingParts names those of a Timing, in the order of Parts.
var TimingParts = [...]string{"queue", "function", "commit", "forwarding"}

// Parts lists the fields.
func (t *Timing) Parts() [len(TimingParts)]*time.Duration {
	return [...]*time.Duration{&t.Queue, &t.Function, &t.Commit, &t.Forwarding}
}

// Total is the sum of the parts.
func (t *Timing) Total() time.Duration { return t.Queue + t.Function + t.Commit + t.Forwarding }
