package server

import (
	"context"
	"errors"
	"fmt"

	"tagalong/internal/server/store"
)

// mendStore is for a store that has failed while it was open. It gives nil if the node can go on with it, and ErrDamaged if not.
// The failed store still has its files open, so a new image of the process does the work if there can be one.
func (p *process) mendStore(ctx context.Context) error {
	p.shedBurden(ctx)
	cause, outcome := p.damage, make(chan error, 2)
	p.damage = ""
	go func() {
		outcome <- store.Mend(store.Options{
			Dir: p.folder.store(), MemoryBytes: shareOut(p.cfg.Self).store, Log: p.cfg.Log, Fail: func(err error) { outcome <- err },
		})
	}()
	if err := <-outcome; err != nil {
		return errors.Join(errors.New(cause), fmt.Errorf("it can't be mended: %w", err))
	}
	p.cfg.Log.Error("cut bad blocks out of the store; their replicas will be copied again. Check the disk", "cause", cause)
	return nil
}

func (p *process) shedBurden(ctx context.Context) {
	if p.burdened && p.cfg.BeforeRenewal != nil && ctx.Err() == nil {
		p.cfg.Log.Warn("the memory of the failed store stays in use until the node is restarted", "cause", p.renew())
	}
}
