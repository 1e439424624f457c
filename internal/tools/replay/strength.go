package replay

import (
	"context"
	"sync"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/replay/report"
)

// awaitStrength gives the seconds from the end of the run until no group needs repair, or nil if that takes too long.
func (r *run) awaitStrength() *float64 {
	for at := time.Since(r.start); at < r.repairDeadline() && r.waitUntil(at); at = time.Since(r.start) + pollEvery {
		if r.repaired(r.ctx) {
			return new((at - r.Duration).Seconds())
		}
	}
	return nil
}

func (r *run) repairDeadline() time.Duration { return r.Duration + call.DefaultTimeout + r.RepairWait }

// followsStrength says whether the nodes are asked how they are in every second, and not only at the end.
func (r *run) followsStrength() bool { return r.Part.Of > 1 || r.OutsideFaults }

// followStrength asks this part's share of the nodes once a second. Finish returns once they have nothing to repair.
func (r *run) followStrength(ctx context.Context) (finish func()) {
	var followers sync.WaitGroup
	finishing := make(chan struct{})
	for _, node := range r.watched() {
		if r.followsStrength() {
			followers.Go(func() { r.followNode(ctx, node, finishing) })
		}
	}
	return func() { close(finishing); followers.Wait() }
}

func (r *run) followNode(ctx context.Context, node int, finishing chan struct{}) {
	offset := time.Second * time.Duration(node) / time.Duration(len(r.net.nodes))
	heard := r.start
	for second := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(r.start.Add(time.Duration(second)*time.Second + offset))):
		}
		asked, found := time.Now(), report.Strength{Silent: 1}
		if s, err := r.status(ctx, node, false); err == nil {
			heard, found = asked, report.Strength{Weak: s.Status.UnderStrength}
		}
		now := time.Since(r.start)
		r.ledger.update(func(t *report.Tally) {
			for until := max(second, int(now/time.Second)); second <= until; second++ {
				t.AddStrength(second, found)
			}
		})
		select {
		case <-finishing:
		default:
			continue
		}
		if found.Weak > 0 && now < r.repairDeadline() {
			continue
		}
		r.ledger.update(func(t *report.Tally) { t.StillWeak = t.StillWeak || found.Weak > 0 })
		if found.Silent > 0 && r.OutsideFaults { // it is gone for good, and so is what it alone held
			r.recorder.out.DiskLoss(history.DiskLoss{Node: r.net.nodes[node].Name, Start: r.recorder.clock.At(heard), End: r.recorder.clock.Now()})
		}
		return
	}
}
