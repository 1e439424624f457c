package stage

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/sim"
)

// A Patch is five neighbouring edges on one virtual machine, whose host is like those of journal/decisions/slow-nodes/slow-patches.md.
type Patch struct {
	Edges  []*sim.Machine
	Stolen float64 // the share of its time, just now
	tunnel stalls  // through which it reaches all others
}

const patchEdges, tunnelTime = 5, 700 * time.Microsecond

// InPatches puts all edges on such machines.
func (d *District) InPatches() map[*sim.Machine]*Patch {
	of, left := map[*sim.Machine]*Patch{}, slices.Clone(d.Edges)
	for len(left) > 0 {
		first := slices.MinFunc(left, func(a, b *sim.Machine) int { return cmp.Compare(a.Lat, b.Lat) })
		km := func(m *sim.Machine) float64 { return member.Kilometres(first.Lat, first.Lon, m.Lat, m.Lon) }
		slices.SortStableFunc(left, func(a, b *sim.Machine) int { return cmp.Compare(km(a), km(b)) })
		p, r := &Patch{Edges: left[:min(patchEdges, len(left))]}, rand.New(rand.NewPCG(d.Hosts.Uint64(), 7))
		left = left[len(p.Edges):]
		d.drift(p, r, r.NormFloat64())
		p.tunnel = d.newStalls(func() float64 { return 0.01 + 2*p.Stolen*p.Stolen }, 2, 25)
		for _, m := range p.Edges {
			of[m] = p
			d.keepStalling(d.newStalls(func() float64 { return p.Stolen * (0.2 + p.Stolen) }, 0.3, 6), m.Pause)
		}
	}
	d.TurnLag = 400 * time.Microsecond
	d.Net.Lag = func(from, to *sim.Machine, _ int) time.Duration {
		if of[from] == of[to] {
			return 0
		}
		return tunnelTime + of[from].wait(d.Now) + of[to].wait(d.Now)
	}
	return of
}

// drift has the host take 8% at the median, and over 30% for an eighth of the time, in spells of about half a minute.
func (d *District) drift(p *Patch, r *rand.Rand, deviations float64) {
	const median, spread, kept = 0.08, 1.14, 0.82
	p.Stolen = min(median*math.Exp(spread*deviations), 0.6)
	for _, m := range p.Edges {
		m.Cpu.Slowness = 2 / (1 - p.Stolen)
	}
	d.After(5*time.Second, func() { d.drift(p, r, kept*deviations+math.Sqrt(1-kept*kept)*r.NormFloat64()) })
}

func (p *Patch) wait(now time.Duration) time.Duration {
	if p == nil { // a regional's
		return 0
	}
	for p.tunnel.until <= now {
		p.tunnel.next()
	}
	if now < p.tunnel.from {
		return 0
	}
	return p.tunnel.until - now
}

// stalls are those of one of a machine's threads.
type stalls struct {
	share             func() float64
	shortest, longest float64 // ms. One in a hundred is five times as long
	random            *rand.Rand
	from, until       time.Duration
}

func (d *District) newStalls(share func() float64, shortest, longest float64) stalls {
	return stalls{share, shortest, longest, rand.New(rand.NewPCG(d.Hosts.Uint64(), 8)), d.Now, d.Now}
}

func (s *stalls) next() {
	length, mean := game.LogUniform(s.random, s.shortest, s.longest), (s.longest-s.shortest)/math.Log(s.longest/s.shortest)
	if s.random.IntN(100) == 0 {
		length *= 5
	}
	s.from = s.until + time.Duration(s.random.ExpFloat64()*mean*(1/s.share()-1)*float64(ms))
	s.until = s.from + time.Duration(length*float64(ms))
}

func (d *District) keepStalling(s stalls, stall func() (free func())) {
	s.next()
	d.After(s.from-d.Now, func() {
		free := stall()
		d.After(s.until-s.from, func() { free(); d.keepStalling(s, stall) })
	})
}

// StallLong stops each node for a share of its time, at moments of its own, and usually for 1 to 30 ms.
func (d *District) StallLong(share float64) {
	for _, m := range d.Machines {
		d.keepStalling(d.newStalls(func() float64 { return share }, 1, 30), m.Pause)
	}
}
