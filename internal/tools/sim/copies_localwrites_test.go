package sim

import (
	"tagalong/internal/call"
)

// addLocally must be run by a site that is cut off.
func (g aside) addLocally(at *machine) {
	g.mustBeLocal(g.callWith("", at, "add", `{"key":"n","n":1}`, ""))
}

func (s *stage) mustBeLocal(reply call.Reply) {
	if reply.Saved != call.SavedLocal {
		s.failf("a write in a cut gives %s, %v, saved=%d", reply.Result, reply.Err, reply.Saved)
	}
}
