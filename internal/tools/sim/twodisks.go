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
func (p plan) withTwoBadDisks(rng *rand.Rand) plan {
	p.twoBadDisks, p.policy, p.outageLingers = true, placement.Static, 0
	p.city = smallCity(pick(rng, city.Near, city.Far), 1, 3, 4+rng.IntN(3), 1)
	for i := range p.kinds {
		if p.kinds[i].level == call.Causal {
			p.kinds[i] = groupKind{"kv", call.Strict}
		}
	}
	p.faults = slices.DeleteFunc(p.faults, func(name string) bool { return slices.Contains([]string{"move", "drain", "remove"}, name) })
	p.faults = append(p.faults, "old disk", "old disk", pick(rng, "partition", "isolate", "stop", "power cut"))
	return p
}

// placeOnFive gives every group five voters, and waits until no other voter is left.
func (w *world) placeOnFive() {
	for _, g := range w.groups {
		c := w.stranger()
		c.mustSave(c.invent(g, true))
		var voters []*machine
		for !slices.ContainsFunc(voters, func(m *machine) bool { return m.Kind == member.Regional }) {
			voters = w.drawVoters()[:5]
		}
		w.await(repairWithin, func() string {
			w.voter(g, voters...)
			if w.pass(500 * time.Millisecond); slices.ContainsFunc(voters, func(m *machine) bool {
				voter := m.disk.voterOf(g.Group)
				return voter == nil || voter.Unsettled() || len(voter.Header.Config.Voters) < 5
			}) {
				return "the group doesn't move"
			}
			return w.misplacement(g)
		})
	}
}

// accomplice gives another machine whose disk may go bad together with this one's. The root has only three voters.
func (n *nemesis) accomplice(m *machine) *machine {
	return pick(n.rand, slices.DeleteFunc(slices.Clone(n.machines), func(other *machine) bool {
		return other == m || other.Kind == member.Regional && m.Kind == member.Regional
	})...)
}

// mostOfAGroup reports whether two machines are no minority of some group, by the newest config on any disk.
// A repair gives a group three voters if too few nodes are in reach for five.
func (w *world) mostOfAGroup(a, b *machine) bool {
	return slices.ContainsFunc(w.groups, func(g *group) bool {
		var newest state.Config
		for _, m := range w.machines {
			var voter core.Voter
			record, _ := m.disk.Get(keyspace.Voter.Key(g.String()))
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
func (n *nemesis) loseSecondDisk(first *machine) (start func()) {
	m, replacement := n.accomplice(first), newDisk()
	if copies := n.copies[m]; n.chance(0.85) {
		replacement = pick(n.rand, copies[0], copies[len(copies)-1], pick(n.rand, copies...)).afterCrash(0)
	}
	if n.mostOfAGroup(first, m) {
		n.stats["second disks spared"]++
		return first.start
	}
	n.stats["pairs of disks lost"]++
	m.replaceDisk(replacement)
	for _, m := range []*machine{first, m} {
		if n.chance(0.7) {
			m.watermark.Run = 0
		}
	}
	return func() {
		first.start()
		m.start()
	}
}
