package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"tagalong/internal/server/store"
)

// rebuildStore reports whether a life has ended on bad blocks, of which some have now been put right. If there are others, the next life will meet them.
func (p *process) rebuildStore(ctx context.Context, cause error) bool {
	if !errors.Is(cause, store.ErrDamaged) && !errors.Is(cause, syscall.EIO) {
		return false
	}
	blocks, err := store.Rebuild(store.Options{Dir: p.folder.store()})
	if err != nil {
		p.cfg.Log.Warn("can't rebuild the store's bad blocks", "cause", err)
	}
	if blocks == 0 {
		return false
	}
	p.cfg.Log.Error("rebuilt bad blocks of the store from their parity. Check the disk", "blocks", blocks, "cause", cause)
	p.damage = ""
	p.shedBurden(ctx)
	return true
}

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
