package admin

import (
	"bytes"
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	queryTimeout = 2 * time.Second
	// A host's answer that is larger than this gives way to calls, beats and votes.
	promptAnswerBytes = 16 << 10
)

// queries carries the hosts' own questions to each other, such as for status and logs, and roll calls.
type queries struct {
	open      map[uint64]*openQuery
	inOrder   []*openQuery
	rollCalls []*heldRollCall
	reliances []*reliance
	repeats   []repeat
}

type repeat struct {
	at  time.Duration
	ask func()
}

func (q *queries) after(at time.Duration, ask func()) { q.repeats = append(q.repeats, repeat{at, ask}) }

type openQuery struct {
	node     string
	number   uint64
	deadline time.Duration
	done     func([]byte, *call.Error)
}

type query struct {
	Number   uint64
	Body     []byte
	RollCall bool // it is for the node, and Body is a rollCall
	Vacancy  bool // or a vacancyQuestion
	Holding  bool // or a group, of which it asks for the holding
}

func (*query) Kind() wire.Kind { return wire.Query }
func (q *query) Code(c *wire.Coder) {
	wire.Fixed64(c, &q.Number)
	wire.Bytes(c, &q.Body)
	wire.Flags(c, &q.RollCall, &q.Vacancy, &q.Holding)
}

type queryAnswer struct{ query }

func (*queryAnswer) Kind() wire.Kind { return wire.QueryAnswer }

func (s *Service) startQueries() {
	s.queries.open = map[uint64]*openQuery{}
	frames.Handle(s.mesh.Links.Inbox, func(from frames.Sender, q *query) {
		answer := func(body []byte) { s.mesh.Links.Send(from.ID, &queryAnswer{query{Number: q.Number, Body: body}}) }
		var asked relianceQuestion
		var join catalog.Join
		var groups []state.Group
		var empty blank
		switch {
		case q.RollCall:
			s.onRollCall(q.Body, answer)
		case q.Vacancy:
			answer(s.answerVacancy(q.Body))
		case q.Holding && s.mesh.Guard.Incarnation == 0 && !mutant.On("an empty disk answers for the last"): // the question is for the disk that it would replace
		case q.Holding:
			answer(s.answerHolding(state.Group(q.Body)))
		case unmark(relianceMark, q.Body, &asked):
			answer(marked(relianceMark, s.answerReliance(from.ID, asked)))
		case unmark(rootConfigMark, q.Body, new(uint64)):
			answer(marked(rootConfigMark, s.answerRootConfig()))
		case unmark(claimMark, q.Body, &join):
			answer(marked(claimMark, s.answerClaim(from.ID, join)))
		case unmark(holdingsMark, q.Body, &groups):
			answer(marked(holdingsMark, s.answerHoldings(from.ID, groups)))
		case unmark(blankMark, q.Body, &empty):
			answer(marked(blankMark, s.answerBlank(from.ID, &empty)))
		default:
			if body := s.mesh.Host.Answer(s.mesh.Links.Name(from.ID), q.Body); len(body) > promptAnswerBytes {
				s.mesh.Links.SendBulk(from.ID, &queryAnswer{query{Number: q.Number, Body: body}})
			} else {
				answer(body)
			}
		}
	})
	frames.Handle(s.mesh.Links.Inbox, func(from frames.Sender, a *queryAnswer) {
		if q := s.queries.open[a.Number]; q != nil && member.IDOf(q.node) == from.ID {
			delete(s.queries.open, a.Number)
			q.done(a.Body, nil)
		}
	})
}

// Query implements service.Node.
func (s *Service) Query(node string, question []byte, done func([]byte, *call.Error)) {
	s.ask(node, &query{Body: question}, done)
}

func (s *Service) ask(node string, question *query, done func([]byte, *call.Error)) {
	id := member.IDOf(node)
	if s.mesh.Links.Name(id) != node {
		done(nil, call.Errorf(call.NotFound, "there is no node %q", node))
		return
	}
	q := &openQuery{node, s.mesh.Rand.Uint64(), s.mesh.Now() + queryTimeout, done}
	s.queries.open[q.number] = q
	s.queries.inOrder = append(s.queries.inOrder, q)
	question.Number = q.number
	s.mesh.Links.Send(id, question)
}

func (s *Service) tickQueries(now time.Duration) {
	s.tickRollCalls()
	turn.Visit(&s.queries.repeats, func(r repeat) bool {
		if now >= r.at {
			r.ask()
		}
		return now < r.at
	})
	turn.Visit(&s.queries.inOrder, func(q *openQuery) bool {
		// A node that is known to be down gets only a moment.
		hopeless := !s.mesh.Health.Up(member.IDOf(q.node)) && now > q.deadline-queryTimeout*7/8
		if s.queries.open[q.number] == q && (now > q.deadline || hopeless) {
			delete(s.queries.open, q.number)
			q.done(nil, call.Errorf(call.Timeout, "%s did not answer", q.node))
		}
		return s.queries.open[q.number] == q
	})
}

// marked is a question or its answer in JSON, behind a mark of its kind. A release that doesn't know the mark takes the question for its host's.
func marked(mark string, value any) []byte {
	text, _ := json.Marshal(value) // has nothing that could fail
	return append([]byte(mark), text...)
}

func unmark(mark string, body []byte, value any) bool {
	text, found := bytes.CutPrefix(body, []byte(mark))
	return found && json.Unmarshal(text, value) == nil
}
