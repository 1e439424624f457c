package loop

import "time"

// A pacer lets events gather, so that they share a wake-up and warm caches. After a poll the loop is deaf to its sockets for a gap.
// That pays only if a gap usually gathers several events, so a quiet loop stays alert, and never wakes for nothing.
type pacer struct {
	countedFrom   time.Duration
	events, turns int
	spacing       time.Duration // between events, in the last period
	rest          time.Duration // between the end of a turn and the next
	worked        time.Duration
}

const (
	pacePeriod   = 100 * time.Millisecond
	eventsPerGap = 2 // at least
	dozingRest   = 750 * time.Microsecond
)

func (p *pacer) count(now time.Duration, events int) {
	p.events, p.turns = p.events+events, p.turns+1
	if period := now - p.countedFrom; period >= pacePeriod {
		*p = pacer{countedFrom: now, spacing: period / time.Duration(max(p.events, 1)), rest: (period - p.worked) / time.Duration(p.turns)}
	}
}

func (p *pacer) pays(gap time.Duration) bool { return p.spacing > 0 && gap >= eventsPerGap*p.spacing }

// Pace lets the loop leave its sockets unread for a gap after each poll, but not beyond until. It is called in a turn,
// holds until the next, and reports whether the loop is busy enough to do so. The loop's own timers and urgent sources never wait,
// so it dozes only if those leave it most of its gaps. Keen sources end any doze that would be longer than keenWait.
func (l *Loop) Pace(gap, keenWait, until time.Duration) (paced, dozes bool) {
	paced, l.keenWait = canDoze && l.pacer.pays(gap), keenWait
	if l.deafUntil = 0; paced {
		l.deafUntil = min(l.polledAt+gap, until)
	}
	return paced, paced && l.pacer.rest >= dozingRest
}
