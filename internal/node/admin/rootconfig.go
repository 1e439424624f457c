package admin

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// After an unclean start, a voter among five may have to ask the directory whether its group has moved on. The root is its own directory,
// so after a power cut nobody could answer. But it lives only on regionals, and a good disk among those holds any config that has committed.

const rootConfigMark = "root config:"

type rootConfig struct {
	First   uint64 // that may still stand
	Catalog uint64 // a later one than the asker's may name regionals that it hasn't asked
	Holds   uint64 `json:",omitempty"` // the config of its voter, unless that is joint
}

// AskRootConfigs gives the first config of the root that may still stand, or zero unless every regional has answered.
// It does without the silent ones if four of five voters hold this node's own config. Any move reaches three, so only three bad disks could hide one.
func (s *Service) AskRootConfigs(done func(number uint64)) {
	regionals := slices.DeleteFunc(s.roll(), func(m member.Member) bool { return m.Kind != member.Regional })
	first, catalog := uint64(1), s.mesh.Links.CatalogVersion
	var silent []string
	var own state.Config
	s.lanes.Peek(directory.Root, func(root *core.Voter) { own = root.Header.Config })
	holders := 0
	each := all(len(regionals)+1, func(err *call.Error) {
		if holders >= state.MaxVoters-1 && !mutant.On("the root awaits a regional that has no vote") || mutant.On("an old disk does without a regional that is out") {
			silent = nil
		}
		if s.rootAwaits = silent; err != nil || len(silent) > 0 {
			first = 0
		}
		done(first)
	})
	for _, m := range regionals {
		s.Query(m.Name, marked(rootConfigMark, 0), func(answer []byte, err *call.Error) {
			var said rootConfig
			if err != nil {
				silent, err = append(silent, m.Name), nil
			} else if !unmark(rootConfigMark, answer, &said) || said.Catalog > catalog && !mutant.On("an old disk asks only the regionals that it knows") {
				err = call.Errorf(call.Conflict, "%s can't say", m.Name)
			}
			if first = max(first, said.First); said.Holds == own.Number && slices.Contains(state.Nodes(own.Voters), m.ID) {
				holders++
			}
			each(err)
		})
	}
	each(nil)
}

// RootAwaits names the regionals that didn't answer the last such question, while this node's survey lasts.
func (s *Service) RootAwaits() []string {
	if !s.mesh.Guard.SurveyDue() {
		return nil
	}
	return s.rootAwaits
}

// answerRootConfig leaves the config before this node's last plain one standing: that one has committed, and the next may never.
func (s *Service) answerRootConfig() rootConfig {
	said := rootConfig{First: mutant.Zero("a regional forgets that the root has left it", s.lanes.LeftRootAt()), Catalog: s.mesh.Links.CatalogVersion}
	s.lanes.Peek(directory.Root, func(root *core.Voter) {
		plain := root.Header.Config.Number
		if root.Header.Config.Joint() {
			plain = mutant.Zero("a joint config of the root ends no earlier one", plain-1)
		} else if root.Header.Config.Has(root.ID) {
			said.Holds = plain
		}
		said.First = max(said.First, max(plain, 1)-1)
	})
	return said
}
