package admin

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A recovery asks every node in reach what it holds, and not only the voters that the directory names:
// a group may have moved on before the directory heard, and its new voters may be its only ones.

const (
	holdingsMark = "holdings:"
	blankMark    = "blank:"
)

// blank asks a node to hold an empty replica of a lost group.
type blank struct {
	Group state.Group
	Entry directory.Entry
}

// survey is what the nodes hold of some groups.
type survey struct {
	held     map[state.Group][]core.Holding
	answered map[member.ID]bool
}

func (s *Service) answerHoldings(from member.ID, groups []state.Group) map[state.Group][]byte {
	if !s.mesh.Links.IsRegional(from) || s.mesh.Guard.Incarnation == 0 {
		return nil
	}
	held := map[state.Group][]byte{}
	for _, group := range groups {
		if h := s.lanes.Holding(group); h != nil {
			held[group] = wire.Encode(h)
		}
	}
	return held
}

func (s *Service) answerBlank(from member.ID, b *blank) bool {
	may := s.mesh.Links.IsRegional(from) && !b.Group.System()
	if may {
		s.lanes.HoldBlank(b.Group, b.Entry.FirstHeader())
	}
	return may
}

func (s *Service) survey(groups []state.Group, done func(*survey)) {
	found, nodes, question := &survey{map[state.Group][]core.Holding{}, map[member.ID]bool{}}, s.roll(), marked(holdingsMark, groups)
	each := all(len(nodes), func(*call.Error) { done(found) })
	for _, m := range nodes {
		s.mesh.Health.Probe(m.ID)
		s.Query(m.Name, question, func(answer []byte, _ *call.Error) {
			var held map[state.Group][]byte
			found.answered[m.ID] = unmark(holdingsMark, answer, &held) && held != nil
			for group, record := range held {
				var h core.Holding
				if wire.Decode(record, &h) == nil && h.Voter.Node == m.ID {
					found.held[group] = append(found.held[group], h)
				}
			}
			each(nil)
		})
	}
}

// remnant is what is left of one group.
type remnant struct {
	entry    *directory.Entry
	held     []core.Holding // by disks that aren't retired. Some may hold no state, or one that the group has long left
	answered map[member.ID]bool
}

func (s *Service) remnantOf(group state.Group, entry *directory.Entry, found *survey) *remnant {
	return &remnant{entry, slices.DeleteFunc(found.held[group], func(h core.Holding) bool {
		return s.lanes.Retired(h.Voter) || h.Header.Exists() && h.Header.Born != entry.Born
	}), found.answered}
}

// current reports whether a replica has the directory's config, or a later one.
func (r *remnant) current(h *core.Holding) bool {
	return h.Header.Config.Number >= r.entry.Config.Number
}

// voters lists those of every config that may stand, and their backstops.
func (r *remnant) voters() []state.VoterID {
	voters := r.entry.Config.Replicas()
	for i := range r.held {
		if h := &r.held[i]; r.current(h) {
			voters = append(voters, h.Header.Config.Replicas()...)
		}
	}
	return voters
}

// canGoOn reports whether any voter could be elected. What keeps one from that lasts: retired disks, and writes that only damaged replicas had.
func (s *Service) canGoOn(r *remnant) bool {
	var demands []holding
	for _, h := range r.held {
		if demands = append(demands, holding{Voter: h.Voter, Position: h.Header.Position}); h.Header.Position.Less(h.Floor) {
			demands[len(demands)-1].Position = h.Floor
		}
	}
	unborn := r.entry.Newborn() && !s.lanes.Stranded(&r.entry.Config) && !slices.ContainsFunc(demands, func(h holding) bool { return h.Position.Seq > 0 })
	return unborn || slices.ContainsFunc(r.held, func(h core.Holding) bool {
		return r.current(&h) && !h.Damaged && h.Voter != h.Header.Config.Backstop && s.mayWin(holding{h.Voter, h.Header.Position, h.Header.Config, h.Header.Revocable}, demands)
	})
}

// best gives the replica to go on from, or nil. That is the latest, even if it is damaged: the operator then decides.
func (r *remnant) best() (best *core.Holding) {
	better := func(a, b *core.Holding) bool {
		switch {
		case mutant.On("a group goes on from its worst replica"):
			return a.Header.Position.Less(b.Header.Position)
		case a.Header.Position != b.Header.Position:
			return b.Header.Position.Less(a.Header.Position)
		case a.Damaged != b.Damaged:
			return b.Damaged
		}
		return a.Voter.Node < b.Voter.Node
	}
	for i := range r.held {
		if h := &r.held[i]; h.Header.Exists() && (best == nil || better(h, best)) {
			best = h
		}
	}
	return best
}

// awaitedHeir gives the replica that an earlier recovery has chosen, if it has yet to hear of that.
func (r *remnant) awaitedHeir() *core.Holding {
	heir, recovers := r.entry.Config.Heir()
	i := slices.IndexFunc(r.held, func(h core.Holding) bool {
		return recovers && h.Voter.Node == heir.Node && h.Voter.Incarnation == heir.Incarnation && h.Header.Exists() && !r.current(&h)
	})
	if i < 0 {
		return nil
	}
	return &r.held[i]
}
