package admin

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
)

// After an unclean start, a voter among five may have to ask the directory whether its group has moved on. The root is its own directory,
// so after a power cut nobody could answer. But it lives only on regionals, and a good disk among those holds any config that has committed.

const rootConfigMark = "root config:"

// AskRootConfigs gives the first config of the root that may still stand, or zero unless every regional has answered.
func (s *Service) AskRootConfigs(done func(number uint64)) {
	regionals := slices.DeleteFunc(s.roll(), func(m member.Member) bool { return m.Kind != member.Regional })
	first := uint64(1)
	each := all(len(regionals)+1, func(err *call.Error) {
		if err != nil {
			first = 0
		}
		done(first)
	})
	for _, m := range regionals {
		s.Query(m.Name, marked(rootConfigMark, 0), func(answer []byte, err *call.Error) {
			var number uint64
			if err == nil && !unmark(rootConfigMark, answer, &number) {
				err = call.Errorf(call.Conflict, "%s can't say", m.Name)
			}
			first = max(first, number)
			each(err)
		})
	}
	each(nil)
}

// firstRootConfig leaves the joint config before this node's own standing: that one has committed, and this one may never.
func (s *Service) firstRootConfig() (number uint64) {
	s.lanes.Peek(directory.Root, func(root *core.Voter) {
		if config := &root.Header.Config; config.Number > 0 && !config.Joint() {
			number = config.Number - 1
		}
	})
	return number
}
