package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/node"
)

// mint asks a machine for a name until it gives one.
func (w *world) mint(at *machine, function string) (name string) {
	w.await(progressWithin, func() string {
		err := w.command(at, func(n *node.Node, done func(*call.Error)) {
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
