package intake

import (
	"time"

	"github.com/gammazero/deque"
)

const (
	// shedAfter is how long a call waits in a line that stands, on an overloaded node.
	shedAfter = 5 * time.Millisecond
	// hopeless is a wait after which a call is late whatever happens, so that newer ones had better go first.
	hopeless = 50 * time.Millisecond
	// oldestEvery keeps those from starving the oldest, on a node that will refuse neither.
	oldestEvery = 4
)

// A line is the waiting jobs of one rank and source, oldest first.
type line struct {
	jobs    deque.Deque[*Job]
	inOrder bool          // most are of a few groups, whose writes would be refused out of turn
	since   time.Duration // when it last had time to spare
	shedAt  time.Duration
	pause
}

func (l *line) push(j *Job, now time.Duration) {
	// Refusals empty a line too. If that counted they would come in bursts, and hold up the answers among them.
	if l.jobs.Len() == 0 && now-l.shedAt > interval {
		l.since = now
	}
	l.jobs.PushBack(j)
}

func (l *line) wait(now time.Duration) time.Duration {
	if l.jobs.Len() == 0 {
		return 0
	}
	return now - l.jobs.Front().Arrived
}

// stands reports whether the line has long had no time to spare, so that its oldest job won't be reached.
func (l *line) stands(now time.Duration) bool {
	return now-l.since > interval && l.wait(now) > shedAfter
}

func (l *line) next(now time.Duration, t *trend) *Job {
	l.started++
	if !l.inOrder && (t.swamped(now) || (t.pressed(now) || l.wait(now) > hopeless) && l.started%oldestEvery != 0) {
		return l.jobs.PopBack()
	}
	return l.jobs.PopFront()
}

// takeExpired leaves the other jobs in their order.
func (l *line) takeExpired(now time.Duration, most int) (expired []*Job) {
	for range l.jobs.Len() {
		if j := l.jobs.PopFront(); len(expired) < most && (now >= j.Deadline || j.Eviction.Due()) {
			expired = append(expired, j)
		} else {
			l.jobs.PushBack(j)
		}
	}
	return expired
}
