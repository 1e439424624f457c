package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

const nearlyFullBytes, nearlyFullKept = call.MaxGroupBytes / 10 * 9, 8

// nearlyFull are the last few groups that a write has left close to their limit, so that an operator hears before writes are refused.
type nearlyFull []state.Group

func (f *nearlyFull) note(group state.Group, bytes int64) {
	if bytes > nearlyFullBytes && !group.System() && !slices.Contains(*f, group) {
		*f = append((*f)[max(len(*f)+1-nearlyFullKept, 0):], group)
	}
}

// NearlyFull names those that still are, and that this node still owns.
func (s *Server) NearlyFull() (names []string) {
	for _, name := range s.nearlyFull {
		if r := s.Table.Resident(name); r != nil && r.Owns() && r.Header.Bytes > nearlyFullBytes {
			names = append(names, string(name))
		}
	}
	return names
}
