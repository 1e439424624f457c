package core

import (
	"maps"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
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
// holds the write. So after an unclean start (package rollback) a voter among five first asks every other voter what it holds, and takes that
// as a floor. Among three voters there is no such third. Each voter stores that it has been confirmed, so a later restart hides nothing.

const (
	surveyEvery    = 4 * turn.Tick
	surveysPerTick = 64
	scannedPerTick = 512 // while few need a survey

	neverConfirmed = math.MaxUint32
)

type surveys struct {
	of       map[state.Group]*survey
	next     state.Group // in the pass over all voters
	unsolved bool        // that pass has met a survey that isn't over
	passAt   time.Duration
}

type survey struct {
	answered []member.ID
	voters   []state.VoterID      // that the polls name
	needed   []member.ID          // those of them that must answer for themselves
	learners map[member.ID]uint64 // see polled.LearnerUnder
	askAt    time.Duration
	gap      bool // a voter's node has no replica, or no disk: the group may have left it
}

// poll asks a voter for its report. The ballot names only the run that asks.
type poll struct {
	address
	Voters []state.VoterID
}

func (*poll) Kind() wire.Kind { return wire.Poll }
func (p *poll) Code(c *wire.Coder) {
	p.address.Code(c)
	wire.Slice(c, &p.Voters)
}

type polled struct {
	report
	Unheard []member.ID // the voters that may know its disk to be old
	// LearnerUnder is, of a learner, the last config that it has held or was enlisted under. To a later one it is just a voter that lags.
	LearnerUnder uint64
}

func (*polled) Kind() wire.Kind { return wire.Polled }
func (p *polled) Code(c *wire.Coder) {
	p.report.Code(c)
	wire.Each(c, &p.Unheard, wire.Fixed32)
	if wire.More(c, p.LearnerUnder != 0) {
		wire.Uint(c, &p.LearnerUnder)
	}
}

func (r *Replica) confirmed() bool { return r.Confirmed == r.table.Guard.UncleanStarts() }

// Unconfirmed reports whether the voter awaits the other voters' answers, or the directory's, after a restart.
func (r *Replica) Unconfirmed() bool {
	_, vetted := r.table.vetted[r.Group]
	return r.table.surveys.of[r.Group] != nil || !vetted && r.needsVetting(&r.Header.Config)
}

func (s *Voter) needsSurvey(uncleanStarts uint32) bool {
	c := &s.Header.Config
	return s.Confirmed != uncleanStarts && max(len(c.Voters), len(c.Next())) > 3
}

// AwaitsPeers gives a test, for any goroutine, of the stored voters that can't yet stand in for another: they need a survey, or have a floor to reach.
func (t *Table) AwaitsPeers() func(state.Group, *Voter) bool {
	uncleanStarts, due, floors := t.Guard.UncleanStarts(), t.Guard.SurveyDue(), maps.Clone(t.floors.of)
	return func(group state.Group, voter *Voter) bool {
		return due && voter.needsSurvey(uncleanStarts) || floors[group] != nil
	}
}

// confirm is for a voter that has been part of a quorum, or could be, under the config that it holds.
func (r *Replica) confirm() {
	if !r.confirmed() {
		r.Confirmed = r.table.Guard.UncleanStarts()
		delete(r.table.surveys.of, r.Group)
		r.save()
	}
}

// surveyed reports whether a voter that a config's witnesses have vouched for may vote among them, and otherwise asks what it must.
func (r *Replica) surveyed(config *state.Config, born uint64) bool {
	if r.Confirmed == neverConfirmed && born != 0 { // nothing was there to forget before the birth
		if uncleanStarts, known := r.table.Guard.UncleanStartsAt(dateOf(r.Group, born)); known {
			r.Confirmed = uncleanStarts
			r.save()
		}
	}
	if r.confirmed() {
		return true
	}
	return r.table.survey(r.Group, r.Confirmed, config)
}

// surveyHasGap reports whether a voter that is still unconfirmed must ask the directory too.
func (t *Table) surveyHasGap(group state.Group) bool {
	s := t.surveys.of[group]
	return s != nil && s.gap && !mutant.On("survey overlooks a voter that has left")
}

// dateOf gives a version of the catalog that the root had reached before a group was born.
func dateOf(group state.Group, born uint64) uint64 {
	if mutant.On("forgotten birth voter passes for new") {
		return math.MaxUint64 - 1
	}
	if b, shaped := minted.Parse(group); shaped && state.BornMinted(born) {
		return b.Catalog
	}
	return state.BornAfter(born)
}

func (t *Table) survey(group state.Group, confirmed uint32, config *state.Config) (over bool) {
	voters, _ := splitFormer(config.Voters)
	var wanted []state.VoterID
	for _, set := range [...][]state.VoterID{voters, config.Next()} {
		// The attesters of a clean stop show that the unclean start has lost nothing.
		spared := t.Guard.WholeAtStop(confirmed) && t.attested(set, len(set)/2, t.unheard(set).Excuse)
		if len(set) > 3 && !spared && !t.SkipsSurveys && !mutant.On("voter votes without a survey") {
			wanted = append(wanted, set...)
		}
	}
	if len(wanted) == 0 {
		return true
	}
	s := t.surveys.of[group]
	if s == nil {
		s = &survey{voters: wanted, learners: map[member.ID]uint64{}}
		t.surveys.of[group] = s
	}
	// An owner that has neither vouched nor been excused may still count an old vote, and so commit what no answer has shown.
	due, lost := t.Now() >= s.askAt && t.vouchedBy(config), false
	var silent []member.ID
	for _, voter := range wanted {
		if under, learner := s.learners[voter.Node]; learner && under >= config.Number && !mutant.On("a voter that has left passes for one that lags") {
			s.gap = true
		}
		switch {
		// An empty disk answers no poll until the root has retired the last, so the root can't wait for that.
		case t.Retired(voter), group == directory.Root && t.Guard.Empty(voter.Node) && !mutant.On("the root's survey awaits an empty disk"):
			lost = true
			s.gap = s.gap || !slices.Contains(s.answered, voter.Node)
		case voter.Node != t.Self && !slices.Contains(s.answered, voter.Node) && !slices.Contains(silent, voter.Node):
			if silent = append(silent, voter.Node); due && t.Health.Up(voter.Node) {
				s.askAt = t.Now() + surveyEvery
				t.Links.Send(voter.Node, &poll{address{group, voter, state.Ballot{Run: t.Run}}, s.voters})
			}
		}
	}
	if group == directory.Root && lost && t.mayAllHaveForgotten(voters, config.Next()) {
		return false
	}
	// A holder of a write is a witness of its owner. So one that has vouched for all the other voters' disks holds none that they have forgotten.
	spare := len(silent) == 1 && !lost && slices.Equal(wanted, s.voters) && !slices.Contains(s.needed, silent[0]) &&
		!slices.Contains(t.unheardOf(group, state.VoterID{Incarnation: t.Guard.Incarnation()}, wanted), silent[0]) &&
		!mutant.On("survey awaits a voter that has vouched for all")
	return len(silent) == 0 || spare || len(silent) == 1 && mutant.On("survey does without any one voter")
}

// mayAllHaveForgotten stands in for the gate, which an empty disk of the root has not passed. It may have vouched before it lost its volume.
func (t *Table) mayAllHaveForgotten(sets ...[]state.VoterID) bool {
	return slices.ContainsFunc(sets, func(set []state.VoterID) bool {
		return len(set) > 0 && (&state.Config{Voters: set}).Quorum(t.Guard.Forgetful)
	}) && !mutant.On("the root's survey does without a third bad disk")
}

func (t *Table) onPoll(from frames.Sender, p *poll) {
	reply, written := &polled{report: report{address: p.address, Verdict: unknown}}, t.Synced()
	reply.Unheard = t.unheardOf(p.Group, p.Voter, p.Voters)
	describe := func(voter *Voter) {
		if voter.ID != p.Voter {
			return
		}
		// A learner can't win, so no candidate might ever reach its position. If it was once a voter, the directory tells what it would:
		// a dropped voter is among the former ones until then.
		h := &voter.Header
		unlisted := slices.Contains(h.FormerNodes(), t.Self) && !mutant.On("dropped voter passes for a learner")
		learner := h.Exists() && !h.Config.Has(voter.ID) && !unlisted && !mutant.On("learner's position is a floor")
		if reply.Promised = voter.Promised; !learner {
			reply.Verdict, reply.Position = holds, h.Position
		} else if !mutant.On("a learner that lags is a gap") {
			reply.LearnerUnder = max(h.Config.Number, voter.MintedUnder)
		}
	}
	if r := t.Resident(p.Group); r != nil {
		describe(&r.Voter)
		written = r.dirty
	} else {
		t.Peek(p.Group, describe)
	}
	t.Await(written, func() { t.Links.Send(from.ID, reply) })
}

// unheardOf lists the voters that may hold a write which a voter of this node has led and forgotten.
func (t *Table) unheardOf(group state.Group, own state.VoterID, voters []state.VoterID) (unheard []member.ID) {
	doubtful := own.Incarnation != t.Guard.Incarnation() || t.floors.of[group] != nil
	// An excuse shows that the disk has lost nothing since that voter last vouched for it.
	excused := len(voters) <= state.MaxVoters && t.vouchedBy(&state.Config{Voters: voters})
	for _, voter := range voters {
		if doubtful || !t.Guard.VouchedBy(voter.Node) && !excused || !t.Fresh && t.Guard.Lost(voter.Node, voter.Incarnation) {
			unheard = append(unheard, voter.Node)
		}
	}
	return unheard
}

func (t *Table) onPolled(from frames.Sender, a *polled) {
	s := t.surveys.of[a.Group]
	if s == nil || a.Ballot.Run != t.Run || slices.Contains(s.answered, from.ID) {
		return
	}
	s.answered, s.gap = append(s.answered, from.ID), s.gap || a.Verdict != holds && a.LearnerUnder == 0
	if a.LearnerUnder != 0 {
		s.learners[from.ID] = a.LearnerUnder
	}
	s.needed = append(s.needed, a.Unheard...)
	behind := t.Resident(a.Group) != nil
	t.Peek(a.Group, func(voter *Voter) {
		behind = behind || voter.Header.Position.Less(a.Position) || voter.Promised.Less(a.Promised)
	})
	if behind {
		r := t.Get(a.Group)
		t.OnUnconfirmed(a.Voter, []rollback.UnconfirmedWrite{{Group: r.Group, Voter: r.ID, Position: a.Position}})
		r.promise(a.Promised) // which may have been its own too
	}
}

// tickSurveys goes through the voters that nobody uses too, or each would need all its voters when it is next called.
func (t *Table) tickSurveys() {
	s := &t.surveys
	if !t.Guard.SurveyDue() || t.Now() < s.passAt || !t.Links.Started() || !t.Guard.Introduced() {
		return
	}
	var groups []state.Group
	var voters []*Voter
	s.next = t.Scan(s.next, t.Part(scannedPerTick), func(group state.Group, voter *Voter) {
		if voter.needsSurvey(t.Guard.UncleanStarts()) && !mutant.On("idle voter isn't surveyed") {
			groups, voters = append(groups, group), append(voters, voter)
		}
	})
	for i, left := 0, t.Part(surveysPerTick); i < len(groups); i++ {
		if left == 0 {
			s.next = groups[i]
			break
		}
		if !t.confirmIdle(groups[i], voters[i]) {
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

// confirmIdle reports whether a stored voter is now confirmed. It loads the voter only if it must, since that reads all its keys.
func (t *Table) confirmIdle(group state.Group, voter *Voter) bool {
	if t.Resident(group) == nil && voter.Confirmed != neverConfirmed {
		if !t.vouchedBy(witnesses(&voter.Header)) || !t.survey(group, voter.Confirmed, &voter.Header.Config) {
			return false
		}
		if !t.surveyHasGap(group) {
			t.storeConfirmed(group, voter)
			return true
		}
	}
	r := t.Get(group)
	if r.vouched() && r.mayJoin(witnesses(&r.Header)) {
		r.confirm()
	}
	return r.confirmed()
}

func (t *Table) storeConfirmed(group state.Group, voter *Voter) {
	key := keyspace.Voter.Key(string(group))
	old, _ := t.Disk.Get(key)
	t.Store.Records -= state.Hash(key, old)
	voter.Confirmed = t.Guard.UncleanStarts()
	record := wire.Encode(voter)
	t.Store.Records += state.Hash(key, record)
	t.Disk.Set(key, record)
	t.DirtyLazily()
	delete(t.surveys.of, group)
}
