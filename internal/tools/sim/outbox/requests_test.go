package outbox

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithTraders(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.TradeFrom, *stage.Seeds/5)
	t.Logf("\n%s", summary)
	for _, name := range []string{"requests sent", "requests repeated", "requests failed", "messages returned", "fed repeats", "fed $delete",
		"moves", "takeovers", "disks lost", "pairs of disks lost", "upgrades finished"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

func TestSeedsWithRequestsThatGoAlone(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.TicketsFrom, *stage.Seeds/10)
	t.Logf("\n%s", summary)
	for _, name := range []string{"requests sent", "requests failed", "requests given up", "moves", "takeovers"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
