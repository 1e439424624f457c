package server

import (
	"errors"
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
		if c.e1.process.current.Load().regionalHasNoNews() {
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

// ageLeases has a node be out of touch for longer, in this run and in its folder.
func (b *box) ageLeases(age time.Duration) {
	l := b.process.current.Load()
	for _, date := range l.dates() {
		date.Store(new(time.Now().Add(-age)))
	}
	l.saveLeases(time.Now())
}

func expectRefusal(t *testing.T, a *client.Admin, request client.Request, cause string) {
	t.Helper()
	request.Timeout = time.Second
	eventually(t, func() error {
		if _, err := a.Call(t.Context(), request); !hasCode(err, call.NoQuorum) || !strings.Contains(err.Error(), cause) {
			return fmt.Errorf("%s gives %w", request.Method, err)
		}
		return nil
	})
}

func TestARestartInACutRenewsNoLease(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	player := must(c.r1.admin(c.AdminToken).MintToken(t.Context(), "ann", time.Hour)).Token
	c.leaveBehind(c.e1, func(*client.Admin) error { return nil })
	c.e1.ageLeases(25 * time.Hour)
	c.e1.stop()
	c.e1.start()
	read := client.Request{Function: "score", Group: "ann", Method: "get"}
	expectRefusal(t, c.e1.admin(c.AdminToken), read, "out of touch")
	expectRefusal(t, c.e1.admin(player), read, "over a day old")
	c.startAllBut(c.e1)
	c.add(c.e1, "team", 2)
}

func TestAnOwnerThatIsOutOfTouchServesPlayersOnlyInCausalGroups(t *testing.T) {
	c := newCluster(t)
	e2, admin := c.joiner("e2"), c.r1.admin(c.AdminToken)
	e2.start().awaitReady()
	player := c.e1.admin(must(admin.MintToken(t.Context(), "ann", time.Hour)).Token)
	strict := client.Request{Function: "inventory", Group: "ann", Method: "list", Argument: []byte(`{}`)}
	causal := client.Request{Function: "presence", Group: "park", Method: "nearby", Argument: []byte(`{}`)}
	serves := func(r client.Request) {
		t.Helper()
		eventually(t, func() error { _, err := player.Call(t.Context(), r); return err })
	}
	for _, r := range []client.Request{strict, causal} {
		serves(r)
		eventually(t, func() error { return admin.Move(t.Context(), r.Function, r.Group, "e1") })
		serves(r)
	}
	for _, b := range []*box{c.r1, c.r2, c.r3} {
		b.stop()
	}
	c.e1.ageLeases(tokenLease)
	eventually(t, func() error {
		if l := c.e1.process.current.Load(); !l.knowsPlayers() || l.KnowsTokens() {
			return errors.New("the word of most edges must let players in, and no server")
		}
		return nil
	})

	e2.stop()
	eventually(t, func() error {
		if l := c.e1.process.current.Load(); l.api.EdgesHaveNoNews(t.Context()) {
			return errors.New("one edge of two passes for most")
		}
		return nil
	})
	c.e1.ageLeases(tokenLease)
	expectRefusal(t, player, strict, "may have been shut out")
	serves(causal)
}
