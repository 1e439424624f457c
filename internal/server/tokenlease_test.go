package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestANodeThatReachesNoRegionalTakesServersTokensOnlyForItsLease(t *testing.T) {
	c := newCluster(t)
	admin := c.r1.admin(c.AdminToken)
	server, player := must(admin.AddCredential(t.Context(), "server")), must(admin.MintToken(t.Context(), "ann", time.Hour)).Token
	c.add(c.e1, "team", 1)
	// A call that is let in gets as far as the check of its session.
	expect := func(b *box, token string, letIn bool) {
		t.Helper()
		eventually(t, func() error {
			_, err := b.admin(token).Call(t.Context(), client.Request{Function: "score", Group: "team", Method: "get"}, "none")
			if letIn && hasCode(err, call.BadRequest) || !letIn && hasCode(err, call.NoQuorum) && strings.Contains(err.Error(), "out of touch") {
				return nil
			}
			return fmt.Errorf("%s answers %w", b.cfg.Self.Name, err)
		})
	}
	endLease := func(b *box) { b.process.current.Load().trustDate.Store(new(time.Now().Add(-tokenLease))) }
	expect(c.e1, server, true)
	expect(c.e1, player, true)

	c.r2.stop()
	c.r3.stop()
	for _, b := range []*box{c.r1, c.e1} { // the root is out, but they have each other
		endLease(b)
		expect(b, server, true)
	}

	c.r1.stop()
	expect(c.e1, server, true)
	eventually(t, func() error {
		if c.e1.process.current.Load().trustIsCurrent() {
			return fmt.Errorf("e1 renews its lease with no regional")
		}
		return nil
	})
	endLease(c.e1)
	expect(c.e1, server, false)
	expect(c.e1, c.AdminToken, false)
	expect(c.e1, player, true)
	must(c.e1.admin(c.AdminToken).Members(t.Context()))
	if _, err := c.e1.admin(c.AdminToken).Inspect(t.Context(), "score", strings.Repeat("x", call.MaxNameBytes+1)); !hasCode(err, call.BadRequest) {
		t.Errorf("an operator's mistake is answered with %v", err)
	}

	c.r1.start()
	expect(c.e1, server, true)
}
