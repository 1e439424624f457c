package server

import (
	"path/filepath"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/server/transport"
)

func TestANodeThatIsLockedOutSaysSo(t *testing.T) {
	c := newCluster(t)
	edge, admin := c.joiner("e2"), c.r1.admin(c.AdminToken)
	edge.start().awaitReady().stop()
	eventually(t, func() error { return admin.SetStanding(t.Context(), "e2", member.Removed) })
	must(admin.Rotate(t.Context(), "certificates"))
	must(0, admin.SetStanding(t.Context(), "e2", member.Active))
	edge.cfg.JoinToken = ""
	edge.start().awaitLog("start it with a join token")
	if err := edge.admin(c.AdminToken).Ready(t.Context()); err == nil {
		t.Error("it says that it is ready")
	}
}

func TestAnEdgeTakesNoCallOnceARegionalHasRefusedIt(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	must(0, c.r2.admin(c.AdminToken).Revoke(t.Context(), "e1"))
	_, _ = c.e1.admin(c.AdminToken).Call(t.Context(), client.Request{Function: "score", Group: "team", Method: "get", Timeout: time.Second}) // for which it dials
	c.e1.awaitLog("a peer ended its connection")
	if err := c.e1.admin(c.AdminToken).Ready(t.Context()); err == nil {
		t.Error("it says that it is ready")
	}
}

func TestNodesThatMissARotationTogetherJoinAgain(t *testing.T) {
	c := newCluster(t)
	path := filepath.Join(t.TempDir(), "switchboard")
	must(0, transport.CreateSwitchboard(path, []string{"r1", "r2", "r3", "e1", "e2", "e3"}))
	links := must(transport.OpenSwitchboard(path))
	pair := []*box{c.joiner("e2"), c.joiner("e3")}
	for _, b := range pair {
		b.cfg.Conditions.Switchboard = path
		b.start()
	}
	for i, b := range pair {
		c.add(b.awaitReady(), "team", i+1)
	}
	admin := c.r1.admin(c.AdminToken)
	setStanding := func(standing member.Standing) {
		for _, b := range pair {
			eventually(t, func() error { return admin.SetStanding(t.Context(), b.cfg.Self.Name, standing) })
		}
	}
	must(0, links.Partition([][]string{{"e2", "e3"}}, false))
	setStanding(member.Removed)
	must(admin.Rotate(t.Context(), "certificates"))
	setStanding(member.Active)
	must(0, links.Partition(nil, false))
	for i, b := range pair {
		b.awaitLog("has joined again")
		c.add(b, "team", i+3)
	}
}
