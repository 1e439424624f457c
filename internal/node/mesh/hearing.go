package mesh

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// Doing without an absent witness's word is safe while one disk at a time is old. An operator may put back several, so a restarted
// node first holds a hearing: it asks all who are likely to have sighted it, and gives the others time to be summoned.
// That time runs from each voter's own answer, since a cut that hid the voter may have hidden those who know better.

const (
	leastHearing = time.Second     // two rechecks of a peer that was down
	mostHearing  = 4 * time.Second // if the root is stopped, or a peer is up and doesn't answer
)

type hearing struct {
	begun, canvassed bool // all who were asked have answered, or are down
	published        bool
	publishedAt      time.Duration
	unheard          []*peer // asked, and yet to vouch
	answered         []*peer // whose time is running
}

// Heard reports whether a peer has vouched, and every node that came into reach with it has had its say.
func (m *Mesh) Heard(id member.ID) bool {
	return id == m.Self || m.VouchedBy(id) && (m.peer(id).cleared || mutant.On("no hearing is held"))
}

// Canvassed reports whether all who were asked have answered or are down, so that it is time to summon the rest.
func (m *Mesh) Canvassed() bool { return m.hearing.canvassed }

// Published says that the root has recorded this restart, so that the summons is on its way.
func (m *Mesh) Published() {
	if h := &m.hearing; !h.published {
		h.published, h.publishedAt = true, m.Now()
	}
}

func (m *Mesh) beginHearing() {
	near := slices.Concat(m.Geography.Watchers(m.Self), m.Geography.Neighbours())
	for _, id := range near {
		m.peer(id)
	}
	for _, p := range m.known {
		if p.met || slices.Contains(near, p.id) {
			m.hearing.unheard = append(m.hearing.unheard, p)
			m.VouchedBy(p.id)
		}
	}
	m.hearing.begun = true
}

func (m *Mesh) tickHearing() {
	if m.Fresh || !m.Started() {
		return
	}
	if !m.hearing.begun {
		m.beginHearing()
	}
	awaited := m.isolated
	turn.Visit(&m.hearing.unheard, func(p *peer) bool {
		awaited = m.Up(p.id) && !p.diskless && !m.VouchedBy(p.id) || awaited
		return !p.vouched && p.id != m.Self
	})
	h, now := &m.hearing, m.Now()
	h.canvassed = !awaited
	summoned := h.published && now-h.publishedAt >= leastHearing || mutant.On("hearing awaits no summons")
	lasts := mostHearing
	if summoned && (h.canvassed || mutant.On("hearing awaits no answer")) {
		lasts = leastHearing
	}
	turn.Visit(&m.hearing.answered, func(p *peer) bool {
		p.cleared = now-p.vouchedAt >= lasts
		return !p.cleared
	})
}
