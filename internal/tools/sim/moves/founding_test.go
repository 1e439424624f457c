package moves

import (
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
)

// Dear bytes stand for a larger city: a page for each node would take these regionals several seconds.
func TestACityThatStartsAtOnceDoesNotSwampItsRoot(t *testing.T) {
	t.Parallel()
	w := threeMetros(6, 150)
	if failure := w.Try(func() {
		for _, m := range w.AllOf(member.Regional) {
			m.Cpu = &sim.Cpu{Slowness: 4, PerSent: time.Microsecond}
		}
		for _, m := range w.Machines {
			m.Boot(m.Name == w.Seeds[0].Name)
		}
		w.Await(20*time.Second, w.Weakness)
	}); failure != "" {
		t.Fatal(failure)
	}
}
