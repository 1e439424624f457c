package replay

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/report"
)

const (
	moveTimeout   = 10 * time.Second
	movesInFlight = 2048
	movesSkipped  = "forced moves skipped"
)

// forceMoves asks for this part's share of Config.MovesPerMinute, as an operator would.
func (r *run) forceMoves() error {
	var moves errgroup.Group
	moves.SetLimit(movesInFlight)
	random := r.random(moveStream)
	for at := range game.Poisson(random, r.MovesPerMinute/60/float64(r.Part.Of), r.Duration) {
		if !r.waitUntil(at) {
			break
		}
		group, to := r.work.forcedMove(random, at)
		if !moves.TryGo(func() error { r.move(group, to); return nil }) {
			r.ledger.update(func(t *report.Tally) { t.Events[movesSkipped]++ })
		}
	}
	return moves.Wait()
}

// move makes a node a group's owner, and counts the outcome.
func (r *run) move(group call.Group, to int) (moved bool) {
	ctx, cancel := context.WithTimeout(r.ctx, moveTimeout)
	defer cancel()
	began := time.Now()
	err := r.admins[to].Move(ctx, group.Function, group.Name, r.net.nodes[to].Name)
	took := time.Since(began)
	r.ledger.update(func(t *report.Tally) {
		if err != nil {
			t.Events[movesRefused]++
			return
		}
		t.Events[movesForced]++
		t.Timing(movesForced).Add(took)
	})
	return err == nil
}
