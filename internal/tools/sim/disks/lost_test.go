package disks

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Faults drawn one at a time hardly ever take a disk that holds a write alone.
func TestCutOffSitesLoseTheirDisks(t *testing.T) {
	t.Parallel()
	stage.PlayCausal(t, func(w *sim.World) {
		w.Faults = []string{"move", "crash"}
		w.Nemesis.Until += 5 * time.Second
		w.After(time.Second, func() {
			site := sim.Pick(w.Rand, w.Clients...).Entry
			replacement := sim.Pick(w.Rand, sim.NewDisk(), site.Disk.AfterCrash(0))
			heal := sim.Faults["isolate"](&w.Nemesis, site)
			w.After(sim.Between(w.Rand, time.Second, 3*time.Second), func() {
				start := w.Nemesis.LoseDisk(site, replacement)
				w.After(100*ms, func() { heal(); start() })
			})
		})
	})
}
