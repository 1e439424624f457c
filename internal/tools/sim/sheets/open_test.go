package sheets

import (
	"fmt"
	"testing"
	"time"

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

// flushAfterHealing gives the error of a session whose sheet has been dropped.
func flushAfterHealing(q stage.Square, v *sim.Visitor) error {
	q.Heal()
	q.Pass(5 * time.Second)
	v.Entry = q.Owner
	if err := sim.Outcome(q.World, v.Flush).Err; err != nil {
		return fmt.Errorf("a flush gives %w", err)
	}
	return nil
}

func TestTwoSitesFirstWritesAreSavedAcrossADeploy(t *testing.T) {
	stage.ShowsOnSquare(t, "earlier-sheet-drops-later-codes-sheet", func(q stage.Square) error {
		q = openEmpty(q)
		heal := cut(q, q.C)
		q.Set(q.At(q.C, "ann"), stage.Local)
		q.Demand("deploy", q.PlacesDeployment(1))
		bob := q.At(q.D, "bob")
		q.Look(bob)
		q.Pass(2 * time.Second)
		cut(q, q.D)
		q.Set(bob, stage.Local)
		heal()
		q.Pass(5 * time.Second)
		return flushAfterHealing(q, bob)
	})
}

func TestASheetOutlastsADeployThatNeverWroteItsGroup(t *testing.T) {
	stage.ShowsOnSquare(t, "rolled-back-prefix-drops-sheet", func(q stage.Square) error {
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		q.Demand("deploy", q.PlacesDeployment(sim.OtherPrefixRelease))
		deploy(q, 1)
		return flushAfterHealing(q, ann)
	})
}
