package server

import (
	"fmt"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/knownbug"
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
	thief := c.e1.steal()
	request := call.Request{Group: call.Group{Function: "score", Name: "team"}, Method: "add", Argument: []byte(`{"n":1}`), ID: "stolen", Caller: call.Caller{Kind: call.Admin}}
	var reply call.Reply
	eventually(t, func() error {
		return unlessRefused(thief.Order(t.Context(), func(n service.Node, done func(*call.Error)) {
			n.Call(request, func(r call.Reply) { reply = r; done(r.Err) })
		}))
	})
	knownbug.Shows(t, "stolen-edge-reaches-any-group", func() error {
		if reply.Err == nil {
			return fmt.Errorf("its call is applied: %s", reply.Result)
		}
		return nil
	})
}
