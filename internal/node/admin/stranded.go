package admin

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A group that was lost amid a move never published the config that has no quorum, and no one voter can tell whether that config stands.
// What is found here is only reported: no vote rests on it.

// holding is what a node's voter of a group has stored. Its config has no number if there is none.
type holding struct {
	Voter     state.VoterID
	Position  state.Position
	Config    state.Config
	Revocable bool
}

func (h *holding) Code(c *wire.Coder) {
	h.Voter.Code(c)
	h.Position.Code(c)
	h.Config.Code(c)
	if wire.More(c, h.Revocable) {
		wire.Flags(c, &h.Revocable)
	}
}

func (s *Service) answerHolding(group state.Group) []byte {
	var h holding
	s.lanes.Peek(group, func(voter *core.Voter) {
		h = holding{voter.ID, voter.Header.Position, voter.Header.Config, voter.Header.Revocable}
	})
	return wire.Encode(&h)
}

// NoneMayWin asks a group's voters what they hold, and finds out whether none of them could be elected. Without every answer, one may.
func (s *Service) NoneMayWin(group state.Group, listed *state.Config, done func(none bool)) {
	s.askHoldings(group, listed, func(held []holding, whole bool) {
		done(whole && len(held) > 0 && !slices.ContainsFunc(held, func(h holding) bool { return s.mayWin(h, held) }))
	})
}

// mayWin reports whether a voter could be elected, if only to take a move back: no voter promises to one that is behind it.
func (s *Service) mayWin(candidate holding, held []holding) bool {
	promises := func(voter state.VoterID) bool {
		return !s.lanes.Retired(voter) && !slices.ContainsFunc(held, func(h holding) bool { return h.Voter == voter && candidate.Position.Less(h.Position) })
	}
	revokes := candidate.Revocable && slices.Contains(candidate.Config.Voters, candidate.Voter)
	return candidate.Config.Quorum(promises) || revokes && paxos.Revokers(&state.Header{Position: candidate.Position, Config: candidate.Config}).Quorum(promises)
}

// askHoldings asks the surviving voters of a config, and of each config that an answer shows.
func (s *Service) askHoldings(group state.Group, first *state.Config, done func(held []holding, whole bool)) {
	var held []holding
	asked, open, whole := map[member.ID]bool{}, 0, true
	var askVoters func(*state.Config)
	askVoters = func(config *state.Config) {
		voters := slices.DeleteFunc(s.survivors(config.AllVoters()), func(voter state.VoterID) bool { return asked[voter.Node] })
		for _, voter := range voters {
			asked[voter.Node] = true
		}
		open += len(voters)
		for _, voter := range voters {
			s.ask(s.mesh.Links.Name(voter.Node), &query{Body: []byte(group), Holding: true}, func(answer []byte, err *call.Error) {
				var h holding
				if err != nil || wire.Decode(answer, &h) != nil {
					whole = false
				} else if h.Config.Number > 0 {
					held = append(held, h)
					askVoters(&h.Config)
				}
				if open--; open == 0 {
					done(held, whole)
				}
			})
		}
	}
	askVoters(first)
}
