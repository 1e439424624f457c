package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/node"
)

// Mint asks a machine for a name until it gives one.
func (w *World) Mint(at *Machine, function string) (name string) {
	w.Await(ProgressWithin, func() string {
		err := w.Command(at, func(n *node.Node, done func(*call.Error)) {
			n.Mint(function, "g", 1, call.Caller{}, func(names []string, err *call.Error) {
				if err == nil {
					name = names[0]
				}
				done(err)
			})
		})
		if err != nil {
			return "minting fails: " + err.Error()
		}
		return ""
	})
	return name
}
