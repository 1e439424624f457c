package node

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/lane"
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

func (n *Node) answerVacancy(question []byte) []byte {
	q := new(vacancyQuestion)
	if wire.Decode(question, q) != nil || slices.ContainsFunc(n.lanes, func(l *lane.Lane) bool { return !l.Groups.Repairs.Vacated(q.Node, q.Revision) }) {
		return nil
	}
	return question
}

// drainAwaits says what a drain of this node waits for, besides its voters.
func (n *Node) drainAwaits() string {
	switch self := n.catalog.Member(n.mesh.Self); {
	case self == nil || self.Standing != member.Draining || mutant.On("drain ends with the last voter"):
		return ""
	case self.Revision != n.vacancy.revision:
		return "the directory is being searched for groups that name it"
	}
	return n.vacancy.awaited
}

func (n *Node) tickVacancy(now time.Duration) {
	v := &n.vacancy
	if v.asking || now < v.askAt || n.census().Voters > 0 || n.drainAwaits() == "" {
		return
	}
	self := *n.catalog.Member(n.mesh.Self)
	v.asking = true
	finish := func(awaited string) {
		*v = vacancy{askAt: n.mesh.Now() + askVacancyEvery, revision: self.Revision, awaited: awaited}
	}
	n.askRegionals(self, func(unsure []member.Member) {
		if len(unsure) > 0 {
			finish("the directory or the root may still name it, at " + namesOf(unsure))
			return
		}
		n.catalog.BirthplacesOn("", []state.VoterID{diskOf(self)}, func(places []catalog.Birthplace, err *call.Error) {
			switch {
			case err != nil:
				finish(err.Detail)
			case slices.ContainsFunc(places, n.catalog.Endangered):
				finish("names were minted for it, and not all of their nodes have answered a roll call")
			case n.census().Voters > 0:
				finish("it has been made a voter")
			case len(places) > 0 || self.Kind == member.Regional:
				n.catalog.NoteDrained(self, n.mayClose(places), func(err *call.Error) {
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
func (n *Node) mayClose(places []catalog.Birthplace) bool {
	doubted := slices.ContainsFunc(places, func(p catalog.Birthplace) bool { return !n.anyLane().Table.MayVoteAmong(p.Voters) })
	return !doubted || mutant.On("an old disk is closed by its drain")
}

// askRegionals gives those that haven't said that the node is free to go. Each shard has other voters that speak for one that is out.
// But a regional that is out may hold a config of the root in which this node voted, and no directory could tell it that this is over.
func (n *Node) askRegionals(self member.Member, done func(unsure []member.Member)) {
	regionals := slices.DeleteFunc(n.roll(), func(m member.Member) bool {
		return m.Kind != member.Regional || m.ID == self.ID || n.catalog.Drained(diskOf(m))
	})
	question, vacated := wire.Encode(&vacancyQuestion{self.ID, self.Revision}), map[member.ID]bool{}
	each := all(len(regionals)+1, func(*call.Error) {
		excused := func(m member.Member) bool {
			return !n.mesh.Health.Up(m.ID) && !n.mesh.Health.Isolated() && (!n.laneOf(directory.Root).Table.HasLeftRoot() || mutant.On("drain leaves an old voter of the root"))
		}
		done(slices.DeleteFunc(regionals, func(m member.Member) bool { return vacated[m.ID] || excused(m) }))
	})
	for _, m := range regionals {
		n.mesh.Health.Probe(m.ID)
		n.ask(m.Name, &query{Body: question, Vacancy: true}, func(answer []byte, _ *call.Error) {
			vacated[m.ID] = len(answer) > 0
			each(nil)
		})
	}
	each(nil)
}
