package local

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"tagalong/internal/server"
	"tagalong/internal/server/pki"
)

// founder is the node that this machine may found the cluster with, or nil.
func (s *Supervisor) founder() *node {
	if !s.opts.Share.Found {
		return nil
	}
	return s.nodes[s.regionals()[0].Name]
}

// learnFounding tells a new folder which city it belongs to, of all that the same secrets may have founded.
// The founder's machine draws the name, and the others read it in a regional's certificate.
func (s *Supervisor) learnFounding(ctx context.Context, root pki.Root) (founding string, _ error) {
	if s.founder() != nil {
		return rand.Text(), nil
	}
	regionals := s.regionals()
	if s.opts.Share.Found {
		regionals = regionals[:1] // any other may be left over from an earlier city
	}
	slow := time.AfterFunc(30*time.Second, func() {
		s.opts.Log.Warn("waiting for a regional of the city; a new cluster on several machines needs --found", "founder", regionals[0].Address)
	})
	defer slow.Stop()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := poll(ctx, func() (err error) {
		for _, regional := range regionals {
			var holder pki.Holder
			attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
			holder, err = server.RegionalAt(attempt, regional.Address, root, "")
			if cancel(); err == nil {
				founding = holder.Founding
				break
			}
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("no regional of the city answers, and a new folder must hear from one: %w", err)
	}
	return founding, nil
}
