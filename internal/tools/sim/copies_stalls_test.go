package sim

import (
	"fmt"
	"maps"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// deployFussy deploys kv with a migration that fails on any counter.
func (s *stage) deployFussy() {
	code := function.Code{Module: "fussy", Export: "fussy kv"}
	err := s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", code, functions[code.Export].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	if err != nil {
		s.failf("the deploy fails: %v", err)
	}
}

func init() {
	fussy := functions["moving kv"]
	fussy.methods = maps.Clone(fussy.methods)
	fussy.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		for key := range collect(c, "", asText) {
			if strings.Contains(key, "c/late") {
				return nil
			}
		}
		return moveKeys(c)
	}}
	functions["fussy kv"] = fussy
}

func (s *stage) awaitFailedCount(want int64) {
	s.await(progressWithin, func() string {
		var failed int64
		for _, m := range s.machines {
			failed += m.status().Failed
		}
		if failed != want {
			return fmt.Sprintf("the nodes report %d failures, not %d", failed, want)
		}
		return ""
	})
}
