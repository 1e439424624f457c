package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

// When an edge goes out its players turn to its standby, where the first call to each causal group would find no site, and be late.
// To keep those sites open would double their cost, so the standby is only told of them, and opens them when the edge is found down.
const (
	briefEvery  = 10 * time.Second
	mostBriefed = 64
)

// briefing lists an edge's sites for its standby.
type briefing struct {
	Sites   []briefedSite
	Leaving bool // its players are about to come
}

type briefedSite struct {
	Group state.Group
	Owner member.ID
	Seats []member.ID
}

func (*briefing) Kind() wire.Kind { return wire.Briefing }
func (b *briefing) Code(c *wire.Coder) {
	wire.Slice(c, &b.Sites)
	wire.Flags(c, &b.Leaving)
}

func (s *briefedSite) Code(c *wire.Coder) {
	wire.String(c, &s.Group)
	wire.Fixed32(c, &s.Owner)
	wire.Each(c, &s.Seats, wire.Fixed32)
}

type standby struct {
	briefAt     time.Duration
	saidLeaving bool
	briefings   map[member.ID]briefed
}

type briefed struct {
	sites []briefedSite
	until time.Duration
}

func (k *Keeper) startStandby() {
	k.briefings = map[member.ID]briefed{}
	frames.Handle(k.Links.Inbox, func(from frames.Sender, b *briefing) {
		k.briefings[from.ID] = briefed{b.Sites[:min(len(b.Sites), mostBriefed)], k.Now() + 3*briefEvery}
		if b.Leaving {
			k.OnDown(from.ID)
		}
	})
}

func (k *Keeper) briefStandby(now time.Duration) {
	if now < k.briefAt && k.Guard.Leaving == k.saidLeaving || k.Health.Regional {
		return
	}
	k.briefAt, k.saidLeaving = now+briefEvery, k.Guard.Leaving
	b := briefing{Leaving: k.Guard.Leaving}
	for _, r := range k.inOrder {
		inUse := r.wantedUntil-keepUnused > now-2*briefEvery
		if r.site != nil && inUse && r.Header.Exists() && len(b.Sites) < mostBriefed {
			b.Sites = append(b.Sites, briefedSite{r.group, r.Header.Stamp.Ballot.Owner, state.Nodes(r.Header.Config.Voters())})
		}
	}
	if neighbours := k.Health.Geography.Neighbours(); len(b.Sites) > 0 && len(neighbours) > 0 {
		k.Links.Post(neighbours[0], &b, !b.Leaving)
	}
}

// OnDown opens the sites of an edge that this node stands by for.
func (k *Keeper) OnDown(node member.ID) {
	b := k.briefings[node]
	if k.Now() > b.until {
		delete(k.briefings, node)
		return
	}
	for _, site := range b.sites {
		if !k.Has(site.Group) {
			hint := session.Route{Owner: site.Owner, Seats: site.Seats}
			k.router.Learn(site.Group, hint)
			k.Consider(site.Group, &route.Answer{Level: call.Causal, Token: session.Token{Route: hint}}, true)
		}
	}
}
