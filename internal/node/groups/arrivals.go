package groups

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	leap          = 7500 * time.Microsecond // a round trip that no traveller covers between two cells
	mostSummoned  = 32                      // groups, at one node
	listedPerTick = 32
	hedgedWithin  = 300 * time.Millisecond

	// A server's writes may be a job that goes through every player, and not players who have come to its entry.
	hearsayEvery = 10 * time.Second
	hearsayBurst = 64
)

// arrivals is what a node needs to have its groups found, and to send them after a player who turns up elsewhere.
type arrivals struct {
	locator     *locate.Locator
	traces      placement.Traces // nil until needed
	listed      bool             // this run has announced the groups that it began with
	listFrom    state.Group
	functions   []string
	functionsAt uint64                      // a version of the catalog
	hearsayPaid map[member.ID]time.Duration // by entry: when the leaps believed so far will have been
}

// UseLocator must be called before the first turn ends.
func (s *Server) UseLocator(l *locate.Locator) {
	s.locator, s.listed, l.OnSummons = l, s.table.Store.Seats == 0, s.onSummons
	s.hearsayPaid = map[member.ID]time.Duration{}
}

// personal reports whether a group is known to be one player's.
func (s *Server) personal(name state.Group) bool {
	d := s.catalog.Current(name.Public().Function)
	return d != nil && d.Manifest.Personal()
}

func (s *Server) announce(name state.Group) {
	if !name.System() {
		s.locator.Announce(name, strings.Contains(name.Public().Name, "/") || s.personal(name))
	}
}

// announceOld lists the groups that were here before this run, since the whole cluster may have restarted.
func (s *Server) announceOld() {
	if s.listed {
		return
	}
	s.listFrom = s.table.Scan(s.listFrom, listedPerTick, func(name state.Group, seat *core.Seat) {
		if seat.Promised.Owner == s.Self && !seat.Header.Deleted {
			s.announce(name)
		}
	})
	s.listed = s.listFrom == ""
}

// leapt reports whether an entry is far from the group and from its last caller: somebody has turned up there, not travelled.
func (s *Server) leapt(g *group, entry member.ID) bool {
	return entry != g.lastEntry && entry != s.Self && s.Health.RoundTrip(entry) > leap &&
		(g.lastEntry == 0 || s.Health.Geography.RoundTrip(g.lastEntry, entry) > leap)
}

// hedged reports whether a call from far away seems to be the last one again, by way of its cell's standby.
// Counted, it would make the player look like one who goes back and forth.
func (s *Server) hedged(g *group, entry member.ID) bool {
	return entry != g.lastEntry && entry != s.Self && g.lastEntry != 0 && g.tally.SinceSample(s.Now()) < hedgedWithin &&
		s.Health.RoundTrip(entry) > 2*leap && s.Health.Geography.RoundTrip(g.lastEntry, entry) <= leap && s.personal(g.Group)
}

// believeLeap takes a first call from far away as word that the group's player is there, as plain HTTP gives no other.
// A read may be a friend's, and a call at a regional a server's.
func (s *Server) believeLeap(g *group, c *route.Call) bool {
	entry, player, now := s.catalog.Member(c.Entry), locate.Player(g.Group), s.Now()
	if c.Op != route.Invoke || g.Header.Level != call.Strict || g.Group.System() || entry == nil || entry.Kind != member.Edge {
		return false
	}
	personal, own, paid := s.personal(g.Group), byOwnPlayer(c), max(s.hearsayPaid[c.Entry], now)+hearsayEvery
	doubted := !c.MayWrite || g.tally.Attended(now) || paid > now+hearsayBurst*hearsayEvery
	if !own && doubted || !g.tally.TurnUp(c.Entry, personal, now) {
		return false
	}
	if !own {
		s.hearsayPaid[c.Entry] = paid
	}
	if personal && (own || c.Caller.Kind != call.Player) {
		s.locator.Summon(player, c.Entry, c.Caller)
	}
	return true
}

// fetchOthers sends for a player's other groups once one has come from far away, and a server calls it here. No leap was
// believed if the server's first call was a read, and a player's own word brings only the groups that it may call.
func (s *Server) fetchOthers(g *group, c *route.Call) {
	if !g.cameAlone || c.Op != route.Invoke || c.Entry != s.Self || c.Caller.Kind == call.Player {
		return
	}
	if g.cameAlone = false; s.personal(g.Group) {
		s.locator.SummonFrom(g.cameFrom, locate.Player(g.Group), c.Caller)
	}
}

func byOwnPlayer(c *route.Call) bool {
	return c.Caller.Kind == call.Player && c.Caller.ID == locate.Player(c.Group)
}

// onSummons approaches the groups that are named for a player. Only those who may call a group have a say in where it is.
func (s *Server) onSummons(m *locate.Summons) (found bool) {
	if s.router.Overloaded {
		return true
	}
	var names []state.Group
	for _, function := range s.functionNames() {
		if !s.catalog.Current(function).Manifest.Opens(m.Caller, m.Player) {
			continue
		}
		s.table.Named(state.GroupOf(call.Group{Function: function, Name: m.Player}), func(name state.Group) bool {
			names = append(names, name)
			return len(names) < mostSummoned
		})
		if len(names) >= mostSummoned {
			break
		}
	}
	for _, name := range names {
		s.Serve(&route.Call{Group: name, Op: route.Approach, Entry: m.Entry, Arrived: s.Now(), Patience: time.Second})
	}
	return len(names) > 0
}

func (s *Server) functionNames() []string {
	if s.functionsAt != s.Links.CatalogVersion {
		s.functions, s.functionsAt = s.functions[:0], s.Links.CatalogVersion
		for _, d := range s.catalog.Functions() {
			if current := s.catalog.Current(d.Name); current != nil && current.Version == d.Version {
				s.functions = append(s.functions, d.Name)
			}
		}
	}
	return s.functions
}
