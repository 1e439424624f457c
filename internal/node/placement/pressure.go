package placement

import (
	"math"
	"time"
)

const (
	maxStrain     = 250 * time.Millisecond // of one sample, so that a pause doesn't outweigh the rest of its second
	pressedStrain = 10 * time.Millisecond  // most calls are late by then, so shedding has little to spoil
	pressedTimes  = 3                      // the partners' strain
	pressedAfter  = 3                      // seconds in a row
	recentSamples = 8
)

// A move costs its owner as much as some fifteen calls, and saves it only part of each later one. So a node that is short of
// processor sheds only groups with more heat than a bar, which rises with each that it sheds and halves every second.
const (
	shedHeat        = 1.5 // more than one call. Shedding a group that isn't called again only adds work
	busyShedsPerSec = 10
)

// pressure tells an overloaded node from an overloaded neighbourhood: only the first gains by shedding groups.
type pressure struct {
	sum      time.Duration
	onDisk   time.Duration // of the sum
	samples  int
	judgeAt  time.Duration
	own      time.Duration
	recent   time.Duration // its wait for the processor, over about recentSamples
	usual    time.Duration // among the partners
	strained int           // seconds in a row
	busy     bool          // the pressure is mostly on its processor
	bar      float32
	rest     rest
}

// Feel takes a sample of this node's strain: how long work is waiting for its processor and its disk.
// It gives the mean of the last second, and whether the node should shed groups.
func (p *Planner) Feel(processor, disk, now time.Duration) (strain time.Duration, pressed bool) {
	f := &p.pressure
	f.sum, f.onDisk, f.samples = f.sum+min(processor+disk, maxStrain), f.onDisk+min(disk, maxStrain), f.samples+1
	f.recent += (min(processor, pressedStrain) - f.recent) / recentSamples
	if now >= f.judgeAt {
		f.own, f.usual = f.sum/time.Duration(f.samples), p.usualStrain()
		limit := max(pressedStrain, pressedTimes*f.usual)
		if f.strained >= pressedAfter {
			limit /= 2
		}
		if f.strained++; f.own <= limit {
			f.strained = 0
		}
		f.busy, f.bar = f.strained >= pressedAfter && 2*f.onDisk < f.sum, max(f.bar/2, busyHeat)
		p.judgeRegional((f.sum-f.onDisk)/time.Duration(f.samples), now)
		f.sum, f.onDisk, f.samples, f.judgeAt = 0, 0, 0, now+time.Second
	}
	return f.own, f.strained >= pressedAfter
}

// Sheds reports whether this node is under pressure, and would gain by giving a group away.
func (p *Planner) Sheds(t *Tally, now time.Duration) bool {
	return p.health.Full(p.selfID) && now >= t.held && t.heat >= shedHeat && (!p.pressure.busy || t.heat >= p.pressure.bar)
}

func (f *pressure) noteShed() {
	if f.busy {
		f.bar *= float32(math.Exp2(1.0 / busyShedsPerSec))
	}
}

// usualStrain is the median among the edges that would take this node's groups.
func (p *Planner) usualStrain() time.Duration {
	a := p.atlas()
	if a.self == nil || len(a.partnersOf(a.self)) == 0 {
		return 0
	}
	return time.Duration(medianOf(a.partnersOf(a.self), func(n *node) float64 { return float64(p.health.Strain(n.id)) }))
}

// KeepsCopies reports whether this node may hold bounded copies and causal sites. They cost disk and memory, but spare a busy processor.
func (p *Planner) KeepsCopies() bool {
	self := p.atlas().self
	return self != nil && self.active && (p.policy != Regional || !self.edge) && (!p.health.Full(self.id) || p.pressure.busy)
}
