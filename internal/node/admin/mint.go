package admin

import (
	"cmp"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Mint implements service.Node.
func (s *Service) Mint(function, prefix string, count int, caller call.Caller, done func([]string, *call.Error)) {
	if len(prefix) > minted.MaxPrefixBytes {
		done(nil, call.Errorf(call.TooLarge, "a prefix may have %d bytes at most", minted.MaxPrefixBytes))
		return
	}
	like := call.Group{Function: function, Name: prefix + "~"}
	owner := prefix[:strings.Index(prefix, "/")+1] // with no slash, a minted name is no player's own
	s.lanes.Resolve(like, caller, func(err *call.Error) {
		if err == nil && caller.Kind == call.Player && !s.catalog.Current(function).Manifest.Opens(caller, owner) {
			err = call.Errorf(call.Forbidden, "this player may call no group of %q whose name begins %q; its own begin %q", function, prefix, caller.ID+"/")
		}
		if doubt := s.mesh.Time.Doubt(); err == nil && doubt != "" && s.catalog.Current(function).Manifest.Lifespan > 0 { // the name has its end
			err = s.lanes.Untimely(doubt)
		}
		if err != nil {
			done(nil, err)
			return
		}
		s.catalog.NeedMintKey(func(err *call.Error) {
			voters := s.BirthVoters(s.planner.Birthplace(s.catalog.Deadline(function)))
			if err != nil || voters == nil {
				done(nil, cmp.Or(err, call.Errorf(call.NoQuorum, "a new group needs three regionals in reach")))
				return
			}
			s.catalog.ChooseBirthplace(function, voters, func(voters []state.VoterID, err *call.Error) {
				var names []string
				for err == nil && len(names) < count {
					names = append(names, s.catalog.Mint(function, prefix, voters).Public().Name)
				}
				done(names, err)
			})
		})
	})
}

// Acquaint has some first voters meet before any group is born on them. One that restarts can excuse only a voter that it has met.
func (s *Service) Acquaint(function string, voters []state.VoterID) {
	if !mutant.On("first voters never meet") {
		s.canvass(function, voters, voters, func(func(state.VoterID) bool) {})
	}
}

// BirthVoters gives the voters that some nodes have of a group that is born on them.
func (s *Service) BirthVoters(nodes []member.ID) (voters []state.VoterID) {
	for _, node := range nodes {
		voters = append(voters, state.VoterID{Node: node, Incarnation: s.catalog.Member(node).Incarnation, Serial: state.BirthSerial})
	}
	return voters
}
