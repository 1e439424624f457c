package core

import (
	"slices"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// An idle group sends nothing, so a replica that its owner leaves behind would stay behind. The owner therefore stores a debt to it, which lasts
// until that replica has answered, whatever restarts and evictions come between. returns.go pays them. A replica that keeps up costs no key.

// A debt is to the replica of a group on some disk.
type debt struct {
	group state.Group
	disk  state.VoterID // with no serial
	rank  uint8         // from one. The lowest are paid first
}

const (
	rankBits = 3
	// A replica that missed its birth may not exist, and after a boot it then couldn't stand in for another.
	birthRank = 1
	// The others rank by their place in the order of succession, and the last stands for all the rest.
	firstRank, lastRank = 2, 4
)

// costByRank is what a group takes of the pace.
var costByRank = [1 << rankBits]int{birthRank: 1, firstRank: 1, 2, 4}

func diskOf(voter state.VoterID) state.VoterID {
	return state.VoterID{Node: voter.Node, Incarnation: voter.Incarnation}
}

func (d debt) key() []byte {
	return keyspace.Debt.Numbered(uint64(d.disk.Node)<<32|uint64(d.disk.Incarnation)<<rankBits|uint64(d.rank), string(d.group))
}

func debtAt(key []byte) debt {
	n, group := keyspace.Split(key)
	return debt{state.Group(group), state.VoterID{Node: member.ID(n >> 32), Incarnation: uint32(n) >> rankBits}, uint8(n % (1 << rankBits))}
}

// debts visits those from one key to another, until told to stop.
func (t *Table) debts(from, to []byte, visit func(debt) bool) {
	t.Disk.Scan(from, to, func(key, _ []byte) bool { return visit(debtAt(key)) })
}

// MissedBirths lists, by group, the nodes that may have no replica of it yet.
func MissedBirths(disk env.Reader) map[state.Group][]member.ID {
	missed := map[state.Group][]member.ID{}
	disk.Scan(keyspace.Debt.Start(), keyspace.Debt.End(), func(key, _ []byte) bool {
		if d := debtAt(key); d.rank == birthRank {
			missed[d.group] = append(missed[d.group], d.disk.Node)
		}
		return true
	})
	return missed
}

// skip leaves a link's replica behind for now.
func (r *Replica) skip(k *link) {
	t, config := r.table, &r.Header.Config
	if k.skipped || k.isCopy() || !config.Keeps(k.voter) || t.Retired(k.voter) || mutant.On("a replica that is left behind stays behind") {
		return
	}
	if k.skipped = true; k.debtRank == 0 {
		if place := slices.Index(config.Voters, k.voter); k.base.Seq == 0 {
			k.debtRank = birthRank
		} else if k.debtRank = lastRank; place >= 0 {
			k.debtRank = min(uint8(firstRank+place), lastRank)
		}
		t.Disk.Set(r.debtTo(k).key(), nil)
		t.DirtyLazily()
	}
	t.returns.owe(r.debtTo(k))
}

func (r *Replica) debtTo(k *link) debt { return debt{r.Group, diskOf(k.voter), k.debtRank} }

// settleDebt follows an answer. Should a later update go unanswered, the debt is stored again.
func (r *Replica) settleDebt(k *link) {
	level := k.sentSeq != 0 && k.Match >= k.sentSeq || k.debtRank == birthRank && k.Match > 0 // a busy group always has an update on its way
	if k.debtRank != 0 && !k.skipped && k.transfer == nil && level {
		r.table.Disk.Delete(r.debtTo(k).key())
		k.debtRank = 0
	}
}

// The costs, in small groups, of reading a replica back from the disk, and of an election.
const loadCost, electionCost = 4, 16

// pay takes the next step towards the end of a debt, and gives its cost in small groups.
func (t *Table) pay(d debt) (cost int) {
	r := t.resident.get(d.group)
	if r == nil {
		if t.Peek(d.group, func(stored *Voter) {
			if t.owedBy(stored, d).Node != 0 {
				cost = loadCost
			}
		}); cost == 0 {
			t.Disk.Delete(d.key())
			return 1
		}
		r = t.Get(d.group)
	}
	switch voter := t.owedBy(&r.Voter, d); {
	case voter.Node == 0:
		t.Disk.Delete(d.key())
	case r.Owns():
		cost += r.payBy(r.lead.link(voter), d)
	case r.Sound() && !r.Changing() && r.QuorumInReach() && !mutant.On("a restart forgives all debts"):
		if t.Listener.Touch(r.Group); r.Header.Position.Ballot.Owner != t.Self { // the group's owner will feed its backstop, or note that it can't
			t.Disk.Delete(d.key())
		}
		cost += electionCost
	}
	return cost
}

// owedBy gives the replica that a debt is to, or none if that is gone. Nor is it owed once another node has written, since that one stores its own debts.
// But that one may crash first, and no election brings a backstop up to date before it is needed. So a debt to it is passed on by a touch.
func (t *Table) owedBy(own *Voter, d debt) state.VoterID {
	h := &own.Header
	toBackstop := diskOf(h.Config.Backstop) == d.disk && !mutant.On("a takeover forgives a debt to a backstop")
	if (h.Position.Ballot.Owner == t.Self || toBackstop) && !t.Retired(d.disk) {
		for _, voter := range h.Config.Replicas() {
			if diskOf(voter) == d.disk {
				return voter
			}
		}
	}
	return state.VoterID{}
}

func (r *Replica) payBy(k *link, d debt) (cost int) {
	switch {
	case k == noLink: // its election isn't over
	case k.gone || k.Match >= r.Header.Position.Seq || k.debtRank != 0 && k.debtRank != d.rank:
		if r.table.Disk.Delete(d.key()); k.debtRank == d.rank {
			k.debtRank, k.skipped = 0, false
		}
	case !k.skipped && (k.owes() || k.transfer != nil): // a call is catching it up
		k.debtRank = d.rank
	case !r.table.withholds(r.Group, k.voter.Node):
		bytes := r.worthSending(k)
		if steps, ok := r.stepsBetween(k.base, r.Header.Base); ok {
			bytes = sizeOf(steps)
		}
		k.debtRank, k.skipped, k.itsTurn = d.rank, false, true
		r.Refresh()
		return 1 + bytes/returnBytes
	}
	return 0
}
