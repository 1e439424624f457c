package admin

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A draining node that holds no voter may still be counted on: by a group that is listed but has yet to reach its voters,
// by minted names, or as the only witness of a vote in the root. It asks the regionals until none of that is so.

const askVacancyEvery = 200 * time.Millisecond

type vacancy struct {
	asking   bool
	askAt    time.Duration
	revision uint32 // of the drain that awaited is about
	awaited  string
}

// vacancyQuestion asks a regional whether it knows of any use for a draining node. Any answer but an empty one says that it doesn't.
type vacancyQuestion struct {
	Node     member.ID
	Revision uint32
}

func (q *vacancyQuestion) Code(c *wire.Coder) {
	wire.Fixed32(c, &q.Node)
	wire.Uint(c, &q.Revision)
}

func (s *Service) answerVacancy(question []byte) []byte {
	q := new(vacancyQuestion)
	if wire.Decode(question, q) != nil || !s.lanes.Vacated(q.Node, q.Revision) {
		return nil
	}
	return question
}

// DrainAwaits says what a drain of this node waits for, besides its voters.
func (s *Service) DrainAwaits() string {
	switch self := s.catalog.Member(s.mesh.Self); {
	case self == nil || self.Standing != member.Draining || mutant.On("drain ends with the last voter"):
		return ""
	case self.Revision != s.vacancy.revision:
		return "the directory is being searched for groups that name it"
	}
	return s.vacancy.awaited
}

func (s *Service) tickVacancy(now time.Duration) {
	v := &s.vacancy
	if v.asking || now < v.askAt || s.lanes.Voters() > 0 || s.DrainAwaits() == "" {
		return
	}
	self := *s.catalog.Member(s.mesh.Self)
	v.asking = true
	finish := func(awaited string) {
		*v = vacancy{askAt: s.mesh.Now() + askVacancyEvery, revision: self.Revision, awaited: awaited}
	}
	s.askRegionals(self, func(unsure []member.Member) {
		if len(unsure) > 0 {
			finish("the directory or the root may still name it, at " + namesOf(unsure))
			return
		}
		s.catalog.BirthplacesOn("", []state.VoterID{diskOf(self)}, func(places []catalog.Birthplace, err *call.Error) {
			switch {
			case err != nil:
				finish(err.Detail)
			case slices.ContainsFunc(places, s.catalog.Endangered):
				finish("names were minted for it, and not all of their nodes have answered a roll call")
			case s.lanes.Voters() > 0:
				finish("it has been made a voter")
			case len(places) > 0 || self.Kind == member.Regional:
				s.catalog.NoteDrained(self, s.mayClose(places), func(err *call.Error) {
					if err != nil {
						finish(err.Detail)
					} else {
						finish("")
					}
				})
			default:
				finish("")
			}
		})
	})
}

// mayClose reports whether this node's empty disk shows that it has never voted in an unlisted group of some birthplaces.
func (s *Service) mayClose(places []catalog.Birthplace) bool {
	doubted := slices.ContainsFunc(places, func(p catalog.Birthplace) bool { return !s.lanes.MayVoteAmong(p.Voters) })
	return !doubted || mutant.On("an old disk is closed by its drain")
}

// askRegionals gives those that haven't said that the node is free to go. Each shard has other voters that speak for one that is out.
// But a regional that is out may hold a config of the root in which this node voted, and no directory could tell it that this is over.
func (s *Service) askRegionals(self member.Member, done func(unsure []member.Member)) {
	regionals := slices.DeleteFunc(s.roll(), func(m member.Member) bool {
		return m.Kind != member.Regional || m.ID == self.ID || s.catalog.Drained(diskOf(m))
	})
	question, vacated := wire.Encode(&vacancyQuestion{self.ID, self.Revision}), map[member.ID]bool{}
	each := all(len(regionals)+1, func(*call.Error) {
		excused := func(m member.Member) bool {
			return !s.mesh.Health.Up(m.ID) && !s.mesh.Health.Isolated() && (!s.lanes.HasLeftRoot() || mutant.On("drain leaves an old voter of the root"))
		}
		done(slices.DeleteFunc(regionals, func(m member.Member) bool { return vacated[m.ID] || excused(m) }))
	})
	for _, m := range regionals {
		s.mesh.Health.Probe(m.ID)
		s.ask(m.Name, &query{Body: question, Vacancy: true}, func(answer []byte, _ *call.Error) {
			vacated[m.ID] = len(answer) > 0
			each(nil)
		})
	}
	each(nil)
}
