package sim

import (
	"strconv"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Each message of "storm" sends two more, for ever.
var _ = func() bool {
	functions["storm"] = native{call.Strict, "breed", map[string]method{"breed": {true, func(c *invocation) object {
		for range 2 {
			to := call.Group{Function: "storm", Name: strconv.Itoa(c.world.rand.IntN(600))}
			c.emit(function.Effect{Op: function.Send, To: to, Method: "breed", Value: []byte("{}")})
		}
		return object{}
	}}}}
	return true
}()

func TestQuietPlayersOutlastAStormOfMessages(t *testing.T) {
	t.Parallel()
	newCrush(t, 1, 2, 0, func(c *crush) {
		c.demand("deploy", deployment("storm", 0))
		usual := c.others
		c.others = 1 << 30 // the storm must rage at the quiet players' edge
		c.place(new(toll), &caller{player: player{group: named("storm", "0")}}, "breed", func() {})
		c.others = usual
		verdicts, _, _ := c.upheavals()
		c.pass(700 * ms)
		before := c.edges[0].status().Counters.Runs
		quiet := c.flood(c.callers[:300], 500, 600*ms, "add", "count")
		c.pass(700 * ms)
		runs := c.edges[0].status().Counters.Runs - before
		if t.Logf("quiet: %v, of %d runs", quiet, runs); quiet.share(quiet.inTime) < 0.85 || quiet.answered < quiet.calls || runs < 2*uint64(quiet.calls) {
			c.failf("the calls or the messages were starved")
		}
		if after, _, _ := c.upheavals(); after > verdicts {
			c.failf("%d busy nodes were taken for dead", after-verdicts)
		}
	})
}
