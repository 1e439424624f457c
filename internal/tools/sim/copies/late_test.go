package copies

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestDeploysThatMoveEveryKeyLoseNoCausalWrite(t *testing.T) {
	t.Parallel()
	stage.PlayCausal(t, func(w *sim.World) {
		w.Faults = append(w.Faults, "deploy", "deploy", "isolate")
		w.Nemesis.Kit["deploy"] = func(n *sim.Nemesis, _ *sim.Machine) func() {
			n.Anywhere("deploy", movingDeployment(n.World, sim.Pick(n.Rand, n.Groups...).Function))
			return nil
		}
	})
}
