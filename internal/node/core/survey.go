package core

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Only an owner is a witness of its followers' votes. If both go back, nobody can expose the follower, although a third voter
// holds the write. So after a break (package rollback) a seat among five first asks every other voter what it holds, and takes that
// as a floor. Among three voters there is no such third. Each seat stores that it has been confirmed, so a later restart hides nothing.

const (
	surveyEvery    = 4 * turn.Tick
	surveysPerTick = 64
	scannedPerTick = 512 // while few need a survey

	maxVoters      = 5 // of one set
	neverConfirmed = math.MaxUint32
)

type surveys struct {
	of       map[state.Group]*survey
	next     state.Group // in the pass over all seats
	unsolved bool        // that pass has met a survey that isn't over
	passAt   time.Duration
}

type survey struct {
	answered []member.ID
	voters   []state.SeatID // that the polls name
	needed   []member.ID    // those of them that must answer for themselves
	askAt    time.Duration
	gap      bool // a voter has no seat, or no disk: the group may have left it
}

// poll asks a voter for its report. The ballot names only the run that asks.
type poll struct {
	address
	Voters []state.SeatID
}

func (*poll) Kind() wire.Kind { return wire.Poll }
func (p *poll) Code(c *wire.Coder) {
	p.address.Code(c)
	wire.Slice(c, &p.Voters)
}

type polled struct {
	report
	Unheard []member.ID // the voters that may know its disk to be old
}

func (*polled) Kind() wire.Kind { return wire.Polled }
func (p *polled) Code(c *wire.Coder) {
	p.report.Code(c)
	wire.Each(c, &p.Unheard, wire.Fixed32)
}

func (r *Replica) confirmed() bool { return r.Confirmed == r.table.Guard.Breaks() }

// Unconfirmed reports whether the seat awaits the other voters' answers, or the directory's, after a restart.
func (r *Replica) Unconfirmed() bool {
	_, vetted := r.table.vetted[r.Group]
	return r.table.surveys.of[r.Group] != nil || !vetted && r.needsVetting(&r.Header.Config)
}

// confirm is for a seat that has been part of a quorum, or could be, under the config that it holds.
func (r *Replica) confirm() {
	if !r.confirmed() {
		r.Confirmed = r.table.Guard.Breaks()
		delete(r.table.surveys.of, r.Group)
		r.save()
	}
}

// surveyed reports whether a seat that a config's witnesses have vouched for may vote among them, and otherwise asks what it must.
func (r *Replica) surveyed(config *state.Config, born uint64) bool {
	if r.Confirmed == neverConfirmed && born != 0 { // nothing was there to forget before the birth
		if breaks, known := r.table.Guard.BreaksAt(dateOf(r.Group, born)); known {
			r.Confirmed = breaks
			r.save()
		}
	}
	if r.confirmed() {
		return true
	}
	return r.table.survey(r.Group, r.Confirmed, config)
}

// surveyHasGap reports whether a seat that is still unconfirmed must ask the directory too.
func (t *Table) surveyHasGap(group state.Group) bool {
	s := t.surveys.of[group]
	return s != nil && s.gap && !mutant.On("survey overlooks a voter that has left")
}

// dateOf gives a version of the catalog that the root had reached before a group was born.
func dateOf(group state.Group, born uint64) uint64 {
	if mutant.On("forgotten birth seat passes for new") {
		return math.MaxUint64 - 1
	}
	if b, shaped := minted.Parse(group); shaped && state.BornMinted(born) {
		return b.Catalog
	}
	return state.BornAfter(born)
}

func (t *Table) survey(group state.Group, confirmed uint32, config *state.Config) (over bool) {
	seats, _ := splitFormer(config.Seats)
	var wanted []state.SeatID
	for _, set := range [...][]state.SeatID{seats, config.Next} {
		// The attesters of a clean stop show that the break has lost nothing.
		spared := t.Guard.WholeAtStop(confirmed) && t.attested(set, len(set)/2, t.unheard(set).Excuse)
		if len(set) > 3 && !spared && !t.SkipsSurveys && !mutant.On("seat votes without a survey") {
			wanted = append(wanted, set...)
		}
	}
	if len(wanted) == 0 {
		return true
	}
	s := t.surveys.of[group]
	if s == nil {
		s = &survey{voters: wanted}
		t.surveys.of[group] = s
	}
	// An owner that has neither vouched nor been excused may still count an old vote, and so commit what no answer has shown.
	due, lost := t.Now() >= s.askAt && t.vouchedBy(config), false
	var silent []member.ID
	for _, seat := range wanted {
		switch {
		case t.Retired(seat):
			lost = true
			s.gap = s.gap || !slices.Contains(s.answered, seat.Node)
		case seat.Node != t.Self && !slices.Contains(s.answered, seat.Node) && !slices.Contains(silent, seat.Node):
			if silent = append(silent, seat.Node); due && t.Health.Up(seat.Node) {
				s.askAt = t.Now() + surveyEvery
				t.Links.Send(seat.Node, &poll{address{group, seat, state.Ballot{Run: t.Run}}, s.voters})
			}
		}
	}
	// A holder of a write is a witness of its owner. So one that has vouched for all the other voters' disks holds none that they have forgotten.
	spare := len(silent) == 1 && !lost && slices.Equal(wanted, s.voters) && !slices.Contains(s.needed, silent[0]) &&
		!slices.Contains(t.unheardOf(group, state.SeatID{Incarnation: t.Guard.Incarnation()}, wanted), silent[0]) &&
		!mutant.On("survey awaits a voter that has vouched for all")
	return len(silent) == 0 || spare || len(silent) == 1 && mutant.On("survey does without any one voter")
}

func (t *Table) onPoll(from frames.Sender, p *poll) {
	reply, written := &polled{report: report{address: p.address, Verdict: unknown}}, t.Synced()
	reply.Unheard = t.unheardOf(p.Group, p.Seat, p.Voters)
	describe := func(seat *Seat) {
		if seat.ID != p.Seat {
			return
		}
		// A learner can't win, so no candidate might ever reach its stamp. If it was once a voter, the directory tells what it would:
		// a dropped voter is among the former ones until then.
		h := &seat.Header
		unlisted := slices.Contains(h.FormerNodes(), t.Self) && !mutant.On("dropped voter passes for a learner")
		learner := h.Exists() && !h.Config.Has(seat.ID) && !unlisted && !mutant.On("learner's stamp is a floor")
		if reply.Promised = seat.Promised; !learner {
			reply.Verdict, reply.Stamp = holds, h.Stamp
		}
	}
	if r := t.Resident(p.Group); r != nil {
		describe(&r.Seat)
		written = r.dirty
	} else {
		t.Peek(p.Group, describe)
	}
	t.Await(written, func() { t.Links.Send(from.ID, reply) })
}

// unheardOf lists the voters that may hold a write which a seat of this node has led and forgotten.
func (t *Table) unheardOf(group state.Group, own state.SeatID, voters []state.SeatID) (unheard []member.ID) {
	doubtful := own.Incarnation != t.Guard.Incarnation() || t.floors.of[group] != nil
	// An excuse shows that the disk has lost nothing since that voter last vouched for it.
	excused := len(voters) <= maxVoters && t.vouchedBy(&state.Config{Seats: voters})
	for _, seat := range voters {
		if doubtful || !t.Guard.VouchedBy(seat.Node) && !excused || !t.Fresh && t.Guard.Lost(seat.Node, seat.Incarnation) {
			unheard = append(unheard, seat.Node)
		}
	}
	return unheard
}

func (t *Table) onPolled(from frames.Sender, a *polled) {
	s := t.surveys.of[a.Group]
	if s == nil || a.Ballot.Run != t.Run || slices.Contains(s.answered, from.ID) {
		return
	}
	s.answered, s.gap = append(s.answered, from.ID), s.gap || a.Verdict != holds
	s.needed = append(s.needed, a.Unheard...)
	behind := t.Resident(a.Group) != nil
	t.Peek(a.Group, func(seat *Seat) { behind = behind || seat.Header.Stamp.Less(a.Stamp) || seat.Promised.Less(a.Promised) })
	if behind {
		r := t.Get(a.Group)
		t.OnClaims(a.Seat, []rollback.Claim{{Group: r.Group, Seat: r.ID, Stamp: a.Stamp}})
		r.promise(a.Promised) // which may have been its own too
	}
}

// tickSurveys goes through the seats that nobody uses too, or each would need all its voters when it is next called.
func (t *Table) tickSurveys() {
	s := &t.surveys
	if !t.Guard.SurveyDue() || t.Now() < s.passAt || !t.Links.Started() || !t.Guard.Introduced() {
		return
	}
	var groups []state.Group
	var seats []*Seat
	s.next = t.Scan(s.next, t.Part(scannedPerTick), func(group state.Group, seat *Seat) {
		if c := &seat.Header.Config; seat.Confirmed != t.Guard.Breaks() && max(len(c.Seats), len(c.Next)) > 3 && !mutant.On("idle seat isn't surveyed") {
			groups, seats = append(groups, group), append(seats, seat)
		}
	})
	for i, left := 0, t.Part(surveysPerTick); i < len(groups); i++ {
		if left == 0 {
			s.next = groups[i]
			break
		}
		if !t.confirmIdle(groups[i], seats[i]) {
			s.unsolved, left = true, left-1
		}
	}
	if s.next == "" {
		if !s.unsolved {
			t.Guard.EndSurvey()
		}
		s.unsolved, s.passAt = false, t.Now()+2*surveyEvery
	}
}

// confirmIdle reports whether a stored seat is now confirmed. It loads the seat only if it must, since that reads all its keys.
func (t *Table) confirmIdle(group state.Group, seat *Seat) bool {
	if t.Resident(group) == nil && seat.Confirmed != neverConfirmed {
		if !t.vouchedBy(witnesses(&seat.Header)) || !t.survey(group, seat.Confirmed, &seat.Header.Config) {
			return false
		}
		if !t.surveyHasGap(group) {
			t.storeConfirmed(group, seat)
			return true
		}
	}
	r := t.Get(group)
	if r.vouched() && r.mayJoin(witnesses(&r.Header)) {
		r.confirm()
	}
	return r.confirmed()
}

func (t *Table) storeConfirmed(group state.Group, seat *Seat) {
	key := keyspace.Seat.Key(string(group))
	old, _ := t.Disk.Get(key)
	t.Store.Records -= state.Hash(key, old)
	seat.Confirmed = t.Guard.Breaks()
	record := wire.Encode(seat)
	t.Store.Records += state.Hash(key, record)
	t.Disk.Set(key, record)
	t.DirtyLazily()
	delete(t.surveys.of, group)
}
