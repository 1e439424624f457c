package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Only an owner is a witness of its followers' votes. If both go back to copies, nobody can expose the follower, although a third
// voter holds the write. So a seat on a disk that knows itself to be a copy first asks every other voter what it holds, and
// takes that as a floor. Among three voters there is no such third.

const (
	surveyEvery    = 4 * turn.Tick
	surveysPerTick = 64
)

type surveys struct {
	of       map[state.Group]*survey
	next     state.Group // in the pass over all seats
	unsolved bool        // that pass has met a survey that isn't over
	passAt   time.Duration
}

type survey struct {
	answered []member.ID
	askAt    time.Duration
}

// poll asks a voter for its report. The ballot names only the run that asks.
type poll struct{ address }

func (*poll) Kind() wire.Kind { return wire.Poll }

type polled struct{ report }

func (*polled) Kind() wire.Kind { return wire.Polled }

// surveyed reports whether the seat may vote among a config's voters, and otherwise asks those that have yet to answer.
func (r *Replica) surveyed(config *state.Config) bool {
	return !r.table.Guard.Restored() || !r.claims() || r.table.survey(r.Group, config)
}

func (t *Table) survey(group state.Group, config *state.Config) (over bool) {
	voters := config.Voters()
	if len(voters) <= 3 || mutant.On("copied seat votes without a survey") {
		return true
	}
	s := t.surveys.of[group]
	if s == nil {
		s = new(survey)
		t.surveys.of[group] = s
	}
	over, due := true, t.Now() >= s.askAt
	for _, seat := range voters {
		// A prepare names dropped voters too, whose word is asked for as a node's.
		if seat.Node == t.Self || seat.Incarnation == rollback.AnyDisk || t.Retired(seat) || slices.Contains(s.answered, seat.Node) {
			continue
		}
		if over = false; due && t.Health.Up(seat.Node) {
			s.askAt = t.Now() + surveyEvery
			t.Links.Send(seat.Node, &poll{address{group, seat, state.Ballot{Run: t.Run}}})
		}
	}
	return over
}

func (t *Table) onPoll(from frames.Sender, p *poll) {
	reply, written := &polled{report{address: p.address, Verdict: unknown}}, turn.Mark(0)
	if r := t.Get(p.Group); r != nil && r.ID == p.Seat {
		reply.report, written = r.report(p.address, holds), r.dirty
	}
	t.Await(written, func() { t.Links.Send(from.ID, reply) })
}

func (t *Table) onPolled(from frames.Sender, a *polled) {
	s := t.surveys.of[a.Group]
	if s == nil || a.Ballot.Run != t.Run || slices.Contains(s.answered, from.ID) {
		return
	}
	s.answered = append(s.answered, from.ID)
	if r := t.Get(a.Group); r != nil && a.Verdict == holds {
		t.onClaims(a.Seat, []rollback.Claim{{Group: r.Group, Seat: r.ID, Stamp: a.Stamp}})
	}
}

// tickSurveys goes through the seats that nobody uses too, or each would need all its voters for good.
func (t *Table) tickSurveys() {
	s := &t.surveys
	if !t.Guard.Restored() {
		clear(s.of)
		return
	}
	if t.Now() < s.passAt || !t.Links.Started() {
		return
	}
	configs, groups := []state.Config{}, []state.Group{}
	s.next = t.Scan(s.next, surveysPerTick, func(group state.Group, seat *Seat) {
		groups, configs = append(groups, group), append(configs, seat.Header.Config)
	})
	for i, group := range groups {
		if group != directory.Root && !mutant.On("idle seat isn't surveyed") && !t.survey(group, &configs[i]) {
			s.unsolved = true
		}
	}
	if s.next == "" {
		t.Guard.Surveyed = !s.unsolved
		s.unsolved, s.passAt = false, t.Now()+2*surveyEvery
	}
}
