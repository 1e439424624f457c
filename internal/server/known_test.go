package server

import (
	"context"
	"fmt"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestANodeThatIsCutOffTakesNoCallUnderAnEndedToken(t *testing.T) {
	c := newCluster(t)
	server := c.e1.admin(must(c.r1.admin(c.AdminToken).AddCredential(t.Context(), "server")))
	c.leaveBehind(c.e1, func(a *client.Admin) error { return a.RemoveCredential(t.Context(), "server") })
	knownbug.Shows(t, "cut-off-node-takes-ended-tokens", func() error {
		// A token that the node refuses gets 401, and one that it can't check 503, before any method is looked for.
		if _, err := server.Call(t.Context(), client.Request{Function: "presence", Group: "park", Method: "$none"}); hasCode(err, call.NotFound) {
			return fmt.Errorf("the ended token got as far as the method: %w", err)
		}
		return nil
	})
}

func TestAnEdgeChangesNoGroupWithoutAToken(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	c.e1.stop()
	// The edge runs from its own folder, and its node is asked with no check of a token in between.
	p := &process{cfg: c.e1.cfg}
	if err := p.cfg.complete(); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ready, ended := make(chan struct{}), make(chan error)
	p.cfg.OnReady = func(member.Profile) { close(ready) }
	go func() { ended <- p.run(ctx) }()
	select {
	case <-ready:
		defer func() {
			stop()
			if err := <-ended; err != nil {
				t.Error(err)
			}
		}()
	case err := <-ended:
		stop()
		t.Fatal(err)
	}
	eventually(t, func() error {
		refusal := p.current.Load().api.Order(ctx, func(n service.Node, done func(*call.Error)) {
			n.Delete(call.Group{Function: "score", Name: "team"}, done)
		})
		if refusal != nil && refusal.Code != call.Forbidden && refusal.Code != call.Unauthenticated {
			return refusal
		}
		return nil
	})
	knownbug.Shows(t, "stolen-edge-reaches-any-group", func() error {
		var gone error
		eventually(t, func() error {
			_, err := c.r1.admin(c.AdminToken).Inspect(ctx, "score", "team")
			if hasCode(err, call.NotFound) {
				gone, err = err, nil
			}
			return err
		})
		return gone
	})
}
