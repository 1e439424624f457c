package sim

import (
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

func init() {
	without := functions["kv"]
	without.methods = maps.Clone(without.methods)
	delete(without.methods, "bump")
	functions["kv without bump"] = without
}

func (s *stage) removeBump(localWrites bool) {
	const export = "kv without bump"
	manifest := functions[export].manifest()
	manifest.LocalWrites = localWrites
	s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: export, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
	s.pass(time.Second)
}
