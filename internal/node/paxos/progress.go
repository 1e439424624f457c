package paxos

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Progress is what an owner knows of one other seat, under one ballot.
type Progress struct {
	Reached
	beforeDoubt *Reached // while its answers are in doubt, what the others showed
}

// Reached is how far a seat's answers go.
type Reached struct {
	Match    uint64 // the highest Seq of the ballot that it holds
	Answered uint64 // the latest ask at which it had promised nothing higher
}

// Ack answers one of the owner's asks, from a seat that isn't Outranked.
type Ack struct {
	Stamp    state.Stamp
	Ask      uint64
	Doubtful bool
}

// News is what an Ack has added. The owner needs testimony of one that Holds more, or ends a doubt.
type News struct{ Holds, Answers, EndsDoubt bool }

// Step counts an answer to the owner of a ballot. Answers may come in any order, and twice.
func (p *Progress) Step(ballot state.Ballot, a Ack) (news News) {
	ours := a.Stamp.Ballot == ballot || mutant.On("count another ballot's stamp")
	if a.Doubtful && !p.Doubtful() {
		p.beforeDoubt = new(p.Reached)
	}
	// A doubt ends only with an answer that repeats all that was said in it.
	if p.Doubtful() && !a.Doubtful && a.Ask >= p.Answered && (p.Match == 0 || ours && a.Stamp.Seq >= p.Match) {
		p.beforeDoubt, news.EndsDoubt = nil, true
	}
	if ours && a.Stamp.Seq > p.Match {
		p.Match, news.Holds = a.Stamp.Seq, true
	}
	if a.Ask > p.Answered {
		p.Answered, news.Answers = a.Ask, true
	}
	return news
}

// Doubtful reports whether the seat's last answer was in doubt. The next may not be.
func (p *Progress) Doubtful() bool { return p.beforeDoubt != nil }

// Held is the seat's vote on what has committed.
func (p *Progress) Held() Vote { return Vote{p.Match, p.sure().Match} }

// Confirmed is its vote on whether the owner still leads.
func (p *Progress) Confirmed() Vote { return Vote{p.Answered, p.sure().Answered} }

func (p *Progress) sure() *Reached {
	if p.Doubtful() {
		return p.beforeDoubt
	}
	return &p.Reached
}
