package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A run checks each replica that an earlier one stored, before its first use: while a store is open, its own checksums guard it.
// A replica is checked again when it is copied. Until a check has passed the replica neither leads nor votes, so its keys hold still.

const checkBytes = pieceBytes // at a time, so that a large group keeps no other waiting

type checks struct {
	running     []*check
	failed      []*damage
	comparing   map[state.Group]*comparison
	unconfirmed []string // see UnconfirmedSums
	retractAt   time.Duration
	scrub       scrub
}

type check struct {
	state.Summing
	replica *Replica
	askers  []member.ID // are told what it finds
}

func (t *Table) openChecks() {
	if t.Lane == 0 {
		t.checkCensus()
	}
	if t.checks.scrub.first = t.Store.Voters > 0 && !mutant.On("idle replica isn't checked"); !t.checks.scrub.first {
		t.checks.scrub.at = t.Now() + scrubEvery
	}
	t.checks.comparing = map[state.Group]*comparison{}
	frames.Handle(t.Links.Inbox, heard(t, t.onSample))
	frames.Handle(t.Links.Inbox, t.onInquiry)
	frames.Handle(t.Links.Inbox, heard(t, t.onFinding))
}

// Sound reports whether the replica's keys are known to be those that its header names.
func (r *Replica) Sound() bool {
	return (!r.beingChecked() || mutant.On("replica votes while it is checked")) && !r.damaged() && !r.provisional()
}

func (r *Replica) beingChecked() bool { return r.runningCheck() != nil }

func (r *Replica) runningCheck() *check {
	for _, c := range r.table.checks.running {
		if c.replica == r {
			return c
		}
	}
	return nil
}

// check reads a small replica now, and sets a large one aside until it has been read.
func (r *Replica) check(askers ...member.ID) {
	if c := r.runningCheck(); c != nil {
		c.askers = append(c.askers, askers...)
		return
	}
	c := &check{replica: r, askers: askers}
	if r.damaged() || c.Advance(r.Keys(), checkBytes) {
		c.conclude()
		return
	}
	r.retire()
	r.Pins++
	if r.table.checks.running = append(r.table.checks.running, c); len(r.table.checks.running) == 1 {
		r.table.AddChore("", r.table.checkNext)
	}
}

// Recheck is for whoever has found a state of this replica not to match its checksum.
func (r *Replica) Recheck() { r.check() }

// checkNext reads a slice of one large replica, and reports whether any has more to read.
func (t *Table) checkNext() (more bool) {
	running := &t.checks.running
	if len(*running) == 0 {
		return false
	}
	c, r := (*running)[0], (*running)[0].replica
	if *running = slices.Delete(*running, 0, 1); !r.dropped && !c.Advance(r.Keys(), checkBytes) {
		*running = append(*running, c)
		return true
	}
	r.Pins--
	if !r.dropped {
		c.conclude()
		r.roleChanged()
	}
	return len(*running) > 0
}

func (c *check) conclude() {
	r := c.replica
	if !r.damaged() {
		r.judge(c.Sum)
	}
	if r.provisional() { // its askers try again
		return
	}
	for _, asker := range c.askers {
		r.table.Links.Send(asker, &finding{Group: r.Group, Holds: true, Position: r.Header.Position, Error: r.checksumError()})
	}
}

// judge compares the sum of the keys with the header's, or with the other voters' if it has none.
func (r *Replica) judge(sum state.Checksum) {
	if r.provisional() {
		r.compare(sum)
	} else if sum == r.Header.Checksum {
		r.table.Store.SetChecked(r.Slot)
	} else {
		r.quarantine(sum.Minus(r.Header.Checksum))
	}
}

// retire has the voter cease to lead, or to try to.
func (r *Replica) retire() {
	if r.lead != nil {
		r.stepDown()
	}
	if r.campaign != nil {
		r.endCampaign()
	}
}

func (t *Table) tickChecks() {
	t.checks.failed = slices.DeleteFunc(t.checks.failed, func(d *damage) bool { return d.replica.dropped })
	for _, d := range t.checks.failed {
		d.inquire()
	}
	t.tickComparisons()
	t.tickScrub()
}

// Verify reads all of the replica's keys now, and reports whether they are sound.
func (r *Replica) Verify() bool {
	r.judge(state.Sum(r.Keys()))
	return r.Sound()
}
