package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

// world is a city whose nodes all share one view of health.
type world struct {
	city             *city.City
	policy           placement.Policy
	members          []member.Member
	down, lost, full map[member.ID]bool
	strain           time.Duration // of every node
	queues           time.Duration // the mean wait of a ping, beyond the usual
	planners         map[member.ID]*placement.Planner
	random           *rand.Rand
	now              time.Duration
}

func (w *world) Up(id member.ID) bool           { return !w.down[id] && !w.lost[id] }
func (w *world) Lost(id member.ID) bool         { return w.lost[id] }
func (w *world) Full(id member.ID) bool         { return w.full[id] }
func (w *world) Strain(member.ID) time.Duration { return w.strain }

func newWorld(t testing.TB, trips city.RoundTrips, edges int, policy placement.Policy) *world {
	t.Helper()
	return worldOf(t, city.Sized(trips, edges), policy)
}

func worldOf(t testing.TB, spec city.Spec, policy placement.Policy) *world {
	t.Helper()
	c, err := spec.Generate()
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		city: c, policy: policy, random: rand.New(rand.NewPCG(1, 2)), planners: map[member.ID]*placement.Planner{},
		down: map[member.ID]bool{}, lost: map[member.ID]bool{}, full: map[member.ID]bool{},
	}
	for _, n := range c.Nodes {
		w.members = append(w.members, member.Member{Profile: n, ID: member.IDOf(n.Name), DiskID: 1, Standing: member.Active})
	}
	return w
}

func (w *world) member(id member.ID) *member.Member {
	return &w.members[slices.IndexFunc(w.members, func(m member.Member) bool { return m.ID == id })]
}

func (w *world) roundTrip(a, b member.ID) time.Duration {
	return w.city.RoundTrip(w.member(a).Profile, w.member(b).Profile)
}

// planner gives a node's planner, which has pinged its neighbours over a noisy network.
func (w *world) planner(id member.ID) *placement.Planner {
	if w.planners[id] == nil {
		p := placement.NewPlanner(w.policy, id, w)
		p.SetMembers(w.members)
		for _, peer := range p.Neighbours() {
			for range 8 {
				noise := w.random.Float64()*float64(w.city.Jitter()) + w.random.ExpFloat64()*float64(time.Millisecond/2+w.queues)
				p.Observe(peer, w.roundTrip(id, peer)+time.Duration(noise), 0)
			}
		}
		w.planners[id] = p
	}
	return w.planners[id]
}

// edgesFrom lists the edges of a node's metro, nearest first.
func (w *world) edgesFrom(id member.ID) []member.ID {
	var edges []member.ID
	for _, m := range w.members {
		if m.Kind == member.Edge && m.Metro == w.member(id).Metro {
			edges = append(edges, m.ID)
		}
	}
	slices.SortStableFunc(edges, func(a, b member.ID) int { return int(w.roundTrip(id, a) - w.roundTrip(id, b)) })
	return edges
}

func (w *world) count(voters []member.ID, kind member.Kind) (n int) {
	for _, id := range voters {
		if w.member(id).Kind == kind {
			n++
		}
	}
	return n
}

// group is carried from owner to owner as a node would carry it.
type group struct {
	placement.Group
	*world
	moves int
}

func (w *world) born(at member.ID, level call.Level) *group {
	return &group{world: w, Group: placement.Group{Level: level, Voters: w.planner(at).Birth(), Bytes: 4096, Tally: &placement.Tally{}}}
}

func (g *group) owner() member.ID { return g.Voters[0] }

func (g *group) decide() (placement.Plan, bool) {
	plan, ok := g.planner(g.owner()).Decide(g.Group, g.now)
	if ok {
		g.moves++
		g.Voters, g.Dead = plan.Voters, nil
		*g.Tally = placement.ReadTally(g.Tally.Append(nil, g.now), g.now)
	}
	return plan, ok
}

func (g *group) call(entry member.ID, after time.Duration) {
	g.now += after
	g.Tally.Note(entry, g.now)
	g.decide()
}

func (g *group) approach(entry member.ID, after time.Duration) {
	g.now += after
	g.Tally.Approach(entry, g.now)
	g.decide()
}

// delay is the network's part in a call from entry.
func (g *group) delay(entry member.ID) time.Duration {
	var trips, votes []time.Duration
	hop := g.roundTrip(entry, g.owner())
	for _, voter := range g.Voters {
		trips = append(trips, g.roundTrip(g.owner(), voter))
		votes = append(votes, (hop+g.roundTrip(g.owner(), voter)+g.roundTrip(voter, entry))/2)
	}
	slices.Sort(trips)
	slices.Sort(votes)
	if long := hop + trips[len(trips)/2]; long < 10*time.Millisecond {
		return long
	}
	return max(hop, votes[len(votes)/2])
}

var (
	home     = member.IDOf("n-e01")
	abroad   = member.IDOf("s-e01")
	noDelay  = city.RoundTrips{}
	policies = []placement.Policy{placement.Follow, placement.Static, placement.Regional, placement.Greedy}
)

const onTime = 16 * time.Millisecond
