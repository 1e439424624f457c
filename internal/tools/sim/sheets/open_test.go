package sheets

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAServersSheetOutlastsADeployInALongCut(t *testing.T) {
	stage.Shows(t, "deploy-in-long-cut-drops-local-writes", func(s *stage.Stage) (broken error) {
		stage.OnSquare("", func(q stage.Square) {
			cut(q, q.C)
			server := q.At(q.C, "")
			q.Set(server, stage.Local)
			deploy(q, 1)
			age(q)
			q.Set(server, stage.Local)
			q.Heal()
			if server.Entry = q.Owner; q.Within(sim.ProgressWithin, func() bool { return stage.Status(q.C).Sheets == 0 }) {
				if err := sim.Outcome(q.World, server.Flush).Err; err != nil {
					broken = fmt.Errorf("no request has met both versions, and a flush gives %w", err)
				}
			}
		}).Play(s)
		return broken
	})
}

func TestTwoCallsUnderOneIDAreNotBothAppliedAcrossACut(t *testing.T) {
	stage.ShowsOnSquare(t, "shared-id-applies-twice", func(q stage.Square) error {
		heal, near, far := cut(q, q.C), q.At(q.C, ""), q.At(q.Owner, "")
		first, second := far.Begin("set", sim.Argument{Key: "a"}), near.Begin("set", sim.Argument{Key: "b"})
		second.ID = first.ID
		q.Want(q.Try(far, first), stage.Yes)
		q.Try(near, second)
		heal()
		q.Pass(5 * time.Second)
		if shown := q.Look(far); len(sim.ValuesOf(shown.Result)) > 1 {
			return fmt.Errorf("one ID has written %s", shown.Result)
		}
		return nil
	})
}
