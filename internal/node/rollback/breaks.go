package rollback

import (
	"math"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A start that no watermark shows to hold every sync is a break: the disk may have gone back, and if a witness has gone back with it, nobody may ever say so.
// Each seat among five must then be confirmed by a survey (package core), however many restarts follow.

type breaks struct {
	count    uint32
	since    uint64 // the version of the catalog that first told of a run after the last
	surveyed bool
	lineage  uint64 // see Lineage
}

const unpublished = math.MaxUint64

func (b *breaks) Code(c *wire.Coder) {
	wire.Uint(c, &b.count)
	wire.Uint(c, &b.since)
	if wire.Flags(c, &b.surveyed); wire.More(c, true) {
		wire.Fixed64(c, &b.lineage)
	}
}

func (g *Guard) openBreaks(whole bool) {
	if value, ok := g.turns.Disk.Get(keyspace.Breaks.Start()); ok && (!whole || !mutant.On("restart hides a break")) {
		wire.MustDecode(value, &g.breaks)
	}
	if g.broken = !whole && !g.turns.Fresh; g.broken {
		g.breaksBefore = g.breaks
		g.setBreaks(breaks{count: g.breaks.count + 1, since: unpublished})
	}
	if g.breaks.lineage == 0 {
		g.breaks.lineage = g.turns.Run
		g.setBreaks(g.breaks)
	}
}

// Lineage names the runs since the last break, and is never zero. The disk holds all that any of them has synced.
func (g *Guard) Lineage() uint64 { return g.breaks.lineage }

func (g *Guard) setBreaks(b breaks) {
	g.breaks = b
	g.turns.Disk.Set(keyspace.Breaks.Start(), wire.Encode(&b))
	g.turns.DirtyLazily()
}

// Breaks counts the disk's.
func (g *Guard) Breaks() uint32 { return g.breaks.count }

// BreaksAt gives a count that the disk had reached when the root made a version of the catalog, if it is the last or the one before this run.
func (g *Guard) BreaksAt(catalog uint64) (count uint32, known bool) {
	if catalog >= g.breaks.since {
		return g.breaks.count, true
	}
	return g.breaksBefore.count, g.broken && catalog >= g.breaksBefore.since
}

// WholeAtStop reports whether a seat that was confirmed at some count of breaks has since had only this run's, which followed a clean stop.
func (g *Guard) WholeAtStop(confirmed uint32) bool {
	return g.broken && g.stoppedCleanly && (confirmed == g.breaks.count-1 || mutant.On("clean stop hides a break"))
}

// SurveyDue reports whether some idle seats may have yet to be confirmed.
func (g *Guard) SurveyDue() bool { return g.breaks.count > 0 && !g.breaks.surveyed }

func (g *Guard) endSurvey() {
	g.breaks.surveyed = true
	g.setBreaks(g.breaks)
}
