package rollback

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// Doing without an absent witness's word is safe while a minority of disks is old. An operator may put back more, or a machine's memory too, so a restarted
// node first holds a hearing: it asks all who are likely to have sighted it, and gives the others time to be summoned.
// That time runs from each voter's own answer, since a cut that hid the voter may have hidden those who know better.

const (
	leastHearing = time.Second     // two rechecks of a peer that was down
	mostHearing  = 4 * time.Second // if the root is stopped, or a peer is up and doesn't answer
)

type hearing struct {
	begun, canvassed bool // all who were asked have answered, or are down
	published        bool
	held             bool // some peer's time has run
	publishedAt      time.Duration
	unheard          []*peer // asked, and yet to vouch
	answered         []*peer // whose time is running
}

// Canvassed reports whether all who were asked have answered or are down, so that it is time to summon the rest.
func (g *Guard) Canvassed() bool { return g.hearing.canvassed }

// LineageInDoubt is true until the hearing of a run that follows others in its Lineage: the machine may have gone back with its memory.
func (g *Guard) LineageInDoubt() bool {
	return g.Lineage() != g.turns.Run && !g.hearing.held
}

// Published says that a version of the catalog records this restart, so that the summons is on its way.
func (g *Guard) Published(version uint64) {
	if b := g.uncleanStarts; b.since == unpublished {
		b.since = version
		g.setUncleanStarts(b)
	}
	if h := &g.hearing; !h.published {
		h.published, h.publishedAt = true, g.turns.Now()
	}
}

func (g *Guard) beginHearing() {
	near := g.net.Near()
	for _, id := range near {
		g.peer(id)
	}
	for _, p := range g.peers.All {
		if p.met || slices.Contains(near, p.id) {
			g.hearing.unheard = append(g.hearing.unheard, p)
			g.VouchedBy(p.id)
		}
	}
	g.hearing.begun = true
}

func (g *Guard) tickHearing() {
	if g.turns.Fresh || g.turns.Synced() == g.from {
		return
	}
	if !g.hearing.begun {
		g.beginHearing()
	}
	awaited := g.net.Isolated()
	turn.Visit(&g.hearing.unheard, func(p *peer) bool {
		awaited = g.net.Up(p.id) && !p.diskless && !g.VouchedBy(p.id) || awaited
		return !p.vouched && p.id != g.self
	})
	h, now := &g.hearing, g.turns.Now()
	h.canvassed = !awaited
	summoned := h.published && now-h.publishedAt >= leastHearing || mutant.On("hearing awaits no summons")
	lasts := mostHearing
	if summoned && (h.canvassed || mutant.On("hearing awaits no answer")) {
		lasts = leastHearing
	}
	turn.Visit(&g.hearing.answered, func(p *peer) bool {
		p.cleared = now-p.vouchedAt >= lasts
		h.held = h.held || p.cleared
		return !p.cleared
	})
}
