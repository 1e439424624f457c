package intake

import (
	"cmp"
	"time"
)

const (
	// inTime is how long a call may take here, if it is to reach its player within 30 ms.
	inTime = 15 * time.Millisecond
	// While no more than fewSlow of the calls take longer than brisk, they have time to spare for fuller turns.
	brisk, fewSlow = 10 * time.Millisecond, 0.1
	// Shares of calls that are late, beyond the usual: pacing begins at the first, and slackens at the second.
	mostlyLate, oftenLate = 0.5, 0.25
	// lateToPace is how many samples in a row must be mostly late. A stall spoils one or two.
	lateToPace = 3
	// slowestPace is a share of the fastest. Lateness that outlasts it has another cause, such as a host that is short of time.
	// Pacing would then only add refusals, so it isn't tried again for a while.
	slowestPace, inVainFor = 0.4, 5 * time.Second
	// rest follows that even in an overload, and outlasts the pressure that the pace has made itself. Its refusals would else prove the need for more.
	rest = pressureLasts + 2*interval
	// lease is how long pacing lasts before the need for it must be shown again, or it could refuse for good a load that the node can take.
	// It ends on the cluster's clock, so that nodes which share a bottleneck try doing without together.
	lease = 2 * time.Second
	// leastSample is how many calls must end before they are judged.
	leastSample = 24
)

// pace keeps a pressed entry's calls in time. Its queue alone would keep every processor and disk on their way fully busy,
// and each would then wait at every step. So it starts no more of them than have lately been answered as soon as usual.
//
// A node with idle cores is late for another cause, such as a host that is slow to wake its threads. To hold calls back, or to start
// few in a turn, would make the very queue that passes for overload. See journal/bugs/strain/idle-edge-refuses-calls.md.
type pace struct {
	idleCores           bool
	until, notBefore    time.Duration
	restUntil           time.Duration
	lateInARow, inVain  int     // samples. The second are often late at the slowest pace
	rate, mean, fastest float64 // calls a second
	tokens              float64
	filledAt            time.Duration
	usualLate           float64       // a share, which is high where calls go far
	extra               time.Duration // that a congested turn has, beside its shortSlice

	// The sample:
	since                                time.Duration
	started, ended, endedSlow, endedLate int
}

func (p *pace) on(now time.Duration) bool { return now < p.until }

// congested reports whether the node has shown that it can't have all of its calls in time.
func (p *pace) congested(now time.Duration, t *trend) bool {
	return !p.idleCores && (t.swamped(now) || p.rate > 0 && t.pressed(now))
}

func (p *pace) allows(now time.Duration) bool {
	const burst = 4 * time.Millisecond
	if !p.on(now) {
		return true
	}
	p.tokens, p.filledAt = min(p.tokens+p.rate*(now-p.filledAt).Seconds(), 3+p.rate*burst.Seconds()), now
	return p.tokens >= 1
}

func (p *pace) start() { p.started, p.tokens = p.started+1, max(p.tokens-1, 0) }

func (p *pace) end(took time.Duration) {
	if p.ended++; took > inTime {
		p.endedLate++
	}
	if took > brisk {
		p.endedSlow++
	}
}

// stretch fits the slice to the sample. However few calls a turn starts, it pays for frames and a sync, and for all that it refuses.
func (p *pace) stretch(congested bool) {
	switch {
	case !congested:
		p.extra = 0
	case float64(p.endedSlow) <= fewSlow*float64(p.ended):
		p.extra = min(p.extra+shortSlice/4, slice-shortSlice)
	default:
		p.extra -= p.extra * time.Duration(p.endedSlow) / time.Duration(p.ended)
	}
}

func (p *pace) adjust(node Node, t *trend) {
	now := node.Now()
	if now-p.since < interval || p.ended < leastSample {
		return
	}
	excess, rate := float64(p.endedLate)/float64(p.ended)-p.usualLate, float64(p.started)/(now-p.since).Seconds()
	p.stretch(p.congested(now, t))
	p.since, p.started, p.ended, p.endedSlow, p.endedLate = now, 0, 0, 0, 0
	if p.lateInARow++; excess <= mostlyLate {
		p.lateInARow = 0
	}
	if p.inVain++; excess <= oftenLate || p.rate == 0 || p.rate > slowestPace*p.fastest {
		p.inVain = 0
	}
	shown := max(rate, t.quickest) // a sample may span a stall, or a time when refused callers stayed away
	switch {
	case !t.strained(now) || p.idleCores:
		p.until, p.rate, p.mean, p.fastest = 0, 0, rate, 0
		p.usualLate += min(excess/8, 0.004) // slowly upwards, since overload begins before it is seen
		return
	case !p.on(now) && now < p.restUntil:
	case !p.on(now) && t.pressed(now) && (p.congested(now, t) && p.lateInARow > 0 || now >= p.notBefore && p.lateInARow >= lateToPace):
		p.until = now + lease - time.Duration(node.Time().UnixNano())%lease
		p.rate = min(cmp.Or(p.rate, shown), shown*(1-excess/4))
	case !p.on(now):
	case p.inVain >= lateToPace, p.inVain > 0 && p.lateInARow > lateToPace && !t.overloaded(now):
		p.until, p.restUntil, p.notBefore, p.rate, p.inVain = 0, now+rest, now+inVainFor, 0, 0
	case t.pressed(now) && excess > oftenLate:
		p.rate = min(p.rate, shown) * (1 - excess/4)
	case excess < oftenLate/5:
		p.rate *= 1.2
	default:
		p.rate *= 1.08
	}
	p.mean += (rate - p.mean) / 4 // one sample after a stall may have several times the rate that the node can keep up
	// A sample in which nothing started would set a pace of nothing, and no later sample would come to raise it.
	if p.fastest = max(p.fastest, p.mean); p.rate > 0 || p.on(now) {
		p.rate = max(p.rate, slowestPace*p.fastest)
	}
}
