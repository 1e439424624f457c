package sim

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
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

var _ = copiesStories.tell(story{"a migration fails only on the writes of a site that was cut off", causal, func(s *stage) {
	s.useCopy(s.c)
	back, late := s.isolate(s.c), s.add(0)
	late.arg.Key = "late"
	s.do(s.c, late)
	s.deployFussy()
	s.stranger().must(s.put(), s.owner, progressWithin)
	back()
	s.awaitFailedCount(1)
	s.pass(20 * time.Second)
	listed, _ := s.review(service.Review{Action: service.ListFailed})
	if len(listed.Failed) != 1 || listed.Failed[0].Kind != "writes" || listed.Failed[0].Attempts < 2 || listed.Failed[0].Attempts > 12 {
		s.failf("the list is %+v", listed)
	}
	if _, err := s.review(service.Review{Action: service.DiscardFailed, IDs: []string{listed.Failed[0].ID}}); err == nil || err.Code != call.Conflict {
		s.failf("discarding them gives %v", err)
	}
	s.migrateAt(s.owner)
	s.awaitFailedCount(0)
}, []string{"failed migration goes unlisted"}})
