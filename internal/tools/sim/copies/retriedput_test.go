package copies

import (
	"bytes"
	"testing"

	"tagalong/internal/tools/sim/stage"
)

// holds plays one whose check must pass.
func holds(t *testing.T, play func(*stage.Stage) error) {
	t.Helper()
	stage.Story{Kind: stage.Causal, Play: func(s *stage.Stage) {
		if err := play(s); err != nil {
			s.Failf("%v", err)
		}
	}}.TakeAll(t)
}

func TestNoClientGoesBackAfterItsOwnSwap(t *testing.T) {
	t.Parallel()
	const swap = `{"key":"k","old":"bob","new":"ann"}`
	holds(t, func(s *stage.Stage) error {
		return overtakenInReach(s, "cas", swap, func(ann *onlooker) {
			req := stage.Invoking(ann.Group, "cas", swap, idOf("ann"))
			req.FreshID = true
			reply := ann.CallAt(ann.entry, req)
			if ann.session = reply.Session; bytes.Contains(reply.Result, []byte(`"swapped":true`)) {
				ann.saw = append(ann.saw, "ann")
			}
		})
	})
}

func TestNoClientGoesBackAfterAPipelinedWriteAndAHastyRead(t *testing.T) {
	t.Parallel()
	holds(t, func(s *stage.Stage) error {
		return overtakenInReach(s, "put", annsPut, func(bob *onlooker) {
			putFresh(bob.Aside, "ann", bob.entry, "")
			bob.pipeline()
			bob.lag()
			bob.readInHaste()
		})
	})
}
