package placement

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
)

// What a candidate for a voter pays on top of its round trip, in milliseconds.
const (
	newVoterCost   = 0.75 // a voter that exists needs no copy
	perKmCost      = 0.02 // where round trips are all alike, partners stay the same few
	standbyGain    = 3    // it saves a hop when the owner is out. Its twins are as near, and noise would choose among them
	regionalSpread = 1.5
	smallVoterCost = 0.5
	fullCost       = 100
	downCost       = 1e4
)

const (
	ownersNearCentre = 12
	crowdsOwners     = 4  // of those, beside its voters
	polishCalls      = 20 // a crowd that will make fewer isn't worth the search
	polishedDrafts   = 3
)

// search looks for a good layout for one group.
type search struct {
	*Planner
	demand        demand
	held          layout // the voters that the group may keep
	bytes         int64
	deadline      time.Duration // zero is the default
	calls         float64       // that a move must pay for itself in; zero if it needn't
	noise         float64       // see Group
	optional      bool          // calls are on time without the move
	regionalsOnly bool
	spreadMetros  bool
	leastVoters   int
	noBackstop    bool
	desperate     bool // nodes that are down or full will do
}

// begin fits the search to a group.
func (s *search) begin(g Group) {
	s.regionalsOnly, s.spreadMetros = g.System || s.policy == Regional, g.System
	s.bytes, s.deadline, s.noise = g.Bytes, g.Deadline, g.Noise
	a := s.atlas()
	if a.self != nil && a.self.active {
		s.held.add(a.self)
	}
	stays := func(n *node) bool {
		return n != nil && n.active && !s.held.has(n) && (g.Patient || !slices.Contains(g.Dead, n.id) && !s.health.Lost(n.id))
	}
	for _, id := range g.Voters {
		if n := a.byID[id]; stays(n) && s.held.size < maxVoters {
			s.held.add(n)
		}
	}
	if n := a.byID[g.Backstop]; stays(n) && !s.held.hasRegional() {
		s.held.backstop = n
	}
}

func (s *search) up(n *node) bool { return n.id == s.selfID || s.health.Up(n.id) }

func (s *search) mayOwn(n *node) bool {
	return n.active && (!n.edge || !s.regionalsOnly) && s.up(n) && (s.desperate || !s.health.Full(n.id))
}

// extend adds the best voter of the pool to l, if it has one.
func (s *search) extend(l *layout, pool []*node, perDomain int) bool {
	owner := l.owner()
	standby := s.atlas().standbyOf(owner)
	next := cheapest(pool, func(n *node) float64 {
		if !n.active || l.has(n) {
			return never
		}
		cost := s.roundTrip(owner, n) + l.crowding(n, perDomain)
		if s.spreadMetros {
			cost += l.metroCrowding(n)
		}
		if n.edge {
			// The partners must be near each other too, for when one of them takes over.
			for _, voter := range l.nodes()[1:] {
				if voter.edge {
					cost += s.roundTrip(voter, n) / 2
				}
			}
			cost += perKmCost*owner.at.km(n.at) + smallVoterCost*n.smallness
			if n == standby {
				cost -= standbyGain
			}
			with := *l
			with.add(n)
			cost += s.domainCost(&with)
		} else {
			cost += regionalSpread * regionalOrder(owner, n)
		}
		held := s.held.keeps(n)
		if !held {
			cost += newVoterCost
			if !n.edge {
				cost += regionalSpread
			}
		}
		if s.health.Full(n.id) && (!held || n.id == s.selfID) {
			cost += fullCost
		}
		if !s.up(n) {
			return unless(!s.desperate && !held, cost+downCost)
		}
		return cost
	})
	if next != nil {
		l.add(next)
	}
	return next != nil
}

// sound reports whether l may be planned: a regional among its voters, a majority of them up,
// and no majority in one domain unless the cluster leaves no choice.
func (s *search) sound(l *layout) bool {
	up := 0
	for _, n := range l.nodes() {
		if s.up(n) {
			up++
		}
	}
	return l.complete() && up > l.size/2 && !s.lopsided(l)
}

// lopsided reports whether one domain has most of l's voters, though the cluster leaves a choice.
func (s *search) lopsided(l *layout) bool {
	return slices.ContainsFunc(l.nodes(), func(n *node) bool { return l.inDomainOf(n) > l.size/2 }) && (l.size > 3 || s.hasThirdDomain(l.owner()))
}

// hasThirdDomain reports whether owner could have two partners, a regional among them, with no domain used twice.
func (s *search) hasThirdDomain(owner *node) bool {
	a := s.atlas()
	pool := a.regionals
	if !s.regionalsOnly {
		pool = slices.Concat(pool, a.partnersOf(owner))
	}
	l := layoutOf(owner)
	for _, n := range pool {
		if n.active && l.size < 3 && l.inDomainOf(n) == 0 {
			l.add(n)
		}
	}
	return l.size == 3 && l.hasRegional()
}

// choice keeps the cheapest layout offered to it.
type choice struct {
	layout
	cost float64
}

func (s *search) offer(best *choice, l layout) {
	if l.size < s.leastVoters || !s.sound(&l) {
		return
	}
	s.order(&l)
	cost := s.cost(&l, &s.demand) + s.copyCost(s.copies(&l))
	for _, n := range l.nodes() {
		if !s.up(n) {
			cost += leastCopyCost
		}
	}
	if best.size == 0 || cost < best.cost {
		*best = choice{l, cost}
	}
}

// order puts first among the successors the one that would serve the callers best without the owner.
func (s *search) order(l *layout) {
	var costs [maxVoters]float64
	var successors [maxVoters]quorum
	for i := 1; i < l.size; i++ {
		successors[i] = s.quorumOf(l, i, 0)
	}
	for _, c := range s.demand.callers() {
		entry := c.entry
		if entry == l.owner() {
			entry = cmp.Or(s.atlas().standbyOf(entry), entry)
		}
		from := s.tripsFrom(entry, l)
		for i := 1; i < l.size; i++ {
			costs[i] += c.share * successors[i].delay(&from)
		}
	}
	for i := 2; i < l.size; i++ {
		for j := i; j > 1 && costs[j] < costs[j-1]; j-- {
			costs[j], costs[j-1] = costs[j-1], costs[j]
			l.voters[j], l.voters[j-1] = l.voters[j-1], l.voters[j]
		}
	}
}

// copies counts the replicas of l that the group does not hold yet.
func (s *search) copies(l *layout) int {
	count := 0
	for _, n := range l.nodes() {
		if !s.held.keeps(n) {
			count++
		}
	}
	if l.backstop != nil && !s.held.keeps(l.backstop) {
		count++
	}
	return count
}

// offerHandoff offers the voters that the group has, if owner is among them.
func (s *search) offerHandoff(best *choice, owner *node) {
	same := s.held
	if i := slices.Index(same.nodes(), owner); i >= 0 && same.complete() {
		same.voters[0], same.voters[i] = same.voters[i], same.voters[0]
		s.offer(best, same)
	}
}

// offerRefill offers the voters that the group has, with new ones to make up its number of voters.
func (s *search) offerRefill(best *choice, voters int) {
	a := s.atlas()
	pool := a.regionals
	if !s.regionalsOnly {
		pool = slices.Concat(pool, a.partnersOf(a.self))
	}
	size := 3
	if max(voters, s.held.size) > 3 {
		size = 5
	}
	l := s.held
	if l.backstop = nil; size == maxVoters {
		s.offerBackstopped(best, l, a.partnersOf(a.self))
	}
	if (l.hasRegional() || l.size < size && s.extend(&l, a.regionals, size/2)) && s.fill(&l, size, pool, size/2) {
		s.offer(best, l)
	}
}

// offerBackstopped makes up five edges, and gives them the regional that would have voted.
func (s *search) offerBackstopped(best *choice, l layout, edges []*node) {
	anchored := layoutOf(l.owner())
	if !s.backstops || s.noBackstop || s.regionalsOnly || l.hasRegional() || !s.extend(&anchored, s.atlas().regionals, 1) {
		return
	}
	// One that is near enough had better vote. But five edges that lose their backstop need no more than another.
	if l.backstop = anchored.voters[1]; (l.size == maxVoters || !s.timely(l.owner(), l.backstop)) && s.fill(&l, maxVoters, edges, 2) {
		s.offer(best, l)
	}
}

// offerMenu offers each kind of replica set that owner could lead.
func (s *search) offerMenu(best *choice, owner *node) {
	a := s.atlas()
	if !s.health.Full(s.selfID) {
		s.offerHandoff(best, owner)
	}
	anchored := layoutOf(owner)
	if owner.edge && !s.extend(&anchored, a.regionals, 1) {
		return
	}
	if l := anchored; s.fill(&l, 3, a.regionals, 1) {
		s.offer(best, l)
	}
	if s.regionalsOnly || !owner.edge && best.size > 0 {
		return
	}
	edges := append(make([]*node, 0, partnerEdges+maxVoters), a.partnersOf(owner)...)
	for _, n := range s.held.nodes() {
		if n.edge {
			edges = append(edges, n)
		}
	}
	if !owner.edge {
		s.extend(&anchored, a.regionals, 1)
	}
	for _, kind := range [...]struct{ size, perDomain int }{{3, 1}, {5, 1}, {5, 2}} {
		if l := anchored; s.fill(&l, kind.size, edges, kind.perDomain) {
			s.offer(best, l)
		}
	}
	s.offerBackstopped(best, layoutOf(owner), edges)
}

func (s *search) fill(l *layout, size int, pool []*node, perDomain int) bool {
	for l.size < size {
		if !s.extend(l, pool, perDomain) {
			return false
		}
	}
	return true
}

// around gives the best layout with the given owner.
func (s *search) around(owner *node) choice {
	var best choice
	s.offerMenu(&best, owner)
	return best
}

// anywhere gives the best layout with any owner.
func (s *search) anywhere() choice {
	var best choice
	s.offerAll(&best)
	return best
}

// ideal is the best that can be done for calls from one entry while all nodes are well. Most groups have one caller,
// so remembering it saves nearly every search.
type ideal struct {
	layout
	cost     float64
	fits     int // of the model that it rests on
	deadline time.Duration
}

type allWell struct{}

func (allWell) Up(member.ID) bool              { return true }
func (allWell) Lost(member.ID) bool            { return false }
func (allWell) Full(member.ID) bool            { return false }
func (allWell) Strain(member.ID) time.Duration { return 0 }

func (s *search) idealFor(entry *node) ideal {
	i := slices.IndexFunc(entry.ideals, func(known ideal) bool { return known.deadline == s.deadline })
	if i < 0 {
		i, entry.ideals = len(entry.ideals), append(entry.ideals, ideal{})
	}
	if known := &entry.ideals[i]; known.size == 0 || known.fits != s.fits {
		well := *s.Planner
		well.health = allWell{}
		fresh := search{Planner: &well, demand: demandAt(entry), deadline: s.deadline, regionalsOnly: s.policy == Regional}
		var best choice
		fresh.offerNear(&best)
		*known = ideal{best.layout, best.cost - leastCopyCost*float64(fresh.copies(&best.layout)), s.fits, s.deadline}
	}
	return entry.ideals[i]
}

// detour stands in for an ideal whose owner is full or down. A node that is overloaded needs it for every birth
// and every group that it sheds, and a search for each would keep it overloaded.
type detour struct {
	layout
	until time.Duration // when the pressure is next judged
}

// bestFor gives the ideal for one entry, or the detour.
func (s *search) bestFor(entry *node) layout {
	usable := func(l layout) bool { return l.size > 0 && s.mayOwn(l.owner()) }
	if l := s.idealFor(entry).layout; usable(l) || s.desperate {
		return l
	}
	if !usable(entry.detour.layout) || entry.detour.until != s.pressure.judgeAt {
		fresh := search{Planner: s.Planner, demand: demandAt(entry), regionalsOnly: s.policy == Regional}
		var best choice
		fresh.offerNear(&best)
		entry.detour = detour{best.layout, s.pressure.judgeAt}
	}
	return entry.detour.layout
}

// offerAll offers every layout worth a look.
func (s *search) offerAll(best *choice) {
	if s.demand.size == 1 {
		l := s.bestFor(s.demand.list[0].entry)
		if owner := l.owner(); owner != nil && s.mayOwn(owner) {
			if slices.ContainsFunc(l.nodes(), func(n *node) bool { return !s.mayOwn(n) }) || l.backstop != nil && !s.mayOwn(l.backstop) {
				s.offerMenu(best, owner)
			} else {
				s.offer(best, s.keepRegional(l))
				s.offerHandoff(best, owner)
			}
			for _, voter := range s.held.nodes() {
				if voter != owner && s.mayOwn(voter) && !s.health.Full(s.selfID) {
					s.offerHandoff(best, voter)
				}
			}
			if best.size > 0 {
				return
			}
		}
	}
	s.offerNear(best)
}

// offerNear offers the layouts whose owner is a voter, an edge near the callers, or a regional.
func (s *search) offerNear(best *choice) {
	a := s.atlas()
	centre := s.centre()
	near := a.nearbyOf(centre)
	regional := cheapest(a.regionals, func(n *node) float64 {
		return unless(!s.mayOwn(n), s.roundTrip(centre, n)+regionalSpread*regionalOrder(centre, n))
	})
	owners := slices.Concat([]*node{centre}, s.held.nodes(), near[:min(len(near), ownersNearCentre)], []*node{regional})
	if s.demand.size > 1 { // a crowd is reviewed often, and seldom gains by an owner that is far from it
		owners = slices.Concat(s.nearestToCallers(owners), s.held.nodes(), []*node{regional})
	}
	var drafts []choice
	for i, n := range owners {
		if n != nil && s.mayOwn(n) && !slices.Contains(owners[:i], n) {
			if draft := s.around(n); draft.size > 0 {
				drafts = append(drafts, draft)
			}
		}
	}
	slices.SortStableFunc(drafts, func(a, b choice) int { return cmp.Compare(a.cost, b.cost) })
	for i, draft := range drafts[:min(len(drafts), polishedDrafts)] {
		if s.demand.size == 1 || i == 0 && s.calls >= polishCalls {
			s.polish(&draft)
		}
		s.offer(best, draft.layout)
	}
}

func (s *search) nearestToCallers(owners []*node) []*node {
	var fit []*node
	for _, n := range owners {
		if n != nil && s.mayOwn(n) && !slices.Contains(fit, n) {
			fit = append(fit, n)
		}
	}
	return cheapestFew(fit, crowdsOwners, s.meanHop)
}

// meanHop is the round trip from the callers to a node.
func (s *search) meanHop(to *node) (ms float64) {
	for _, from := range s.demand.callers() {
		ms += from.share * s.roundTrip(from.entry, to)
	}
	return ms
}

// polish swaps one partner at a time while that lowers the cost.
func (s *search) polish(c *choice) {
	for before := never; c.cost < before; {
		before = c.cost
		for _, partner := range s.atlas().partnersOf(c.owner()) {
			for i, l := 1, c.layout; i < l.size && !l.has(partner) && s.mayOwn(partner); i++ {
				if swapped := l; l.voters[i].edge {
					swapped.voters[i] = partner
					s.offer(c, swapped)
				}
			}
		}
	}
}

// keepRegional saves a copy where the group already has a regional as good as that of l.
func (s *search) keepRegional(l layout) layout {
	kept := func(n *node) *node {
		for _, held := range append(slices.Clip(s.held.nodes()), s.held.backstop) {
			if n != nil && held != nil && !held.edge && !n.edge && held.metro == n.metro && !l.has(held) && !s.held.keeps(n) {
				return held
			}
		}
		return n
	}
	for i := 1; i < l.size; i++ {
		l.voters[i] = kept(l.voters[i])
	}
	l.backstop = kept(l.backstop)
	return l
}

// centre is the entry nearest to all callers.
func (s *search) centre() *node {
	var centre *node
	least := never
	for _, from := range s.demand.callers() {
		if hop := s.meanHop(from.entry); hop < least {
			centre, least = from.entry, hop
		}
	}
	return centre
}
