// Package errands holds a lane's work on groups that no caller waits for. It has a line for each reason, in which repeats merge and
// failures back off, and one pace for all, which follows how late the node's turns are. See journal/decisions/overload/errands.md.
package errands

import (
	"time"

	"tagalong/internal/node/turn"
)

// The pace is a share of each line's full rate. It is above the usual only while it holds some line back, so no burst begins at a rate that is untried.
const (
	usualPace  = 1.0 / 8
	leastPace  = 1.0 / 64
	paceStep   = 1.0 / 400 // in each tick that is on time
	halveEvery = 8 * turn.Tick
)

// Queue is one lane's errands.
type Queue struct {
	*turn.Agenda
	cutOff func() bool

	lines     []*Line
	scheduled uint64
	pace      float64
	binds     bool // since the last tick
	halveAt   time.Duration
}

// New makes a queue that starts nothing while its node is cut off.
func New(agenda *turn.Agenda, cutOff func() bool) *Queue {
	return &Queue{Agenda: agenda, cutOff: cutOff, pace: usualPace}
}

// Open adds a line.
func (q *Queue) Open(l *Line) *Line {
	l.queue, q.lines = q, append(q.lines, l)
	return l
}

// Tick fits the pace to whether the node's turns are late, and starts what is due.
func (q *Queue) Tick(late bool) {
	switch {
	case late && q.Now() >= q.halveAt:
		q.pace, q.halveAt = max(q.pace/2, leastPace), q.Now()+halveEvery
	case late:
	case q.binds:
		q.pace = min(q.pace+paceStep, 1)
	default:
		q.pace = min(q.pace+paceStep, max(q.pace-paceStep, usualPace))
	}
	q.binds = false
	for _, l := range q.lines {
		l.tick()
	}
}

// Hurry hears that something has ended which had stood in the way since some time. Errands that failed before that had another cause.
func (q *Queue) Hurry(since time.Duration) {
	for _, l := range q.lines {
		l.hurry(since)
	}
}
