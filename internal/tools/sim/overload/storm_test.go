package overload

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestQuietPlayersOutlastAStormOfMessages(t *testing.T) {
	t.Parallel()
	newCrush(t, 1, 2, 0, func(c *crush) {
		c.Demand("deploy", sim.Deployment("storm", 0))
		usual := c.others
		c.others = 1 << 30 // the storm must rage at the quiet players' edge
		c.place(new(toll), &caller{Player: stage.Player{Group: stage.Named("storm", "0")}}, "breed", func() {})
		c.others = usual
		verdicts, _, _ := c.upheavals()
		c.Pass(700 * ms)
		before := stage.Status(c.edges[0]).Counters.Runs
		quiet := c.flood(c.callers[:300], 500, 600*ms, "add", "count")
		c.Pass(700 * ms)
		runs := stage.Status(c.edges[0]).Counters.Runs - before
		if t.Logf("quiet: %v, of %d runs", quiet, runs); quiet.share(quiet.inTime) < 0.85 || quiet.answered < quiet.calls || runs < 2*uint64(quiet.calls) {
			c.Failf("the calls or the messages were starved")
		}
		if after, _, _ := c.upheavals(); after > verdicts {
			c.Failf("%d busy nodes were taken for dead", after-verdicts)
		}
	})
}
