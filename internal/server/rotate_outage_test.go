package server

import (
	"fmt"
	"slices"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

func TestCertificatesAreRotatedBesideAnOutage(t *testing.T) {
	c := newCluster(t)
	admin, gone := c.r1.admin(c.AdminToken), c.joiner("e2").start().awaitReady()
	saved := func(b *box) (*keyring, pki.Holder) {
		keys, holder, err := loadKeyring(&folder{dir: b.cfg.DataDir})
		return must(keys, err), holder
	}
	old := map[*box]pki.Holder{}
	for _, b := range []*box{c.r2, c.e1, gone} {
		_, old[b] = saved(b)
	}
	awaitEnded := func(b *box) {
		eventually(t, func() error {
			if keys, _ := saved(c.r3); keys.Admits(old[b]) == nil {
				return fmt.Errorf("the old certificate of %s is still good", old[b].Name)
			}
			return nil
		})
	}
	c.e1.stop()
	gone.stop()
	must(admin.Rotate(t.Context(), "certificates"))
	awaitEnded(c.r2)
	if spared := must(admin.OldCertificates(t.Context())); !slices.Equal(spared, []string{"e1", "e2"}) {
		t.Errorf("%q are said to have old certificates", spared)
	}

	c.e1.cfg.JoinToken = ""
	c.e1.start().awaitReady()
	awaitEnded(c.e1)
	eventually(t, func() error { _, err := c.e1.admin(c.AdminToken).Credentials(t.Context()); return err }) // which reads the root

	eventually(t, func() error { return admin.SetStanding(t.Context(), "e2", member.Removed) })
	awaitEnded(gone)
	c.add(c.e1, "team", 1)
}
