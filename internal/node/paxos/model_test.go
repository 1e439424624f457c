package paxos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

// The model joins the step functions by a network that delivers any message at any time, or never, or again.
// A state is the list of all its writes, so a committed one that is lost shows at once.

type voter struct {
	Voter
	id     state.VoterID
	writes []int

	ballot   state.Ballot // that it stands for, or leads
	promises map[state.VoterID]Promise
	progress map[state.VoterID]*Progress // nil unless it leads
	written  map[uint64][]int            // by Seq
}

type model struct {
	rand      *rand.Rand
	config    state.Config
	voters    []*voter
	inFlight  []func()
	serial    int
	committed []int
	commits   int
	failure   string
}

func newModel(seed uint64) *model {
	m := &model{rand: rand.New(rand.NewPCG(seed, 0))}
	var ids []state.VoterID
	for i := range 3 + 2*m.rand.IntN(2) {
		ids = append(ids, state.VoterID{Node: member.ID(i + 1)})
		m.voters = append(m.voters, &voter{id: ids[i]})
	}
	m.config.Voters = ids
	return m
}

func (m *model) send(deliver func()) { m.inFlight = append(m.inFlight, deliver) }

func (m *model) others(s *voter, f func(*voter)) {
	for _, other := range m.voters {
		if other != s {
			m.send(func() { f(other) })
		}
	}
}

func (m *model) stand(s *voter) {
	m.serial++
	ballot, position := state.Ballot{Round: s.Promised.Round + 1, Run: m.rand.Uint64(), Owner: s.id.Node}, s.Position
	s.ballot, s.promises, s.progress = ballot, map[state.VoterID]Promise{}, nil
	m.others(s, func(voter *voter) {
		promise := Promise{voter.Prepare(ballot, position), voter.Position}
		m.send(func() {
			if s.ballot != ballot || s.promises == nil || ballot.Less(s.Promised) {
				return
			}
			s.promises[voter.id] = promise
			c := Candidate{s.Voter, s.id}
			answer := func(id state.VoterID) (Promise, bool) { p, ok := s.promises[id]; return p, ok }
			if c.Tally(&m.config, answer, func(state.VoterID) bool { return true }) == Won {
				m.lead(s, ballot)
			}
		})
	})
}

func (m *model) lead(s *voter, ballot state.Ballot) {
	s.Promised, s.ballot, s.promises = ballot, ballot, nil
	s.progress, s.written = map[state.VoterID]*Progress{}, map[uint64][]int{}
	for _, other := range m.voters {
		s.progress[other.id] = new(Progress)
	}
	m.write(s)
}

func (s *voter) leads() bool { return s.progress != nil && s.Promised == s.ballot }

func (m *model) write(s *voter) {
	m.serial++
	s.writes, s.Position = append(slices.Clip(s.writes), m.serial), state.Position{Ballot: s.ballot, Seq: s.Position.Seq + 1}
	ballot, position, writes, ask := s.ballot, s.Position, s.writes, uint64(m.serial)
	s.written[position.Seq] = writes
	m.others(s, func(voter *voter) {
		if !voter.Accept(ballot) {
			return
		}
		if voter.Position.Less(position) {
			voter.Position, voter.writes = position, writes
		}
		ack := Ack{voter.Position, ask}
		m.send(func() {
			if s.leads() && s.ballot == ballot {
				s.progress[voter.id].Step(ballot, ack)
				m.count(s)
			}
		})
	})
}

// passOn sends a voter's state to another at second hand, whoever leads by then.
func (m *model) passOn(s, to *voter) {
	position, writes := s.Position, s.writes
	m.send(func() {
		if to.Accept(position.Ballot) && to.Position.Less(position) {
			to.Position, to.writes = position, writes
		}
	})
}

// count gives the Seq that has committed.
func (m *model) count(s *voter) uint64 {
	seq := m.config.Agreed(func(id state.VoterID) uint64 {
		if id == s.id {
			return s.Position.Seq
		}
		return s.progress[id].Match
	})
	state, held := s.written[seq]
	if shared := min(len(state), len(m.committed)); !slices.Equal(state[:shared], m.committed[:shared]) {
		m.failure = fmt.Sprintf("%v commits after %v", state, m.committed)
	} else if held && len(state) > len(m.committed) {
		m.committed, m.commits = state, m.commits+1
	}
	return seq
}

func (m *model) handOff(s, to *voter) {
	next, last := s.ballot, s.Position
	next.Hop, next.Owner = next.Hop+1, to.id.Node
	s.Promised, s.progress = next, nil
	m.send(func() {
		if to.Inherit(next, last) {
			m.lead(to, next)
		}
	})
}

// run gives a model after its steps.
func run(seed uint64) *model {
	m := newModel(seed)
	for step := 0; step < 400 && m.failure == ""; step++ {
		s, other := m.voters[m.rand.IntN(len(m.voters))], m.voters[m.rand.IntN(len(m.voters))]
		switch action := m.rand.IntN(24); {
		case action == 0:
			m.stand(s)
		case action < 4 && s.leads():
			m.write(s)
		case action == 4 && s.leads() && other != s:
			m.handOff(s, other)
		case action == 5 && other != s:
			m.passOn(s, other)
		case len(m.inFlight) > 0:
			m.deliverOne()
		}
	}
	return m
}

// deliverOne mostly takes a recent message, so that ballots get somewhere.
func (m *model) deliverOne() {
	i := len(m.inFlight) - 1 - m.rand.IntN(min(len(m.inFlight), []int{4, 8, 64}[m.rand.IntN(3)]))
	deliver := m.inFlight[i]
	if m.rand.IntN(8) > 0 {
		m.inFlight = slices.Delete(m.inFlight, i, i+1)
	}
	deliver()
}

func TestNoCommittedWriteIsLost(t *testing.T) {
	const seeds = 10000
	commits := 0
	for seed := range uint64(seeds) {
		m := run(seed)
		if commits += m.commits; m.failure != "" {
			t.Fatalf("seed %d: %s", seed, m.failure)
		}
	}
	if commits < 2*seeds {
		t.Errorf("only %d commits", commits)
	}
}
