package server

import (
	"testing"

	"tagalong/internal/member"
)

func TestACredentialChangesWhileADrainedRegionalIsOff(t *testing.T) {
	c := newCluster(t)
	admin, spare := c.r1.admin(c.AdminToken), c.joiner("r4").start().awaitReady()
	eventually(t, func() error { return admin.SetStanding(t.Context(), "r4", member.Draining) })
	spare.stop()
	c.r3.stop()
	eventually(t, func() error { _, err := admin.Credentials(t.Context()); return err })
	if _, err := admin.AddCredential(t.Context(), "server"); err != nil {
		t.Error(err)
	}
}
