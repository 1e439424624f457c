package clocks

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestASiteThatHasStartedInACutReadsOnceAKeyHasEnded(t *testing.T) {
	t.Parallel()
	for how, siteOf := range map[string]func(stage.Square) *sim.Machine{
		"a regional's process": func(q stage.Square) *sim.Machine { q.KeepsMemory = true; return q.ByName["r1"] },
		"an edge's machine":    func(q stage.Square) *sim.Machine { trustDisk(q, q.C); return q.C },
	} {
		t.Run(how, func(t *testing.T) {
			stage.ShowsOnSquare(t, "booted-site-refuses-reads-once-a-key-ends", func(q stage.Square) error {
				site := siteOf(q)
				for range 3 {
					q.Look(q.At(site, ""))
					q.Pass(time.Second)
				}
				defer cutOff(q, site)()
				v := q.At(site, "ann")
				q.Want(q.Try(v, putBriefly(v)), stage.Local)
				restartAfter(q, site, time.Second, func() {})
				mustShow(q, site, "ann", true)
				q.Pass(lifetime)
				return stage.Refused("a read", q.Look(q.At(site, "")))
			})
		})
	}
}

func TestASheetOutlastsATimeThatIsPutBackDuringItsCut(t *testing.T) {
	t.Parallel()
	stage.ShowsOnSquare(t, "time-put-back-drops-local-writes", func(q stage.Square) error {
		writeAhead(q, "bob")
		heal, ann := cutOff(q, q.C), q.At(q.C, "ann")
		ann.Skew = time.Hour
		q.Set(ann, stage.Local)
		putBackBeside(q, q.C)
		q.Set(q.At(q.Owner, "bob"), stage.Yes)
		heal()
		ann.Entry = q.Owner
		q.Pass(10 * time.Second)
		return stage.Refused("a flush", sim.Outcome(q.World, ann.Flush))
	})
}

func TestAnImportAmidALagExpiresNoNewID(t *testing.T) {
	t.Parallel()
	stage.ShowsOnSquare(t, "import-in-a-lag-expires-new-ids", func(q stage.Square) error {
		lag(q)
		heal, ann := cutOff(q, q.C), q.At(q.C, "ann")
		q.Set(ann, stage.Local) // under an ID by a right clock
		heal()
		ann.ComeHome()
		archive := q.Exported(q.Plaza.Group)
		q.Plaza.Imported = true
		q.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(q.Plaza.Group, archive, done) })
		q.Pass(10 * time.Second)
		bob := q.At(q.Owner, "bob")
		bob.Skew = q.Owner.TimeAhead() // as a client dates its IDs
		if err := q.Try(bob, putBriefly(bob)).Err; err != nil {
			return fmt.Errorf("a new write gets %w", err)
		}
		return nil
	})
}
