package sheets

import (
	"fmt"
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestASheetOutlastsADeployInALongCut(t *testing.T) {
	stage.Shows(t, "deploy-in-long-cut-drops-local-writes", func(s *stage.Stage) (broken error) {
		stage.OnSquare("", func(q stage.Square) {
			cut(q, q.C)
			ann := q.At(q.C, "ann")
			q.Set(ann, stage.Local)
			deploy(q, 1)
			age(q)
			q.Set(ann, stage.Local)
			q.Heal()
			if ann.Entry = q.Owner; q.Within(sim.ProgressWithin, func() bool { return stage.Status(q.C).Sheets == 0 }) {
				if err := sim.Outcome(q.World, ann.Flush).Err; err != nil {
					broken = fmt.Errorf("no request has met both versions, and a flush gives %w", err)
				}
			}
		}).Play(s)
		return broken
	})
}
