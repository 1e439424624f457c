package liveness

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A node can't see that its own network stalls, and one that has sent its clients away has no calls of its own to judge by.
// Its peers can, from its answers as their voter. So each tells it, and it believes the kindest, who is least to blame.
const (
	appraiseEvery  = time.Second
	appraisalLasts = 2*appraiseEvery + appraiseEvery/2
	fewestAnswers  = 40
	leastTardiness = 0.01 // that is worth a message
)

type appraisal struct {
	yours, mine uint32 // tardiness, in thousandths
	diverted    uint8  // percent of the sender's own clients
	stalled     uint32 // thousandths of the sender's time
	asks        bool   // for one in return
}

func (*appraisal) Kind() wire.Kind { return wire.Appraisal }
func (a *appraisal) Code(c *wire.Coder) {
	wire.Uint(c, &a.yours)
	wire.Uint(c, &a.mine)
	if wire.Uint(c, &a.diverted); wire.More(c, a.stalled > 0 || a.asks) {
		wire.Uint(c, &a.stalled)
		wire.Flags(c, &a.asks)
	}
}

// slowness is the worse of the sender's two shares: a busy loop counts no stalls, and a quiet one has too few answers to be judged by.
func (a appraisal) slowness() float64 { return float64(max(a.mine, a.stalled)) / 1000 }

const unappraised = 1001

type lateness struct{ answers, late float32 }

func (l *lateness) noteAnswer(late bool) {
	if l.answers++; late {
		l.late++
	}
}

// appraised is what this node and a peer think of each other.
type appraised struct {
	lateness                // each counts half as much a second later
	judged           uint32 // its tardiness, as last worked out
	isJudged, toTell bool

	said                       appraisal
	saidAt                     time.Duration
	divertingSince, divertedAt time.Duration
}

// tardiness is the peer's, if it has lately answered often enough to tell.
func (a *appraised) tardiness() uint32 {
	if a.answers < fewestAnswers {
		return unappraised
	}
	return uint32(1000 * a.late / a.answers)
}

func (a *appraised) hasSaid(now time.Duration) bool {
	return a.saidAt != 0 && now-a.saidAt <= appraisalLasts
}

// saying is the peer's last appraisal, unless that is old.
func (a *appraised) saying(now time.Duration) appraisal {
	if !a.hasSaid(now) {
		return appraisal{yours: unappraised}
	}
	return a.said
}

func (d *Detector) onAppraisal(from frames.Sender, a *appraisal) {
	p := d.peer(from.ID)
	if p.saying(d.turns.Now()).diverted == 0 {
		p.divertingSince = d.turns.Now()
	}
	if p.said, p.saidAt = *a, d.turns.Now(); a.diverted > 0 {
		p.divertedAt = d.turns.Now()
	}
	if a.asks {
		d.links.Send(p.id, new(d.appraisalOf(p)))
	}
}

func (d *Detector) appraisalOf(p *peer) appraisal {
	a := appraisal{yours: p.judged, mine: max(uint32(d.tardiness*1000), d.bestLinkBut(p)), diverted: d.measured().Own, stalled: uint32(d.stalled * 1000)}
	if !p.isJudged {
		a.yours = unappraised
	}
	return a
}

// A gradedLink has the lesser of a pair's tardiness to each other.
type gradedLink struct {
	with      *peer
	tardiness uint32
}

// bestLinkBut keeps a node that can't tell who is to blame from passing for well, if all its other peers and it are late to each other.
func (d *Detector) bestLinkBut(asker *peer) uint32 {
	for _, link := range d.bestLinks {
		if link.with != asker {
			return link.tardiness
		}
	}
	return 0
}

func (d *Detector) gradeLinks(now time.Duration) {
	d.bestLinks = d.bestLinks[:0]
	for p := range d.all {
		if least := min(p.saying(now).yours, p.tardiness()); least != unappraised {
			d.bestLinks = append(d.bestLinks, gradedLink{p, least})
		}
	}
	slices.SortStableFunc(d.bestLinks, func(a, b gradedLink) int { return cmp.Compare(a.tardiness, b.tardiness) })
}

// ownTardiness is what the kindest peer says or, if that is more, what most of this node's own peers seem to share.
func (d *Detector) ownTardiness(now time.Duration) uint32 {
	said, seen := uint32(unappraised), make([]uint32, 0, 16)
	for p := range d.all {
		// To a node that is tardy itself, every peer seems so.
		if a := p.saying(now); a.yours > timesWorse*a.mine || a.yours < 1000*stallsUntil {
			said = min(said, a.yours)
		}
		if p.tardiness() != unappraised && !d.ownsUp(p) {
			seen = append(seen, p.tardiness())
		}
	}
	if said == unappraised {
		said = 0
	}
	if len(seen) < 3 {
		return said
	}
	slices.Sort(seen)
	return max(said, seen[(len(seen)-1)/2])
}

// appraise works out this node's tardiness, and tells each peer its own. One that diverts also tells all who might send it groups.
func (d *Detector) appraise(now time.Duration) {
	var told []member.ID
	if d.measured().Own > 0 || now-d.divertedAt < appraisalLasts && d.divertedAt != 0 {
		told = d.Geography.Audience(d.self)
	} else if near := d.Geography.Neighbours(); d.tardiness >= leastTardiness {
		told = near[:min(len(near), peersCompared)]
	}
	for _, id := range told {
		d.peer(id).toTell = true
	}
	d.gradeLinks(now)
	d.tardiness = float64(d.ownTardiness(now)) / 1000
	for p := range d.all {
		if p.judged, p.isJudged = p.tardiness(), p.tardiness() != unappraised; (p.isJudged || p.toTell) && !p.down {
			d.links.Post(p.id, new(d.appraisalOf(p)), turn.Lazily)
		}
		p.answers, p.late, p.toTell = p.answers/2, p.late/2, false
	}
}
