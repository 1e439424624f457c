package rollback

import (
	"math"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A start that no watermark shows to hold every sync is an unclean start: the disk may have gone back, and if a witness has gone back with it, nobody may ever say so.
// Each voter among five must then be confirmed by a survey (package core), however many restarts follow.

type uncleanStarts struct {
	count    uint32
	since    uint64 // the version of the catalog that first told of a run after the last
	surveyed bool
	lineage  uint64 // see Lineage
}

const unpublished = math.MaxUint64

func (b *uncleanStarts) Code(c *wire.Coder) {
	wire.Uint(c, &b.count)
	wire.Uint(c, &b.since)
	if wire.Flags(c, &b.surveyed); wire.More(c, true) {
		wire.Fixed64(c, &b.lineage)
	}
}

func (g *Guard) openUncleanStarts(whole bool) {
	if value, ok := g.turns.Disk.Get(keyspace.UncleanStarts.Start()); ok && (!whole || !mutant.On("restart hides an unclean start")) {
		wire.MustDecode(value, &g.uncleanStarts)
	}
	if g.broken = !whole && !g.turns.Fresh; g.broken {
		g.uncleanStartsBefore = g.uncleanStarts
		g.setUncleanStarts(uncleanStarts{count: g.uncleanStarts.count + 1, since: unpublished})
	}
	if g.uncleanStarts.lineage == 0 {
		g.uncleanStarts.lineage = g.turns.Run
		g.setUncleanStarts(g.uncleanStarts)
	}
}

// Lineage names the runs since the last unclean start, and is never zero. The disk holds all that any of them has synced.
func (g *Guard) Lineage() uint64 { return g.uncleanStarts.lineage }

func (g *Guard) setUncleanStarts(b uncleanStarts) {
	g.uncleanStarts = b
	g.turns.Disk.Set(keyspace.UncleanStarts.Start(), wire.Encode(&b))
	g.turns.DirtyLazily()
}

// UncleanStarts counts the disk's.
func (g *Guard) UncleanStarts() uint32 { return g.uncleanStarts.count }

// UncleanStartsAt gives a count that the disk had reached when the root made a version of the catalog, if it is the last or the one before this run.
func (g *Guard) UncleanStartsAt(catalog uint64) (count uint32, known bool) {
	if catalog >= g.uncleanStarts.since {
		return g.uncleanStarts.count, true
	}
	return g.uncleanStartsBefore.count, g.broken && catalog >= g.uncleanStartsBefore.since
}

// WholeAtStop reports whether a voter that was confirmed at some count of unclean starts has since had only this run's, which followed a clean stop.
func (g *Guard) WholeAtStop(confirmed uint32) bool {
	return g.broken && g.stoppedCleanly && (confirmed == g.uncleanStarts.count-1 || mutant.On("clean stop hides an unclean start"))
}

// SurveyDue reports whether some idle voters may have yet to be confirmed.
func (g *Guard) SurveyDue() bool { return g.uncleanStarts.count > 0 && !g.uncleanStarts.surveyed }

func (g *Guard) endSurvey() {
	g.uncleanStarts.surveyed = true
	g.setUncleanStarts(g.uncleanStarts)
}
