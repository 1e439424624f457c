package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
)

// Inside this package, delays are float64 milliseconds.
func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

const (
	gaugeWindow  = 8
	gaugeAgree   = 6   // samples of a window that must agree before the estimate rises
	gaugeMemory  = 512 // samples after which a floor that none came near is given up
	strayDoubts  = 3   // doubts by which a gauge may exceed the model by chance
	waitsPerPing = 4   // times the strain: a ping waits at both ends to be read and to leave, and long turns meet more pings
	trustedAfter = 3   // samples; the first ones pay for a handshake

	// Each fit voids the layouts that are remembered. So they get rarer as the gauges settle.
	// A gauge that moves brings one forward, but on noisy hosts one does every few seconds, and those must share their fits.
	firstRefits, laterRefits = 64, 1024 // samples of any peer
)

// gauge estimates the length of the path to one peer, without its queues: moving a group cures only the first,
// and adds to the second. Queues only ever add delay, and seldom the same twice. So the estimate falls to any
// lower sample, and rises only when recent samples agree on a higher one.
type gauge struct {
	samples [gaugeWindow]float64
	count   int
	least   float64
	second  float64 // the next lowest
	metAt   int     // count, when a sample last came near least
	fitted  float64 // least, when the model was last fitted
}

func alike(ms, floor float64) bool { return ms <= floor+1+floor/20 }

// add takes a sample, of which so much may have been queues. A node whose every turn is full adds the same wait to each.
func (g *gauge) add(ms, queued float64) {
	g.samples[g.count%gaugeWindow] = max(ms-queued, min(ms, g.least))
	if g.count++; g.count == 1 {
		g.least, g.second = ms, never
	} else {
		g.least, g.second = min(g.least, ms), min(g.second, max(g.least, ms))
	}
	if alike(ms-queued, g.least) {
		g.metAt = g.count
	}
	if g.count-g.metAt < gaugeWindow {
		return
	}
	recent := g.samples
	slices.Sort(recent[:])
	if alike(recent[gaugeAgree-1], recent[0]) || g.count-g.metAt >= gaugeMemory {
		g.least, g.second, g.metAt = recent[0], recent[1], g.count
	}
}

// Observe records a measured round trip to a peer, and the strain of both ends together.
func (p *Planner) Observe(peer member.ID, roundTrip, strain time.Duration) {
	n := p.atlas().byID[peer]
	if n == nil || peer == p.selfID || roundTrip < 0 {
		return
	}
	if n.gauge == nil {
		n.gauge = &gauge{}
		p.gauges[peer] = n.gauge
	}
	g := n.gauge
	g.add(milliseconds(roundTrip), waitsPerPing*milliseconds(strain))
	if p.pings++; math.Abs(g.least-g.fitted) > 0.5+g.fitted/10 && p.refitAt > p.hastenFrom {
		p.refitAt = max(p.hastenFrom, p.pings)
		p.hastenFrom = p.refitAt + min(p.pings/4, laterRefits/2)
	}
	if g.count <= trustedAfter || p.pings >= p.refitAt {
		p.refit()
	}
}

// RoundTrip gives this node's own measurement where it has one, and otherwise a prediction.
func (p *Planner) RoundTrip(a, b member.ID) time.Duration {
	if a == b {
		return 0
	}
	byID := p.atlas().byID
	ms := prior.base[acrossMetros] + 2*prior.base[edgeToRegional]
	if from, to := byID[a], byID[b]; from != nil && to != nil {
		ms = p.roundTrip(from, to)
	}
	return time.Duration(math.Round(ms * float64(time.Millisecond)))
}

func (p *Planner) roundTrip(a, b *node) float64 {
	var g *gauge
	switch {
	case a == b:
		return 0
	case a.id == p.selfID:
		g = b.gauge
	case b.id == p.selfID:
		g = a.gauge
	}
	predicted := p.model.predict(a, b)
	switch {
	case g == nil:
		return predicted
	case g.count < trustedAfter:
		return min(g.least, predicted)
	}
	// The model pools many gauges, so it is the better guess wherever queues can explain the difference.
	if g.least-predicted < strayDoubts*p.model.doubt {
		return min(g.least, predicted)
	}
	return g.least
}

// class sorts pairs of nodes by the kind of path between them.
type class int

const (
	sameDomain class = iota
	edgeToEdge
	edgeToRegional
	regionalToRegional
	acrossMetros // last, because its fit needs edgeToRegional's
	classes
)

func classOf(a, b *node) class {
	switch {
	case a.metro != b.metro:
		return acrossMetros
	case a.domain == b.domain:
		return sameDomain
	case a.edge && b.edge:
		return edgeToEdge
	case a.edge || b.edge:
		return edgeToRegional
	}
	return regionalToRegional
}

// model predicts the round trips that this node cannot measure, from those that it can.
type model struct {
	base     [classes]float64
	perKm    float64 // between edges
	doubt    float64 // how far queues have left a typical gauge above its path
	measured bool    // rests on at least one trusted gauge
}

var prior = model{
	base:  [classes]float64{sameDomain: 1.5, edgeToEdge: 3, edgeToRegional: 10, regionalToRegional: 2, acrossMetros: 16},
	perKm: 0.25,
}

func (m *model) predict(a, b *node) float64 {
	c := classOf(a, b)
	ms := m.base[c]
	switch c {
	case edgeToEdge:
		ms += m.perKm * a.at.km(b.at)
	case acrossMetros:
		for _, end := range [...]*node{a, b} {
			if end.edge {
				ms += m.base[edgeToRegional]
			}
		}
	}
	return ms
}

// refit fits the model with medians, so that a few slow peers do not bend it.
func (p *Planner) refit() {
	self := p.indexed.self
	if self == nil {
		return
	}
	var peers [classes][]*node
	var ratios, gaps []float64
	m := prior
	for _, n := range p.indexed.nodes {
		if g := n.gauge; g != nil {
			g.fitted = g.least
			c := classOf(self, n)
			peers[c] = append(peers[c], n)
			ratios = append(ratios, g.least/prior.predict(self, n))
			if g.count >= trustedAfter {
				gaps = append(gaps, g.second-g.least)
			}
		}
	}
	if len(ratios) == 0 {
		return
	}
	// With random queues, the lowest sample is on average as far above the path as the next is above it.
	if m.measured = len(gaps) > 0; m.measured {
		m.doubt = median(gaps)
	}
	// A class with no sample keeps its prior, shrunk if this network is faster than the prior's.
	scale := min(1, median(ratios))
	m.perKm = slope(self, peers[edgeToEdge], prior.perKm*scale)
	for c, nodes := range peers {
		m.base[c] *= scale
		if len(nodes) > 0 {
			m.base[c] = max(0, m.base[c]+medianOf(nodes, func(n *node) float64 { return n.gauge.least - m.doubt - m.predict(self, n) }))
		}
	}
	p.model, p.refitAt = m, p.pings+min(max(p.pings/2, firstRefits), laterRefits)
	p.fits++
}

// slope is the delay per kilometre between the nearer half of the edges and the farthest, if they lie far enough apart to tell.
func slope(self *node, edges []*node, otherwise float64) float64 {
	if len(edges) < 2 {
		return otherwise
	}
	km := func(n *node) float64 { return self.at.km(n.at) }
	ms := func(n *node) float64 { return n.gauge.least }
	slices.SortStableFunc(edges, func(a, b *node) int { return cmp.Compare(km(a), km(b)) })
	near, far := edges[:len(edges)/2], edges[len(edges)-min(len(edges)/2, distantEdges):]
	apart := medianOf(far, km) - medianOf(near, km)
	if apart < 1 {
		return otherwise
	}
	return max(0, (medianOf(far, ms)-medianOf(near, ms))/apart)
}

func medianOf(nodes []*node, value func(*node) float64) float64 {
	values := make([]float64, len(nodes))
	for i, n := range nodes {
		values[i] = value(n)
	}
	return median(values)
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
