package moves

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
	leap          = placement.Leap
	mostSummoned  = 32 // groups, at one node
	listedPerTick = 32
	hedgedWithin  = 300 * time.Millisecond

	// A server's writes may be a job that goes through every player, and not players who have come to its entry.
	hearsayEvery = 10 * time.Second
	hearsayBurst = 64
)

// arrivals is what a node needs to have its groups found, and to send them after a player who turns up elsewhere.
type arrivals struct {
	locator     *locate.View
	traces      placement.Traces // nil until needed
	listed      bool             // this run has announced the groups that it began with
	listFrom    state.Group
	borough     int // that it lists them to
	functions   []string
	functionsAt uint64                      // a version of the catalog
	hearsayPaid map[member.ID]time.Duration // by entry: when the leaps believed so far will have been
}

// personal reports whether a group is known to be one player's.
func (mv *Mover) personal(name state.Group) bool {
	d := mv.Catalog.Current(name.Public().Function)
	return d != nil && d.Manifest.Personal()
}

func (mv *Mover) announce(name state.Group) {
	if !name.System() {
		mv.locator.Announce(name, strings.Contains(name.Public().Name, "/") || mv.personal(name))
	}
}

// announceOld lists the groups that were here before this run, since the whole cluster may have restarted. A new borough hears of all too.
func (mv *Mover) announceOld() {
	if borough := mv.locator.Borough(); borough != mv.borough {
		mv.borough, mv.listed, mv.listFrom = borough, false, ""
	}
	if mv.listed {
		return
	}
	mv.listFrom = mv.Table.Scan(mv.listFrom, mv.Part(listedPerTick), func(name state.Group, voter *core.Voter) {
		if voter.Promised.Owner == mv.Self && !voter.Header.Deleted {
			mv.announce(name)
		}
	})
	mv.listed = mv.listFrom == ""
}

// leapt reports whether an entry is far from the group and from its last caller: somebody has turned up there, not travelled.
func (mv *Mover) leapt(g *Group, entry member.ID) bool {
	return entry != g.lastEntry && entry != mv.Self && mv.Health.RoundTrip(entry) > leap &&
		(g.lastEntry == 0 || mv.Health.Between(g.lastEntry, entry) > leap)
}

// hedged reports whether a call from far away seems to be the last one again, by way of its cell's standby.
// Counted, it would make the player look like one who goes back and forth.
func (mv *Mover) hedged(g *Group, entry member.ID) bool {
	return entry != g.lastEntry && entry != mv.Self && g.lastEntry != 0 && g.tally.SinceSample(mv.Now()) < hedgedWithin &&
		mv.Health.RoundTrip(entry) > 2*leap && mv.Health.Between(g.lastEntry, entry) <= leap && mv.personal(g.Group)
}

// believeLeap takes a first call from far away as word that the group's player is there, as plain HTTP gives no other.
// A read may be a friend's, and a call at a regional a server's.
func (mv *Mover) believeLeap(g *Group, c *route.Call) bool {
	entry, player, now := mv.Catalog.Member(c.Entry), locate.Player(g.Group), mv.Now()
	if c.Op != route.Invoke || g.Header.Level != call.Strict || g.Group.System() || entry == nil || entry.Kind != member.Edge {
		return false
	}
	personal, own, paid := mv.personal(g.Group), byOwnPlayer(c), max(mv.hearsayPaid[c.Entry], now)+hearsayEvery*time.Duration(mv.Lanes)
	doubted := !c.MayWrite || g.tally.Attended(now) || paid > now+hearsayBurst*hearsayEvery
	if !own && doubted || !g.tally.TurnUp(c.Entry, personal, now) {
		return false
	}
	if !own {
		mv.hearsayPaid[c.Entry] = paid
	}
	if personal && (own || c.Caller.Kind != call.Player) {
		mv.locator.Summon(player, c.Entry, c.Caller)
	}
	return true
}

// fetchOthers sends for a player's other groups once one has come from far away, and a server calls it here. No leap was
// believed if the server's first call was a read, and a player's own word brings only the groups that it may call.
func (mv *Mover) fetchOthers(g *Group, c *route.Call) {
	if !g.cameAlone || c.Op != route.Invoke || c.Entry != mv.Self || c.Caller.Kind == call.Player {
		return
	}
	if g.cameAlone = false; mv.personal(g.Group) {
		mv.locator.SummonFrom(g.cameFrom, locate.Player(g.Group), c.Caller)
	}
}

func byOwnPlayer(c *route.Call) bool {
	return c.Caller.Kind == call.Player && c.Caller.ID == locate.Player(c.Group)
}

// OnSummons approaches the groups that are named for a player. Only those who may call a group have a say in where it is.
func (mv *Mover) OnSummons(m *locate.Summons) (found bool) {
	if mv.Router.Overloaded {
		return true
	}
	var names []state.Group
	for _, function := range mv.functionNames() {
		if !mv.Catalog.Current(function).Manifest.Opens(m.Caller, m.Player) {
			continue
		}
		mv.Table.Named(state.GroupOf(call.Group{Function: function, Name: m.Player}), func(name state.Group) bool {
			names = append(names, name)
			return len(names) < mostSummoned
		})
		if len(names) >= mostSummoned {
			break
		}
	}
	for _, name := range names {
		mv.owner.Serve(&route.Call{Group: name, Op: route.Approach, Envelope: route.Envelope{Entry: m.Entry, Timeout: time.Second}, Attempt: route.Attempt{Arrived: mv.Now()}})
	}
	return len(names) > 0
}

func (mv *Mover) functionNames() []string {
	if mv.functionsAt != mv.Links.CatalogVersion() {
		mv.functions, mv.functionsAt = mv.functions[:0], mv.Links.CatalogVersion()
		for _, d := range mv.Catalog.Functions() {
			if current := mv.Catalog.Current(d.Name); current != nil && current.Version == d.Version {
				mv.functions = append(mv.functions, d.Name)
			}
		}
	}
	return mv.functions
}
