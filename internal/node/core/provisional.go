package core

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The first release stored no checksums, so one of its replicas may have lost keys unseen. Its first sum is therefore provisional:
// the replica takes no part in its group until most voters hold the same keys. One that is outvoted, or behind, is emptied and copied again.
// If the voters stopped at different writes there may be nothing to compare with. The latest state then stands, and status names it.

const unconfirmedNamed = 16

// comparison is a replica with a provisional sum, and what the other voters have shown.
type comparison struct {
	replica  *Replica
	sum      state.Checksum
	shown    map[member.ID]*sample
	askAt    time.Duration
	disputed bool // all have answered, and another has other keys at the same write
}

// sample shows what a voter holds. One that Asks wants the receiver's in return.
type sample struct {
	Group                    state.Group
	Asks, Holds, Provisional bool
	Position, Base           state.Position
	Sum                      state.Checksum
}

func (*sample) Kind() wire.Kind       { return wire.Sample }
func (s *sample) Bucket() wire.Bucket { return s.Group.Bucket() }
func (s *sample) group() state.Group  { return s.Group }
func (s *sample) Code(c *wire.Coder) {
	wire.String(c, &s.Group)
	wire.Flags(c, &s.Asks, &s.Holds, &s.Provisional)
	s.Position.Code(c)
	s.Base.Code(c)
	s.Sum.Code(c)
}

func (s *sample) agrees(o *sample) bool {
	return s.Holds && o.Holds && s.Base == o.Base && s.Sum == o.Sum
}

func (r *Replica) provisional() bool { return r.Header.Checksum == state.NoChecksum }

func (r *Replica) disputed() bool {
	c := r.table.checks.comparing[r.Group]
	return c != nil && c.disputed
}

// compare begins with the sum of a replica's keys.
func (r *Replica) compare(sum state.Checksum) {
	comparing := r.table.checks.comparing
	if r.Header.Position.Seq == 0 || mutant.On("a first checksum is taken on trust") {
		r.takeSum(sum)
	} else if comparing[r.Group] == nil {
		r.Pins++
		comparing[r.Group] = &comparison{replica: r, sum: sum, shown: map[member.ID]*sample{}}
		comparing[r.Group].ask()
	}
}

func (r *Replica) takeSum(sum state.Checksum) {
	r.endComparison()
	r.Header.Checksum = sum
	r.table.Store.SetChecked(r.Slot)
	r.save()
}

func (r *Replica) endComparison() {
	if comparing := r.table.checks.comparing; comparing[r.Group] != nil {
		delete(comparing, r.Group)
		r.Pins--
		r.roleChanged()
	}
}

func (r *Replica) sample() *sample {
	s := &sample{Group: r.Group, Holds: r.Header.Exists() && !r.damaged(), Position: r.Header.Position, Base: r.Header.Base, Sum: r.Header.Checksum}
	if c := r.table.checks.comparing[r.Group]; c != nil {
		s.Provisional, s.Sum = true, c.sum
	}
	return s
}

func (c *comparison) ask() {
	r, t := c.replica, c.replica.table
	if t.Now() < c.askAt || !t.Links.Started() {
		return
	}
	c.askAt = t.Now() + inquireEvery
	question := r.sample()
	question.Asks = true
	for _, voter := range r.liveOthers(r.Header.Config.AllVoters()) {
		t.Links.Send(voter.Node, question)
	}
}

func (t *Table) onSample(from frames.Sender, s *sample) {
	if from.Incarnation > 0 && t.Guard.Retired(from.ID, from.Incarnation) {
		return
	}
	switch r := t.Get(s.Group); {
	case !s.Asks:
	case r == nil:
		t.Links.Send(from.ID, &sample{Group: s.Group})
	case !r.beingChecked():
		t.Links.Send(from.ID, r.sample())
	}
	if c := t.checks.comparing[s.Group]; c != nil {
		c.shown[from.ID] = s
		c.decide()
	}
}

func (t *Table) tickComparisons() {
	for _, group := range slices.Sorted(maps.Keys(t.checks.comparing)) {
		if c := t.checks.comparing[group]; c.replica.dropped {
			delete(t.checks.comparing, group)
		} else if t.Now() >= c.askAt {
			c.ask()
			c.decide() // a voter that it awaits may have been retired
		}
	}
}

func (c *comparison) decide() {
	r, t := c.replica, c.replica.table
	own, config, heardAll := r.sample(), &r.Header.Config, true
	c.shown[t.Self] = own
	var held []*sample
	for _, voter := range config.AllVoters() {
		s := c.shown[voter.Node]
		if heardAll = heardAll && (s != nil || t.Retired(voter)); s != nil && s.Holds && voter.Node != t.Self {
			held = append(held, s)
		}
	}
	most := func(test func(*sample) bool) bool {
		return config.Quorum(func(voter state.VoterID) bool { return c.shown[voter.Node] != nil && test(c.shown[voter.Node]) })
	}
	confirmed := func(s *sample) bool { return !s.Provisional || most(s.agrees) }
	switch {
	case r.dropped:
	case most(own.agrees) || slices.ContainsFunc(held, func(s *sample) bool { return !s.Provisional && s.agrees(own) }):
		r.takeSum(c.sum)
	case slices.ContainsFunc(held, func(s *sample) bool { return confirmed(s) && !s.Position.Less(own.Position) }):
		t.Log.Warn("a replica of the first release isn't confirmed by the others, and will be copied again", "group", string(r.Group))
		r.endComparison()
		r.empty()
	case !heardAll:
	case slices.ContainsFunc(held, func(s *sample) bool { return s.Base == own.Base && s.Sum != own.Sum }):
		if !c.disputed {
			t.Log.Error("two replicas of the first release differ, and no third decides: `tagalong recover --force` the group, and check its keys", "group", string(r.Group))
			t.noteUnconfirmed(r.Group)
		}
		c.disputed = true
	case !slices.ContainsFunc(held, func(s *sample) bool { return own.Position.Less(s.Position) }):
		if len(held) > 0 || config.Has(r.ID) {
			t.Log.Warn("no other replica can confirm a state of the first release, so it is taken as it is", "group", string(r.Group))
			t.noteUnconfirmed(r.Group)
		}
		r.takeSum(c.sum)
	}
}

func (t *Table) noteUnconfirmed(group state.Group) {
	if len(t.checks.unconfirmed) < unconfirmedNamed {
		t.checks.unconfirmed = append(t.checks.unconfirmed, string(group))
	}
}

// UnconfirmedSums names the first few groups in this run whose provisional sum no other voter could bear out.
func (t *Table) UnconfirmedSums() []string { return t.checks.unconfirmed }
