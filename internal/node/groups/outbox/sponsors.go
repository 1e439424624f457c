package outbox

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A player's call sponsors the messages and timers that follow from it. If one of those creates a group, the player pays afterwards,
// once for the call, from an allowance for that method alone. So neither one broadcast nor a hall's work for others can cost it much.
// Sponsors are kept only in memory. See journal/bugs/security/later-runs-create-groups-for-free.md.

const (
	maxSponsoredRuns = 8 // a chain that goes on is the game's own
	sponsorshipSlots = 4096
	sponsorsLast     = time.Minute // beyond when their message or timer is due
)

// A sponsorship is found by a hash of its message or timer. A later one takes its slot.
type sponsorship struct {
	hash  uint64
	until time.Duration
	route.Sponsor
}

func hashOf(argument []byte, names ...string) uint64 {
	const enough = 256 // to tell a group's messages apart
	hash := xxhash.Sum64(argument[:min(len(argument), enough)]) + uint64(len(argument))
	for _, name := range names {
		hash = 31*hash + xxhash.Sum64String(name)
	}
	return hash
}

func leadsOn(e function.Effect) bool { return e.Op == function.Send || e.Op == function.SetTimer }

// SponsorOf gives the sponsor of a run's messages and timers, and reports whether the run may have any.
func (o *Outbox) SponsorOf(c *route.Call, effects []function.Effect) (s route.Sponsor, solvent bool) {
	if !slices.ContainsFunc(effects, leadsOn) || o.Links.Version() < version.Fifth {
		return s, true
	}
	switch {
	case c.Op == route.Invoke && c.Player() != "":
		o.sponsoredCalls++
		s = route.Sponsor{Runs: 1, Payer: hashOf(nil, c.Player(), c.Group.Public().Function, c.Method), Call: uint32(o.Self) + o.sponsoredCalls, Group: c.Group}
		a, known := o.limits().payers.Get(s.Payer)
		return s, !known || o.allowances.refill(a, o.Now()).groups >= 1
	case c.Op == route.Fire:
		s = o.sponsorAt(hashOf(c.Argument, string(c.Group), c.Caller.ID, c.Method))
	case c.Op == route.Deliver:
		if s = c.OutboxMessage.Sponsor; s.Group == "" {
			s.Group = state.Group(c.Caller.ID)
		}
	}
	if s.Runs == 0 || s.Runs >= maxSponsoredRuns {
		return route.Sponsor{}, true
	}
	s.Runs++
	return s, true
}

// NoteSponsor comes just before the write of a run.
func (o *Outbox) NoteSponsor(s route.Sponsor, in state.Group, effects []function.Effect) {
	if s.Runs == 0 {
		return
	}
	if o.sponsorships == nil {
		o.sponsorships = make([]sponsorship, sponsorshipSlots)
	}
	if s.Group == in {
		s.Group = in
	} else {
		s.Group = state.Group(strings.Clone(string(s.Group))) // or it would keep its frame
	}
	for i := range effects {
		e, next := &effects[i], sponsorship{until: o.Now() + sponsorsLast, Sponsor: s}
		switch e.Op {
		case function.Send:
			next.hash = hashOf(e.Value, string(in), string(state.GroupOf(e.To)), e.Method)
		case function.SetTimer:
			next.hash = hashOf(e.Value, string(in), e.Key, e.Method)
			next.until += min(max(time.UnixMilli(e.At).Sub(o.Time.Now()), 0), 24*time.Hour)
		default:
			continue
		}
		o.sponsorships[next.hash%sponsorshipSlots] = next
	}
}

func (o *Outbox) sponsorAt(hash uint64) route.Sponsor {
	if o.sponsorships != nil {
		if kept := &o.sponsorships[hash%sponsorshipSlots]; kept.hash == hash && o.Now() < kept.until {
			return kept.Sponsor
		}
	}
	return route.Sponsor{}
}

// sponsorOfMessage gives it as it travels.
func (o *Outbox) sponsorOfMessage(from state.Group, m *state.OutboxMessage) route.Sponsor {
	if o.sponsorships == nil {
		return route.Sponsor{}
	}
	s := o.sponsorAt(hashOf(m.Argument, string(from), string(m.To), m.Method))
	if s.Group == from {
		s.Group = ""
	}
	return s
}

// billBirth follows a message that has created its receiver. The player's own run has paid for its messages, and a minted name when it was minted.
func (o *Outbox) billBirth(from state.Group, m *state.OutboxMessage) {
	s := o.sponsorOfMessage(from, m)
	if s.Runs < 2 {
		return
	}
	if minted, _ := o.Catalog.MintedHere(m.To); !minted {
		c := &route.Call{Group: cmp.Or(s.Group, from), Op: route.Charge, Argument: wire.Encode(&s), Lazy: true}
		o.Router.Send(c, route.Options{Timeout: call.DefaultTimeout}, func(*route.Answer) {})
	}
}

// ChargeSponsor takes in that a call to one of this node's groups has led to a birth.
func (o *Outbox) ChargeSponsor(s *route.Sponsor) {
	as, ofCall := o.limits(), s.Payer+uint64(s.Call)
	if as.paid.Contains(ofCall) {
		return
	}
	as.paid.Add(ofCall, struct{}{})
	a, known := as.payers.Get(s.Payer)
	if !known {
		a = &allowance{as.burst, o.Now()}
		as.payers.Add(s.Payer, a)
	}
	as.refill(a, o.Now()).groups--
}
