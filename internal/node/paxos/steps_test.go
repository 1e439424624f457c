package paxos

import (
	"testing"

	"tagalong/internal/node/state"
)

var (
	a, b, c, d, e = state.VoterID{Node: 1}, state.VoterID{Node: 2}, state.VoterID{Node: 3}, state.VoterID{Node: 4}, state.VoterID{Node: 5}
	three, five   = &state.Config{Voters: []state.VoterID{a, b, c}}, &state.Config{Voters: []state.VoterID{a, b, c, d, e}}
	joint         = &state.Config{Voters: three.Voters, Coming: &state.Config{Voters: []state.VoterID{a, d, e}}}
)

func round(n uint64) state.Ballot            { return state.Ballot{Round: n} }
func position(in, seq uint64) state.Position { return state.Position{Ballot: round(in), Seq: seq} }

func TestOnlyAPromiseChangesAVoter(t *testing.T) {
	for _, test := range []struct {
		ballot uint64
		holds  state.Position
		want   Verdict
	}{{4, position(1, 9), Mismatch}, {2, position(2, 7), Outranked}, {4, position(2, 6), Unsure}, {4, position(2, 7), Holds}, {4, position(3, 1), Holds}} {
		v := Voter{Promised: round(3), Position: position(2, 5), Floor: position(2, 7)}
		if got := v.Prepare(round(test.ballot), test.holds); got != test.want || (v.Promised != round(3)) != (got == Holds) {
			t.Errorf("%+v: gives %v, and promises %v", test, got, v.Promised)
		}
	}
}

func TestTally(t *testing.T) {
	yes, no := Promise{}, Promise{Verdict: Outranked}
	type answers = map[state.VoterID]Promise
	for name, test := range map[string]struct {
		config  *state.Config
		floor   state.Position
		answers answers
		want    Outcome
	}{
		"a majority":             {three, state.Position{}, answers{b: yes}, Won},
		"one refusal":            {three, state.Position{}, answers{b: no}, Undecided},
		"two refusals":           {three, state.Position{}, answers{b: no, c: no}, Lost},
		"a voter that is ahead":  {three, state.Position{}, answers{b: {Position: position(1, 1)}, c: no}, Lost},
		"below its floor":        {three, position(1, 1), answers{b: yes}, Undecided},
		"only the old voters":    {joint, state.Position{}, answers{b: yes, c: yes}, Undecided},
		"both sets":              {joint, state.Position{}, answers{b: yes, d: yes}, Won},
		"two of five":            {five, state.Position{}, answers{b: yes}, Undecided},
		"three of five":          {five, state.Position{}, answers{b: yes, c: yes}, Won},
		"the last voter is down": {five, state.Position{}, answers{b: yes, c: no, d: no}, Lost},
	} {
		candidate := Candidate{Voter: Voter{Floor: test.floor}, ID: a}
		answer := func(voter state.VoterID) (Promise, bool) { p, ok := test.answers[voter]; return p, ok }
		if got := candidate.Tally(test.config, answer, func(voter state.VoterID) bool { return voter != e }); got != test.want {
			t.Errorf("%s: %v, want %v", name, got, test.want)
		}
	}
}

func TestProgressCountsOnlyItsBallotAndNeverFalls(t *testing.T) {
	var p Progress
	for i, step := range []struct {
		ack   Ack
		news  News
		match uint64
	}{
		{Ack{position(1, 9), 1}, News{Answers: true}, 0},
		{Ack{position(2, 3), 2}, News{Holds: true, Answers: true}, 3},
		{Ack{position(2, 5), 4}, News{Holds: true, Answers: true}, 5},
		{Ack{position(2, 4), 3}, News{}, 5},
	} {
		if news := p.Step(round(2), step.ack); news != step.news || p.Match != step.match {
			t.Fatalf("step %d gives %+v and %+v", i, news, p)
		}
	}
}

func TestAWriteAllocatesNothing(t *testing.T) {
	var v Voter
	var p Progress
	if n := testing.AllocsPerRun(100, func() {
		v.Accept(round(1))
		p.Step(round(1), Ack{Position: position(1, p.Match+1)})
		joint.Agreed(func(state.VoterID) uint64 { return p.Match })
	}); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
