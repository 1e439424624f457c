package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"tagalong/internal/member"
	"tagalong/internal/node"
)

// ErrFounded means that a folder has already founded or joined a cluster.
var ErrFounded = errors.New("the folder is already part of a cluster")

// Found starts a new cluster in the folder of its first regional, which Run then runs. It is a step of its own so that
// a node which has lost its data never mistakes that for the beginning of the world.
func Found(cfg Config, secrets Secrets) (err error) {
	if err := cfg.complete(); err != nil {
		return err
	}
	if cfg.Self.Kind != member.Regional {
		return fmt.Errorf("%q is an edge: only a regional can found a cluster", cfg.Self.Name)
	}
	if cfg.Self.Address == "" || cfg.Self.URL == "" {
		ports, err := listen(&cfg)
		if err != nil {
			return err
		}
		ports.close()
	}
	p := &process{cfg: cfg}
	if p.folder, err = lockFolder(cfg.DataDir); err != nil {
		return err
	}
	defer p.folder.unlock()
	if p.keys, err = secrets.enroll(p.folder, cfg.Self, rand.Text()); err != nil {
		return err
	}
	if p.keys.get().HadStore {
		return fmt.Errorf("%s: %w", cfg.DataDir, ErrFounded)
	}
	l, err := p.newLife()
	if err != nil {
		return err
	}
	if err := l.end(l.found()); !errors.Is(err, context.Canceled) {
		return err
	}
	return p.markStored()
}

// found writes the cluster's first state, which closing the store makes durable.
func (l *life) found() error {
	empty, err := l.isEmpty()
	if err != nil {
		return err
	}
	if !empty {
		return fmt.Errorf("%s: %w", l.folder.dir, ErrFounded)
	}
	return l.besideStore(func() error {
		node.Found(l.nodeConfig(nil), l.env())
		return l.claimStore(true)
	})
}

func (p *process) markStored() error {
	if p.keys.get().HadStore {
		return nil
	}
	p.keys.change(func(c *credentials) { c.HadStore = true })
	return p.keys.save()
}
