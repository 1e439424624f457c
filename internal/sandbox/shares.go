package sandbox

import (
	"cmp"
	"time"
)

// headStart is the most by which anyone is counted as behind: idle time is no savings. Most calls end within it.
const headStart = 6 * time.Millisecond

// virtualTime is that of some who share the workers: all functions, or the flows of one.
type virtualTime struct {
	lead time.Duration // no less than the most that one has been served
	// aged is half of what each would have had in even shares. Those who wait gain so much on newcomers, which would otherwise always pass them.
	aged time.Duration
}

func (v *virtualTime) standing(served time.Duration) time.Duration {
	return max(served, v.lead-headStart)
}

func (v *virtualTime) charge(served *time.Duration, spent time.Duration, sharers int) {
	*served = v.standing(*served) + spent
	age := spent / time.Duration(2*sharers)
	v.lead, v.aged = max(v.lead+age, *served), v.aged+age
}

// finish is how much one will have been served after a job.
func (v *virtualTime) finish(served, left, agedAtArrival time.Duration) time.Duration {
	return v.standing(served) + max(left-(v.aged-agedAtArrival), 0)
}

// ahead is how much more one job's function will have been served than another's, or if that is the same, its flow.
func (q *queue) ahead(a, b *job) time.Duration {
	if a.line != b.line {
		return q.time.finish(a.line.served, a.left, a.queueAged) - q.time.finish(b.line.served, b.left, b.queueAged)
	}
	v := &a.line.time
	return v.finish(a.flow.served, a.left, a.lineAged) - v.finish(b.flow.served, b.left, b.lineAged)
}

func (q *queue) compare(a, b *job) int {
	return cmp.Or(cmp.Compare(q.ahead(a, b), 0), cmp.Compare(a.line.order, b.line.order), cmp.Compare(a.order, b.order))
}

// startsBefore favours whoever holds less memory: a caller with none has no way to catch up on time.
func (q *queue) startsBefore(a, b *job) bool {
	return b == nil || cmp.Or(cmp.Compare(a.line.used, b.line.used), cmp.Compare(a.flow.used, b.flow.used), q.compare(a, b)) < 0
}

func (q *queue) charge(j *job, spent time.Duration) {
	q.time.charge(&j.line.served, spent, len(q.lines))
	j.line.time.charge(&j.flow.served, spent, len(j.line.flows))
	j.left = max(j.left-spent, 0)
}
