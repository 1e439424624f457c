package paxos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

// This model adds changes of voters, and takes them back whenever the rules allow, whether or not any voter is out.

type mover struct {
	voter
	header             state.Header
	configSeq, settled uint64 // of its ballot: the write that set the config, and the last that has committed
}

type moveModel struct {
	model
	movers         []*mover
	ended, revoked int
}

func (m *moveModel) tell(s *mover, f func(*mover)) {
	for _, other := range m.movers {
		if other != s && s.header.Config.Has(other.id) {
			m.send(func() { f(other) })
		}
	}
}

func (m *moveModel) stand(s *mover) {
	ballot, position := state.Ballot{Round: s.Promised.Round + 1, Run: m.rand.Uint64(), Owner: s.id.Node}, s.Position
	s.ballot, s.promises, s.progress = ballot, map[state.VoterID]Promise{}, nil
	revokes := s.header.Revocable && m.rand.IntN(2) == 0
	m.tell(s, func(voter *mover) {
		promise := Promise{voter.Prepare(ballot, position), voter.Position}
		m.send(func() {
			if s.ballot != ballot || s.promises == nil || ballot.Less(s.Promised) {
				return
			}
			s.promises[voter.id] = promise
			wins := func(config *state.Config) bool {
				answer := func(id state.VoterID) (Promise, bool) { p, ok := s.promises[id]; return p, ok }
				return (&Candidate{s.Voter, s.id}).Tally(config, answer, func(state.VoterID) bool { return true }) == Won
			}
			switch still := s.header.Revocable && wins(Revokers(&s.header)); {
			case still && revokes:
				m.revoked++
				m.lead(s, ballot, state.Config{Voters: s.header.Config.Voters}, false)
			case wins(&s.header.Config):
				m.lead(s, ballot, s.header.Config, still)
			}
		})
	})
}

func (m *moveModel) lead(s *mover, ballot state.Ballot, config state.Config, revocable bool) {
	s.Promised, s.ballot, s.promises, s.settled = ballot, ballot, nil, 0
	s.progress, s.written = map[state.VoterID]*Progress{}, map[uint64][]int{}
	for _, other := range m.movers {
		s.progress[other.id] = new(Progress)
	}
	m.configure(s, config, revocable)
}

func (m *moveModel) configure(s *mover, config state.Config, revocable bool) {
	s.header.Config, s.header.Revocable = config, revocable
	m.write(s)
	s.configSeq = s.Position.Seq
}

func (m *moveModel) write(s *mover) {
	m.serial++
	s.writes, s.Position = append(slices.Clip(s.writes), m.serial), state.Position{Ballot: s.ballot, Seq: s.Position.Seq + 1}
	s.header.Position, s.written[s.Position.Seq] = s.Position, s.writes
	ballot, header, writes := s.ballot, s.header, s.writes
	m.tell(s, func(voter *mover) {
		if !voter.Accept(ballot) {
			return
		}
		if voter.Position.Less(header.Position) {
			voter.Position, voter.header, voter.writes = header.Position, header, writes
		}
		ack := Ack{Position: voter.Position}
		m.send(func() {
			if s.leads() && s.ballot == ballot {
				s.progress[voter.id].Step(ballot, ack)
				m.config = s.header.Config
				s.settled = max(s.settled, m.count(&s.voter))
			}
		})
	})
}

// reconfigure takes one of the steps that an owner may.
func (m *moveModel) reconfigure(s *mover) {
	switch config, committed := s.header.Config, s.settled >= s.configSeq; {
	case config.Joint() && (committed || s.header.Revocable) && m.rand.IntN(6) == 0:
		m.configure(s, state.Config{Voters: config.Voters}, false)
	case !committed:
	case !config.Joint():
		config.Coming = &state.Config{}
		for _, i := range m.rand.Perm(len(m.movers))[:3] {
			config.Coming.Voters = append(config.Coming.Voters, m.movers[i].id)
		}
		m.configure(s, config, true)
	case slices.Contains(config.Next(), s.id):
		m.ended++
		m.configure(s, state.Config{Voters: config.Next()}, false)
	default:
		to, next, last := m.movers[config.Next()[0].Node-1], s.ballot, s.Position
		next.Hop, next.Owner = next.Hop+1, to.id.Node
		s.Promised, s.progress = next, nil
		m.send(func() {
			if to.Inherit(next, last) {
				m.lead(to, next, to.header.Config, to.header.Revocable)
			}
		})
	}
}

func runMoves(seed uint64) *moveModel {
	m := &moveModel{model: model{rand: rand.New(rand.NewPCG(seed, 1))}}
	for i := range 6 {
		m.movers = append(m.movers, &mover{voter: voter{id: state.VoterID{Node: member.ID(i + 1)}}, header: state.Header{Config: *three}})
	}
	for step := 0; step < 1000 && m.failure == ""; step++ {
		switch s, action := m.movers[m.rand.IntN(len(m.movers))], m.rand.IntN(32); {
		case action == 0 && s.header.Config.Has(s.id):
			m.stand(s)
		case action < 4 && s.leads():
			m.write(s)
		case action < 24 && s.leads():
			m.reconfigure(s)
		case len(m.inFlight) > 0:
			m.deliverOne()
		}
	}
	return m
}

func TestNoCommittedWriteIsLostWhenMovesAreTakenBack(t *testing.T) {
	const seeds = 10000
	ended, revoked := 0, 0
	for seed := range uint64(seeds) {
		m := runMoves(seed)
		if ended, revoked = ended+m.ended, revoked+m.revoked; m.failure != "" {
			t.Fatalf("seed %d: %s", seed, m.failure)
		}
	}
	if outcome := fmt.Sprintf("%d moves have ended, and candidates have taken %d back", ended, revoked); min(ended, revoked) < seeds {
		t.Error(outcome)
	} else {
		t.Log(outcome)
	}
}
