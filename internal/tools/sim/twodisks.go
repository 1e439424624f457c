package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// TwoDisksFrom is the first of the seeds in which every user's group keeps five voters, and two disks at a time may go back or be lost.
const TwoDisksFrom = 1 << 32

// withTwoBadDisks leaves out all that could give a group three voters, and causal groups, whose writes are saved on two disks.
func (p Plan) withTwoBadDisks(rng *rand.Rand) Plan {
	p.twoBadDisks, p.Policy, p.outageLingers = true, placement.Static, 0
	p.meddles = false // with groups that have three voters
	p.City = SmallCity(Pick(rng, city.Near, city.Far), 1, max(3, p.leastRegionals), 4+rng.IntN(3), 1)
	for i := range p.Kinds {
		if p.Kinds[i] == (GroupKind{trader, call.Causal}) {
			p.Kinds[i].Level = call.Bounded
		} else if p.Kinds[i].Level == call.Causal {
			p.Kinds[i] = GroupKind{"kv", call.Strict}
		}
	}
	p.Faults = slices.DeleteFunc(p.Faults, func(name string) bool { return slices.Contains([]string{"move", "drain", "remove"}, name) })
	p.Faults = append(p.Faults, "old disk", "old disk", Pick(rng, "partition", "isolate", "stop", "power cut"))
	return p
}

// placeOnFive gives every group five voters, and waits until no other voter is left.
func (w *World) placeOnFive() {
	for _, g := range w.Groups {
		c := w.Stranger()
		c.MustSave(c.Invent(g, true))
		var voters []*Machine
		if w.backstops {
			voters = w.drawBackstopped()
		}
		for !slices.ContainsFunc(voters, func(m *Machine) bool { return m.Kind == member.Regional }) {
			voters = w.drawVoters()[:5]
		}
		w.Await(RepairWithin, func() string {
			w.Voter(g, voters...)
			if w.Pass(500 * time.Millisecond); slices.ContainsFunc(voters, func(m *Machine) bool {
				voter := m.Disk.VoterOf(g.Group)
				return voter == nil || voter.Unsettled() || len(voter.Header.Config.Voters) < 5
			}) {
				return "the group doesn't move"
			}
			return w.Misplacement(g)
		})
	}
}

// accomplice gives another machine whose disk may go bad together with this one's. The root has only three voters.
func (n *Nemesis) accomplice(m *Machine) *Machine {
	return Pick(n.Rand, slices.DeleteFunc(slices.Clone(n.Machines), func(other *Machine) bool {
		return other == m || other.Kind == member.Regional && m.Kind == member.Regional
	})...)
}

// mostOfAGroup reports whether two machines are no minority of some group, by the newest config on any disk.
// A repair gives a group three voters if too few nodes are in reach for five.
func (w *World) mostOfAGroup(a, b *Machine) bool {
	return slices.ContainsFunc(w.Groups, func(g *TrackedGroup) bool {
		var newest state.Config
		for _, m := range w.Machines {
			var voter core.Voter
			record, _ := m.Disk.Get(keyspace.Voter.Key(g.String()))
			if wire.Decode(record, &voter) == nil && voter.Header.Config.Number > newest.Number { // it may be damaged
				newest = voter.Header.Config
			}
		}
		return !newest.Quorum(func(voter state.VoterID) bool {
			return voter.Node != member.IDOf(a.Name) && voter.Node != member.IDOf(b.Name)
		})
	})
}

// loseSecondDisk puts back a copy of another machine's disk, or wipes it. Either machine may have been booted.
func (n *Nemesis) loseSecondDisk(first *Machine) (start func()) {
	m, replacement := n.accomplice(first), NewDisk()
	if copies := n.copies[m]; n.Chance(0.85) {
		replacement = Pick(n.Rand, copies[0], copies[len(copies)-1], Pick(n.Rand, copies...)).AfterCrash(0)
	}
	if n.mostOfAGroup(first, m) {
		n.Stats["second disks spared"]++
		return first.Start
	}
	n.Stats["pairs of disks lost"]++
	m.ReplaceDisk(replacement)
	for _, m := range []*Machine{first, m} {
		if n.Chance(0.7) {
			m.Watermark.Run = 0
		}
	}
	return func() {
		first.Start()
		m.Start()
	}
}
