package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The directory alone decides that a group is recovered, and from which replica. That replica becomes the heir when it hears of the entry,
// by whichever way would otherwise have had it deleted. So a recovery that is interrupted loses nothing, and ends by itself.

// Holding is what a node's voter of a group has stored.
type Holding struct {
	Voter state.VoterID
	// Header has no config if the voter holds no state.
	Header  state.Header
	Damaged bool
	// Floor is what a voter that was emptied had held.
	Floor state.Position
}

// Code implements wire.Value.
func (h *Holding) Code(c *wire.Coder) {
	h.Voter.Code(c)
	h.Header.Code(c)
	wire.Flags(c, &h.Damaged)
	h.Floor.Code(c)
}

// Holding checks the node's voter of a group, and gives what it holds, or nil.
func (t *Table) Holding(group state.Group) *Holding {
	r := t.Get(group)
	if r == nil {
		return nil
	}
	h := &Holding{Voter: r.ID, Header: r.Header, Damaged: r.damaged() || r.disputed() || r.beingChecked() && !r.provisional() && state.Sum(r.Keys()) != r.Header.Checksum}
	for _, f := range t.floors.of[group] {
		if f.Holder == (state.VoterID{}) && h.Floor.Less(f.Position) {
			h.Floor = f.Position
		}
	}
	return h
}

// HoldBlank gives a lost group that has no replica left an empty one here, to be recovered from.
func (t *Table) HoldBlank(group state.Group, last state.Header) {
	r := t.getSince(group, last.Config.Generation())
	if r == nil {
		r = t.create(group, 1+t.Rand.Uint32N(1<<28), last.Config.Number)
	}
	if !r.Header.Exists() && r.generation() == last.Config.Generation() {
		r.Header = last
		r.save()
	}
}

// isHeirOf reports whether a config's generation is to begin from this replica.
func (r *Replica) isHeirOf(config *state.Config) bool {
	heir, recovers := config.Heir()
	return recovers && heir.Node == r.ID.Node && heir.Incarnation == r.ID.Incarnation && r.generation() < config.Generation() && r.Header.Exists() &&
		!mutant.On("an heir is deleted like any old voter")
}

// inherit makes the voter the heir, unless that must wait. It is then woken again, as any voter whose group doesn't answer.
func (r *Replica) inherit(config state.Config) {
	t, generation := r.table, config.Generation()
	if r.beingChecked() || !t.Time.Known() {
		return
	}
	r.retire()
	t.shortcutWrites.set(t.Disk, r.Group, nil)
	r.dropTail()
	r.abandon(t.Store)
	d := state.NewDraft(r.Header, r.Keys())
	if !r.Sound() {
		d.TakeAsSound()
		r.dismissChecks()
	}
	t.Log.Warn("a lost group goes on from this node's replica", "group", string(r.Group), "version", r.Header.Version)
	ballot := state.Ballot{Round: generation.Floor() + 1, Run: t.Run, Owner: t.Self}
	d.Recover(r.Group, config, ballot, t.Listener.EverFed(r.Group), t.LeapTime())
	t.Store.Apply(r.Slot, d.Changes())
	t.bury(r.Group, generation-1)
	delete(t.enlisted, r.Group)
	delete(t.vetted, r.Group)
	delete(t.surveys.of, r.Group)
	r.ID, r.MintedUnder, r.Header = config.Voters[0], config.Number, d.Header
	r.Promised, r.OwnedRun, r.heard, r.lastStep = ballot, 0, nil, slot{}
	r.Confirmed = t.Guard.UncleanStarts()
	r.save()
	r.roleChanged()
}

// dismissChecks ends the inquiries about a replica whose keys are now taken as they are.
func (r *Replica) dismissChecks() {
	c := &r.table.checks
	if r.damaged() {
		c.failed = slices.DeleteFunc(c.failed, func(d *damage) bool { return d.replica == r })
		r.Pins--
	}
	r.endComparison()
	r.table.Store.SetChecked(r.Slot)
}
