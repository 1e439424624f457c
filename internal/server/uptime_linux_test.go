package server

import (
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestANodeThatRestartsInACutTakesPlayersTokens(t *testing.T) {
	c := newCluster(t)
	token := must(c.r1.admin(c.AdminToken).MintToken(t.Context(), "ann", time.Hour)).Token
	accepted := func() error { // and so gets as far as the method
		if _, err := c.e1.admin(token).Call(t.Context(), client.Request{Function: "presence", Group: "park", Method: "$none"}); !hasCode(err, call.NotFound) {
			return err
		}
		return nil
	}
	eventually(t, accepted)
	c.leaveBehind(c.e1, func(*client.Admin) error { return nil })
	eventually(t, accepted)
}
