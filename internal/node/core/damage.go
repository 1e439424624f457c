package core

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A replica that has lost keys is emptied, and then copied again. Its promise stands, since the census covers that.
// The disk is kept: its other replicas may be all that keeps their groups' majorities.
//
// But the fault may lie in the header, which an owner with bad memory has sent to all. If each voter then emptied its replica,
// nothing would be left of the group. So the node first asks how the others' replicas fare.

const inquireEvery = 8 * turn.Tick

// damage is a replica that has failed its check. It stays in memory, and takes no further part in its group.
type damage struct {
	replica *Replica
	error   state.Checksum
	awaited []state.VoterID // the other voters that have yet to answer
	shared  bool            // one of them has the same fault
	alike   []member.ID     // those that have it at the same position
	askAt   time.Duration
}

// inquiry has a voter check its replica afresh.
type inquiry struct{ Group state.Group }

func (*inquiry) Kind() wire.Kind      { return wire.Inquiry }
func (q *inquiry) Code(c *wire.Coder) { wire.String(c, &q.Group) }

// finding says by how much a replica's keys differ from its header, if the node holds one.
type finding struct {
	Group    state.Group
	Holds    bool
	Position state.Position
	Error    state.Checksum
}

func (*finding) Kind() wire.Kind { return wire.Finding }
func (f *finding) Code(c *wire.Coder) {
	wire.String(c, &f.Group)
	wire.Flags(c, &f.Holds)
	f.Position.Code(c)
	f.Error.Code(c)
}

// Damaged reports whether any of the node's replicas has failed its check.
func (t *Table) Damaged() bool { return len(t.checks.failed) > 0 }

func (r *Replica) damaged() bool { return r.checksumError() != state.Checksum{} }

func (r *Replica) checksumError() state.Checksum {
	for _, d := range r.table.checks.failed {
		if d.replica == r {
			return d.error
		}
	}
	return state.Checksum{}
}

func (r *Replica) quarantine(by state.Checksum) {
	t := r.table
	t.Log.Error("a replica's keys don't match their checksum, so it is out of service", "group", string(r.Group))
	r.retire()
	r.Pins++
	others := slices.DeleteFunc(slices.Clone(r.Header.Config.AllVoters()), func(voter state.VoterID) bool { return voter.Node == t.Self })
	d := &damage{replica: r, error: by, awaited: others}
	t.checks.failed = append(t.checks.failed, d)
	d.inquire()
}

func (d *damage) inquire() {
	t := d.replica.table
	if t.Now() < d.askAt || !t.Links.Started() {
		return
	}
	d.askAt = t.Now() + inquireEvery
	for _, voter := range d.awaited {
		if t.Health.Up(voter.Node) {
			t.Links.Send(voter.Node, &inquiry{d.replica.Group})
		}
	}
}

func (t *Table) onInquiry(from frames.Sender, q *inquiry) {
	if r := t.Get(q.Group); r != nil && r.Header.Exists() {
		r.check(from.ID)
	} else {
		t.Links.Send(from.ID, &finding{Group: q.Group})
	}
}

func (t *Table) onFinding(from frames.Sender, f *finding) {
	sender := func(voter state.VoterID) bool { return voter.Node == from.ID }
	for _, d := range slices.Clone(t.checks.failed) {
		if d.replica.Group != f.Group || !slices.ContainsFunc(d.awaited, sender) {
			continue
		}
		d.shared = d.shared || f.Error == d.error && !mutant.On("shared fault empties every replica")
		if f.Error == d.error && f.Position == d.replica.Header.Position {
			d.alike = append(d.alike, from.ID)
		}
		// A sound replica that lags may only have missed the faulty write.
		d.awaited = slices.DeleteFunc(d.awaited, func(voter state.VoterID) bool { return sender(voter) || t.Retired(voter) })
		if sound := f.Holds && f.Error == (state.Checksum{}); sound && !f.Position.Less(d.replica.Header.Position) || len(d.awaited) == 0 && !d.shared {
			d.blame()
		} else if len(d.awaited) == 0 {
			t.Log.Error("a group has the same fault on other nodes, so no disk is to blame: `tagalong recover --force` it, and then import or delete it", "group", string(f.Group))
		}
	}
}

// Unmendable reports whether a quorum holds this replica's state with its fault, and no voter can mend them. Nothing later has then committed, or ever will.
func (r *Replica) Unmendable() bool {
	return slices.ContainsFunc(r.table.checks.failed, func(d *damage) bool {
		alike := func(voter state.VoterID) bool { return voter == r.ID || slices.Contains(d.alike, voter.Node) }
		return d.replica == r && (len(d.awaited) == 0 && r.Header.Config.Quorum(alike) || mutant.On("one damaged replica ends its group"))
	})
}

// OnlyValuesDamaged reports whether all the replica's other keys match their checksum.
func (r *Replica) OnlyValuesDamaged() bool { return r.checksumError().Rest == 0 }

// DroppedAsDamaged is logged for each replica that is emptied. The simulator looks for it.
const DroppedAsDamaged = "a damaged replica is dropped, and will be copied again"

// blame follows the finding that the fault is this replica's alone.
func (d *damage) blame() {
	r, t := d.replica, d.replica.table
	if mutant.On("a record that is missing condemns its disk") || d.error.Values != 0 && mutant.On("a damaged value condemns its disk") {
		t.Guard.Condemn(fmt.Sprintf("this node's replica of %q is damaged", r.Group))
		return
	}
	t.checks.failed = slices.DeleteFunc(t.checks.failed, func(other *damage) bool { return other == d })
	r.Pins--
	if !r.dropped {
		t.Log.Warn(DroppedAsDamaged, "group", string(r.Group), "values", d.error.Values != 0)
		r.empty()
	}
}

// empty has the voter forget its state, and help no candidate that lacks it.
func (r *Replica) empty() {
	t := r.table
	r.setFloors(append(t.floors.of[r.Group], floor{Position: mutant.Zero("an emptied voter takes back its votes", r.Header.Position)}))
	r.dropTail()
	r.lastStep = slot{}
	r.Discard(t.Store)
	r.Mirror = Mirror{Slot: t.Store.NewSlot()}
	r.promise(state.Ballot{Round: r.Promised.Round + 1}) // the owner takes it to hold all, and the next will not
	r.save()
}

// Emptied reports whether the voter has yet to get back all that it has dropped as damaged.
func (r *Replica) Emptied() bool {
	return slices.ContainsFunc(r.table.floors.of[r.Group], func(f floor) bool { return f.Holder == state.VoterID{} })
}

// AskAgain has the owner send a node's voter an update, though that is taken to hold all. Only its answer can show otherwise.
func (r *Replica) AskAgain(node member.ID) {
	for _, k := range r.lead.links {
		if k.voter.Node == node && !k.isCopy() && !k.owes() {
			k.sentSeq = 0
		}
	}
	r.atEndOfTurn()
}

// retract is for a candidate that is below this voter's floor. If the voter was emptied, others may have floors by its unconfirmed writes, which nobody
// can reach now. Each learns that only by a bid of its own. They are asked one at a time, or they would keep outbidding each other.
func (r *Replica) retract(p *prepare) {
	t := r.table
	voters := slices.DeleteFunc(slices.Clone(p.Config.AllVoters()), func(voter state.VoterID) bool {
		return voter.Node == t.Self || voter.Node == p.Ballot.Owner || voter.Incarnation == rollback.AnyDisk
	})
	if r.Emptied() && len(voters) > 0 && t.Now() >= t.checks.retractAt && !mutant.On("an emptied voter's unconfirmed writes stand") {
		t.checks.retractAt = t.Now() + time.Second
		voter := voters[t.Rand.IntN(len(voters))]
		t.Links.Send(voter.Node, &nudge{address{r.Group, voter, p.Ballot}})
	}
}
