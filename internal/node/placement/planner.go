// Package placement decides where groups live: measurements in, plans out.
//
// Each node has one Planner and places the groups that it owns. Nothing here reads a clock, draws a
// random number or depends on map order, and nothing here bears on safety: a bad plan costs only time.
// A Planner is not safe for concurrent use. Callers must not change the slices of IDs that it returns
// from Neighbours, Watchers and Watched.
package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// Policy is a rule for choosing a group's place.
type Policy string

// Follow is the product; the others are baselines to measure it against.
const (
	Follow   Policy = "follow"   // move when callers gain enough
	Static   Policy = "static"   // stay where born
	Regional Policy = "regional" // regionals only
	Greedy   Policy = "greedy"   // always chase the last caller
)

// ParsePolicy accepts a policy's name. The empty name is Follow.
func ParsePolicy(name string) (Policy, error) {
	switch policy := Policy(name); policy {
	case "":
		return Follow, nil
	case Follow, Static, Regional, Greedy:
		return policy, nil
	}
	return "", fmt.Errorf("unknown placement policy %q: use follow, static, regional or greedy", name)
}

// Health is what a node believes about the others, and about itself.
type Health interface {
	Up(member.ID) bool              // not believed down just now
	Lost(member.ID) bool            // down so long that its voters should be replaced
	Full(member.ID) bool            // under CPU, memory or disk pressure
	Strain(member.ID) time.Duration // as the node last told of it; see Planner.Feel
}

// Group is what an owner knows about one of its groups.
type Group struct {
	Level    call.Level
	System   bool        // one of the platform's own, which live on regionals
	Voters   []member.ID // the voters, this node among them
	Backstop member.ID   // or zero
	Dead     []member.ID // voters lost with their disk; their nodes may be used again
	Short    []member.ID // voters whose disks are nearly full
	Bytes    int64
	Tally    *Tally // nil for a group whose callers are not known

	Deadline time.Duration // its function's; zero is the default
	Leisure  bool          // its owner has no other change of voters under way
	Noise    float64       // from 0 to 1: how far slow hosts make any work cost other calls their time
	Patient  bool          // its missing voter will be replaced in its turn, and is until then only down
}

// Plan is where a group should live. A node named both here and in Group.Dead needs a new voter.
type Plan struct {
	Voters []member.ID // the owner first, then in order of succession. A sixth is the backstop
	Reason string
}

// The reasons for a Plan.
const (
	ReasonRepair      = "repair" // a voter is missing, or on a node that must give it up
	ReasonShed        = "shed"   // the owner is under pressure, or a voter is short of disk
	ReasonOutage      = "outage" // calls are late for as long as some voters are down
	ReasonLate        = "late"   // calls are about to miss their deadline
	ReasonCloser      = "closer" // calls are on time, but have settled somewhere else
	ReasonReconfigure = "reseat" // the owner stays, with better partners
	ReasonChase       = "chase"  // Greedy's only reason
)

// Planner places the groups of one node.
type Planner struct {
	policy     Policy
	selfID     member.ID
	health     Health
	conditions call.Conditions
	backstops  bool

	indexed  *atlas
	gauges   map[member.ID]*gauge
	model    model
	fits     int // counts the model's changes
	budget   budget
	pressure pressure
	waits    waits
	pings    int
	// The counts of those at which the model is next fitted, and from which a gauge may have it fitted sooner.
	refitAt, hastenFrom int
}

// NewPlanner returns the planner of node self.
func NewPlanner(policy Policy, self member.ID, health Health) *Planner {
	if policy == "" {
		policy = Follow
	}
	return &Planner{
		policy: policy, selfID: self, health: health, conditions: call.UsualConditions, gauges: map[member.ID]*gauge{}, model: prior,
		indexed: newAtlas(), waits: waits{overhead: leastOverhead, shortcutFrom: longWay},
	}
}

// SetMembers replaces the list of nodes.
func (p *Planner) SetMembers(members []member.Member) {
	p.indexed = newAtlas()
	// In this order, each goes at the end of its lists.
	p.UpdateMembers(slices.SortedFunc(slices.Values(members), func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) }))
}

// UpdateMembers takes in the members that have joined or changed, in the order of their changes.
func (p *Planner) UpdateMembers(members []member.Member) {
	changed := false
	for i := range members {
		changed = p.indexed.update(&members[i], p.gauges[members[i].ID]) || changed
	}
	if changed {
		p.indexed.resurvey(p.selfID)
		p.refit()
	}
}

func (p *Planner) atlas() *atlas { return p.indexed }

// birthBias keeps a new group at its entry unless another owner is clearly better.
const birthBias = 7.5

// Birth gives the first voters of a group that was first called here, owner first.
// It gives nil if the cluster cannot voter a group yet.
func (p *Planner) Birth() []member.ID { return p.BirthFor(0) }

// BirthFor is Birth for a function that states a deadline.
func (p *Planner) BirthFor(deadline time.Duration) []member.ID {
	self := p.atlas().self
	if self == nil {
		// A node that is removed, or has yet to join, still passes calls on. The group will follow its callers.
		return p.SystemVoters(uint64(p.selfID), 3)
	}
	s := search{Planner: p, demand: demandAt(self), deadline: deadline, regionalsOnly: p.policy == Regional}
	for _, s.desperate = range []bool{false, true} {
		var best choice
		if s.mayOwn(self) {
			s.offerMenu(&best, self)
		}
		if best.size == 0 || p.policy == Follow {
			to := s.anywhere()
			if to.owner() != self {
				to.cost += birthBias
			}
			if best.size == 0 || to.size > 0 && to.cost < best.cost {
				best = to
			}
		}
		if best.size > 0 {
			return best.ids()
		}
	}
	return nil
}

// Voter gives the voters for a forced move of g to owner. It gives nil if that node can take no voter.
func (p *Planner) Voter(owner member.ID, g Group) []member.ID {
	n := p.atlas().byID[owner]
	if n == nil || !n.active || g.System && n.edge {
		return nil
	}
	s := search{Planner: p, demand: demandAt(n)}
	s.begin(g)
	for _, s.desperate = range []bool{false, true} {
		if l := s.around(n); l.size > 0 {
			return l.ids()
		}
	}
	return nil
}
