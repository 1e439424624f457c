package paxos

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Progress is what an owner knows of one other voter, under one ballot.
type Progress struct {
	Match    uint64 // the highest Seq of the ballot that it holds
	Answered uint64 // the latest ask at which it had promised nothing higher
}

// Ack answers one of the owner's asks, from a voter that isn't Outranked.
type Ack struct {
	Position state.Position
	Ask      uint64
}

// News is what an Ack has added. The owner needs stored count of one that Holds more.
type News struct{ Holds, Answers bool }

// Step counts an answer to the owner of a ballot. Answers may come in any order, and twice.
func (p *Progress) Step(ballot state.Ballot, a Ack) (news News) {
	ours := a.Position.Ballot == ballot || mutant.On("count another ballot's position")
	if ours && a.Position.Seq > p.Match {
		p.Match, news.Holds = a.Position.Seq, true
	}
	if a.Ask > p.Answered {
		p.Answered, news.Answers = a.Ask, true
	}
	return news
}
