package server

import (
	"testing"

	"tagalong/internal/knownbug"
)

func TestCertificatesAreRotatedBesideAnOutage(t *testing.T) {
	c := newCluster(t)
	c.e1.stop()
	knownbug.Shows(t, "rotation-waits-for-every-node", func() error {
		_, err := c.r1.admin(c.AdminToken).Rotate(t.Context(), "certificates")
		return err
	})
}
