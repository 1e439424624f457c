package main

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/replay/game"
)

const (
	personalGroups = 4 // an inventory and three that are rarely called
	groupBytes     = 4096
	decideGap      = 100 * time.Millisecond
	nearbyLasts    = 25 * time.Second
	approachGap    = 60 // seconds
)

type group struct {
	kind    string
	level   call.Level
	seats   []int
	tally   placement.Tally
	hint    int           // the owner that its client last heard from
	touched time.Duration // outages before this have been applied
	decided time.Duration
	lender  int  // the owner that it was taken from, or -1
	elected bool // and not called since
}

type approachAt struct {
	*group
	entry int
	from  time.Duration
}

type model struct {
	*network
	world                  *game.World
	oracle                 bool
	fixes                  []game.Fix
	personal, teams, tiles []group
	away                   []bool // on the standby
	regionalOf             []int
	approached             map[approachAt]int // from next door
	score
}

func newModel(n *network, w *game.World, oracle bool) *model {
	m := &model{network: n, world: w, oracle: oracle, away: make([]bool, w.Players), approached: map[approachAt]int{}, score: newScore(w.Duration)}
	births := map[int][]int{}
	born := func(kind string, level call.Level, cell int) group {
		if births[cell] == nil {
			births[cell] = m.indexes(n.planners[cell].Birth())
		}
		return group{kind: kind, level: level, seats: slices.Clone(births[cell]), hint: births[cell][0], decided: -time.Hour, lender: -1}
	}
	for p := range w.Players {
		m.fixes = append(m.fixes, w.Locate(p, 0))
		for i := range personalGroups {
			m.personal = append(m.personal, born([]string{"inventory", "rare"}[min(i, 1)], call.Strict, int(m.fixes[p].Cell)))
		}
	}
	for t := range w.Teams {
		m.teams = append(m.teams, born("team", call.Bounded, int(m.fixes[w.Members(t)[0]].Cell)))
	}
	for t := range w.Tiles {
		m.tiles = append(m.tiles, born("tile", call.Causal, w.TileCell(t)))
	}
	for _, others := range n.nearest {
		m.regionalOf = append(m.regionalOf, others[slices.IndexFunc(others, func(o int) bool { return n.Nodes[o].Kind == member.Regional })])
	}
	return m
}

func (m *model) indexes(ids []member.ID) (nodes []int) {
	for _, id := range ids {
		nodes = append(nodes, m.index[id])
	}
	return nodes
}

func (m *model) play() {
	// Each player looks at its position once a second, the players in turn.
	players, looked := int64(m.world.Players), int64(0)
	everyone := make([]int, players)
	for i := range everyone {
		everyone[i] = i
	}
	for a := range m.world.Arrivals(game.Part{Of: 1}, everyone) {
		for ; looked*int64(time.Second)/players <= int64(a.At); looked++ {
			m.now = time.Duration(looked * int64(time.Second) / players)
			m.look(int(looked%players), int(looked/players))
		}
		m.now = a.At
		m.act(a.Player, a.Action)
	}
}

func (m *model) look(player, second int) {
	was := m.fixes[player]
	fix := m.world.Locate(player, m.now)
	m.fixes[player] = fix
	returned := m.away[player]
	m.away[player] = m.knownOut(int(fix.Cell))
	arriving := fix.Cell != was.Cell || returned
	if *approach == "none" || m.oracle || !arriving && second > 0 && (second+player)%approachGap != 0 {
		return
	}
	entry := m.entry(int(fix.Cell), player)
	if entry != int(fix.Cell) {
		return // a client says nothing to a standby
	}
	announce := func(g *group) {
		way := approachAt{g, entry, m.now.Truncate(nearbyLasts)}
		if m.approached[way] >= 2 {
			return
		}
		if m.trips[entry][g.seats[0]] < *near {
			m.approached[way]++
		}
		if entry != g.seats[0] {
			m.approaches++
		}
		if m.catchUp(g, false); !m.out(entry) && !m.out(g.seats[0]) {
			g.hint = g.seats[0]
			if g.level == call.Strict {
				g.tally.Approach(m.ids[entry], m.now)
				m.decide(g)
			}
			m.handBack(g, entry)
		}
	}
	for i := range personalGroups {
		if i == 0 || *approach == "all" {
			announce(&m.personal[player*personalGroups+i])
		}
	}
	announce(&m.teams[m.world.Team(player)])
	announce(&m.tiles[fix.Tile])
}

// catchUp applies the takeovers since a group was last touched. It reports whether this call must make one itself.
func (m *model) catchUp(g *group, called bool) (inCall bool) {
	lead := func(i int) {
		g.seats[0], g.seats[i] = g.seats[i], g.seats[0]
		g.tally = placement.Tally{}
	}
	for again := true; again; {
		again = false
		for _, o := range m.outages[g.seats[0]] {
			lazy := *takeover != "eager"
			at := max(o.From+*detect, g.touched)
			if lazy {
				at = max(at, m.now)
			}
			if at > m.now || o.Until <= at || lazy && !called {
				continue
			}
			if next := slices.IndexFunc(g.seats[1:], func(s int) bool { out, _ := m.state(s, at); return !out }); next >= 0 {
				g.lender, g.touched = g.seats[0], at
				lead(next + 1)
				m.takeovers++
				g.elected = true
				again, inCall = true, lazy
				break
			}
		}
	}
	g.touched = m.now
	return inCall
}

// handBack returns a group to the owner that it was taken from, if it is used there.
func (m *model) handBack(g *group, entry int) {
	if i := slices.Index(g.seats, entry); *giveBack && i > 0 && entry == g.lender && (g.level != call.Strict || g.tally.WorthReturning(m.now)) {
		g.seats[0], g.seats[i], g.lender = g.seats[i], g.seats[0], -1
		m.moves[g.kind+" back"]++
		m.handoffs++
	}
}

func (m *model) decide(g *group) {
	if m.now < g.decided+decideGap {
		return
	}
	g.decided = m.now
	seats := make([]member.ID, 0, 5)
	for _, s := range g.seats {
		seats = append(seats, m.ids[s])
	}
	plan, ok := m.planners[g.seats[0]].Decide(placement.Group{Level: g.level, Voters: seats, Bytes: groupBytes, Tally: &g.tally}, m.now)
	if !ok {
		return
	}
	to := m.indexes(plan.Voters)
	before := m.copies
	for _, s := range to {
		if !slices.Contains(g.seats, s) {
			m.copies++
		}
	}
	if m.copies == before {
		m.handoffs++
	}
	m.moves[g.kind+" "+plan.Reason]++
	if m.now < m.world.Duration/2 {
		m.earlyMoves++
	}
	g.seats, g.lender = to, -1
}

func (m *model) act(player int, action game.Action) {
	fix := m.fixes[player]
	cell := int(fix.Cell)
	entry := m.entry(cell, player)
	ms := m.trip(cell, entry) + m.random.ExpFloat64()**noise
	site := entry
	if m.policy == placement.Regional {
		site = m.regionalOf[entry]
	}
	var g *group
	kind := "local"
	switch action {
	case game.WriteInventory, game.ReadInventory:
		g = &m.personal[player*personalGroups]
	case game.UseOther:
		g = &m.personal[player*personalGroups+1+m.random.IntN(personalGroups-1)]
	case game.Trade:
		g = &group{kind: "trade", level: call.Strict, seats: m.indexes(m.planners[entry].Birth()), touched: m.now, decided: m.now, lender: -1}
		g.hint = g.seats[0]
	case game.AddScore:
		if g = &m.teams[m.world.Team(player)]; *feeder {
			g, kind = nil, "team"
			ms += m.trip(entry, site) + m.trip(site, m.nearestLive(site, 1)[0]) + syncs()
		}
	case game.ReadScore, game.ReadPresence:
		ms += m.trip(entry, site)
	case game.UpdatePresence:
		ms += m.trip(entry, site) + m.trip(site, m.nearestLive(site, 1)[0]) + syncs()
		tile := &m.tiles[fix.Tile]
		if m.catchUp(tile, true); !m.out(site) && !m.out(tile.seats[0]) {
			tile.tally.Note(m.ids[site], m.now)
			m.decide(tile)
			m.handBack(tile, site)
		}
	}
	cause := "place"
	if g != nil {
		kind = g.kind
		var took float64
		took, cause = m.ordered(g, entry, m.world.Team(player))
		ms += took
	}
	if m.out(entry) {
		ms, cause = lost, "unnoticed outage"
	} else if entry != cell && ms < lost && cause != "two seats out" {
		cause = "own cell out"
	}
	if m.out(cell) {
		m.inCell.add(ms > deadline)
	}
	m.count(m.now, kind, cause, ms)
}

// ordered plays a call that needs the owner, and names what to blame if it is late.
func (m *model) ordered(g *group, entry, team int) (ms float64, cause string) {
	if m.oracle {
		return m.best(g, entry, team), "place"
	}
	inCall := m.catchUp(g, true)
	if *sweep && g.tally.Busy(m.now) && !m.out(g.seats[0]) &&
		slices.ContainsFunc(g.seats, func(s int) bool { out, _ := m.state(s, m.now-time.Second); return out && m.out(s) }) {
		m.decide(g)
		g.decided -= decideGap
	}
	owner := g.seats[0]
	if owner != entry && g.kind != "team" {
		m.forwarded++
	}
	if m.out(owner) || m.out(entry) {
		return lost, "unnoticed outage"
	}
	cause = "place"
	ms = m.answer(entry, owner, g.seats, !g.elected) + syncs()
	g.elected = false
	switch {
	case inCall && *takeover == "bid":
		ms, cause = m.trip(entry, owner)+m.bid(owner, g.seats)+syncs(), "takeover"
	case inCall:
		ms, cause = ms+m.majority(owner, g.seats)+syncs(), "takeover"
	case *stale && g.kind != "team" && g.hint != owner && !m.out(g.hint):
		ms, cause = ms+(m.trip(entry, g.hint)+m.trip(g.hint, owner)-m.trip(entry, owner))/2, "stale route"
	case len(slices.DeleteFunc(slices.Clone(g.seats), m.out)) <= len(g.seats)-2:
		cause = "two seats out"
	case slices.ContainsFunc(g.seats, m.out):
		cause = "a seat out"
	case g.lender >= 0:
		cause = "displaced"
	}
	g.hint = owner
	m.planners[owner].NoteReturn(&g.tally, m.ids[entry], m.now)
	g.tally.Note(m.ids[entry], m.now)
	m.decide(g)
	m.handBack(g, entry)
	return ms, cause
}

// best is the oracle's call: its partners are always the two nearest live domains, a personal group is always at its
// caller's entry or better, and a team's group is moved every ten seconds to where fewest members would be late.
func (m *model) best(g *group, entry, team int) float64 {
	mean := func(from, owner int) float64 {
		return m.trips[from][owner] + m.trips[owner][m.nearestLive(owner, 2)[1]]
	}
	owner := entry
	if g.kind != "team" {
		for _, other := range m.nearest[entry][:8] {
			if !m.out(other) && mean(entry, other) < mean(entry, owner) {
				owner = other
			}
		}
	} else {
		if m.now > g.decided+10*time.Second || m.out(g.seats[0]) {
			least := lost * lost
			for _, other := range append([]int{entry}, m.nearest[entry]...) {
				sum, commit := 0.0, mean(other, other)
				for _, p := range m.world.Members(team) {
					ms := m.trips[m.fixes[p].Cell][other] + commit + syncs() + m.RoundTrips.Jitter + *noise
					sum += ms + lost*min(max(ms-deadline+1, 0)/2, 1)
				}
				if sum < least && !m.out(other) {
					least, g.seats[0], g.decided = sum, other, m.now
				}
			}
		}
		owner = g.seats[0]
	}
	return m.trip(entry, owner) + m.trip(owner, m.nearestLive(owner, 2)[1]) + syncs()
}
