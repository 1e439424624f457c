package paxos

import (
	"testing"

	"tagalong/internal/node/state"
)

var (
	a, b, c, d, e = state.SeatID{Node: 1}, state.SeatID{Node: 2}, state.SeatID{Node: 3}, state.SeatID{Node: 4}, state.SeatID{Node: 5}
	three, five   = &state.Config{Seats: []state.SeatID{a, b, c}}, &state.Config{Seats: []state.SeatID{a, b, c, d, e}}
	joint         = &state.Config{Seats: three.Seats, Next: []state.SeatID{a, d, e}}
)

func round(n uint64) state.Ballot      { return state.Ballot{Round: n} }
func stamp(in, seq uint64) state.Stamp { return state.Stamp{Ballot: round(in), Seq: seq} }

func TestOnlyAPromiseChangesAVoter(t *testing.T) {
	for _, test := range []struct {
		ballot uint64
		holds  state.Stamp
		want   Verdict
	}{{4, stamp(1, 9), Mismatch}, {2, stamp(2, 7), Outranked}, {4, stamp(2, 6), Unsure}, {4, stamp(2, 7), Holds}, {4, stamp(3, 1), Holds}} {
		v := Voter{Promised: round(3), Stamp: stamp(2, 5), Floor: stamp(2, 7)}
		if got := v.Prepare(round(test.ballot), test.holds); got != test.want || (v.Promised != round(3)) != (got == Holds) {
			t.Errorf("%+v: gives %v, and promises %v", test, got, v.Promised)
		}
	}
}

func TestTally(t *testing.T) {
	yes, no := Promise{}, Promise{Verdict: Outranked}
	type answers = map[state.SeatID]Promise
	for name, test := range map[string]struct {
		config  *state.Config
		floor   state.Stamp
		answers answers
		want    Outcome
	}{
		"a majority":             {three, state.Stamp{}, answers{b: yes}, Won},
		"one refusal":            {three, state.Stamp{}, answers{b: no}, Undecided},
		"two refusals":           {three, state.Stamp{}, answers{b: no, c: no}, Lost},
		"a voter that is ahead":  {three, state.Stamp{}, answers{b: {Stamp: stamp(1, 1)}, c: no}, Lost},
		"below its floor":        {three, stamp(1, 1), answers{b: yes}, Undecided},
		"only the old seats":     {joint, state.Stamp{}, answers{b: yes, c: yes}, Undecided},
		"both sets":              {joint, state.Stamp{}, answers{b: yes, d: yes}, Won},
		"two of five":            {five, state.Stamp{}, answers{b: yes}, Undecided},
		"three of five":          {five, state.Stamp{}, answers{b: yes, c: yes}, Won},
		"the last voter is down": {five, state.Stamp{}, answers{b: yes, c: no, d: no}, Lost},
	} {
		candidate := Candidate{Voter: Voter{Floor: test.floor}, Seat: a}
		answer := func(seat state.SeatID) (Promise, bool) { p, ok := test.answers[seat]; return p, ok }
		if got := candidate.Tally(test.config, answer, func(seat state.SeatID) bool { return seat != e }); got != test.want {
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
		{Ack{stamp(1, 9), 1}, News{Answers: true}, 0},
		{Ack{stamp(2, 3), 2}, News{Holds: true, Answers: true}, 3},
		{Ack{stamp(2, 5), 4}, News{Holds: true, Answers: true}, 5},
		{Ack{stamp(2, 4), 3}, News{}, 5},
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
		p.Step(round(1), Ack{Stamp: stamp(1, p.Match+1)})
		joint.Agreed(func(state.SeatID) uint64 { return p.Match })
	}); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
