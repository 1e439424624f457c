package placement

import "time"

const (
	maxStrain     = 250 * time.Millisecond // of one sample, so that a pause doesn't outweigh the rest of its second
	pressedStrain = 10 * time.Millisecond  // most calls are late by then, so shedding has little to spoil
	pressedTimes  = 3                      // the partners' strain
	pressedAfter  = 3                      // seconds in a row
)

// pressure tells an overloaded node from an overloaded neighbourhood: only the first gains by shedding groups.
type pressure struct {
	sum      time.Duration
	samples  int
	judgeAt  time.Duration
	own      time.Duration
	usual    time.Duration // among the partners
	strained int           // seconds in a row
}

// Feel takes a sample of this node's strain: how long work is waiting for its processor and its disk.
// It gives the mean of the last second, and whether the node should shed groups.
func (p *Planner) Feel(wait, now time.Duration) (strain time.Duration, pressed bool) {
	f := &p.pressure
	f.sum, f.samples = f.sum+min(wait, maxStrain), f.samples+1
	if now >= f.judgeAt {
		f.own, f.usual = f.sum/time.Duration(f.samples), p.usualStrain()
		f.sum, f.samples, f.judgeAt = 0, 0, now+time.Second
		limit := max(pressedStrain, pressedTimes*f.usual)
		if f.strained >= pressedAfter {
			limit /= 2
		}
		if f.strained++; f.own <= limit {
			f.strained = 0
		}
	}
	return f.own, f.strained >= pressedAfter
}

// usualStrain is the median among the edges that would take this node's groups.
func (p *Planner) usualStrain() time.Duration {
	a := p.atlas()
	if a.self == nil || len(a.partnersOf(a.self)) == 0 {
		return 0
	}
	return time.Duration(medianOf(a.partnersOf(a.self), func(n *node) float64 { return float64(p.health.Strain(n.id)) }))
}

// KeepsCopies reports whether this node may hold bounded copies and causal sites.
func (p *Planner) KeepsCopies() bool {
	self := p.atlas().self
	return self != nil && self.active && (p.policy != Regional || !self.edge) && !p.health.Full(self.id)
}
