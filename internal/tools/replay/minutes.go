package replay

import (
	"context"
	"sync"
	"time"

	"tagalong/internal/tools/replay/report"
)

// periodEnd gives the time at which one ends, and the tally's account of it. They are the minutes of the game, and then stretches after it.
func (r *run) periodEnd(period int) (time.Duration, func(*report.Tally) *report.Usage) {
	minutes := int((r.Duration + time.Minute - 1) / time.Minute)
	if period < minutes {
		return min(time.Duration(period+1)*time.Minute, r.Duration), func(t *report.Tally) *report.Usage { return t.Minutes.At(period) }
	}
	return r.Duration + time.Duration(period+1-minutes)*report.Stretch, func(t *report.Tally) *report.Usage { return t.After.At(period - minutes) }
}

// followMinutes notes what each minute of a long run, and the time after it, costs this part's share of the nodes, and its machine.
func (r *run) followMinutes() (finish func()) {
	if r.Duration <= time.Minute {
		return func() {}
	}
	ctx := r.ctx
	following, stop := context.WithCancel(ctx)
	var followers sync.WaitGroup
	// follow has a note taken at the start, at the end of each period, and at the last.
	follow := func(note func(account func(*report.Tally) *report.Usage)) {
		followers.Go(func() {
			sleep(following, time.Until(r.start))
			note(nil)
			for period := 0; following.Err() == nil; period++ {
				end, account := r.periodEnd(period)
				sleep(following, time.Until(r.start.Add(end)))
				note(account)
			}
		})
	}
	var before vitals
	follow(func(account func(*report.Tally) *report.Usage) {
		r.ledger.update(func(t *report.Tally) {
			now := r.ledger.readVitals()
			if machine := now.since(before); account != nil {
				perCall := float64((now.cpu - before.cpu).Microseconds()) / float64(max(machine.Calls, 1))
				account(t).Add(report.Usage{Machines: 1, Stolen: machine.Stolen, Busy: machine.Busy, GeneratorCPUPerCall: perCall})
			}
			before = now
		})
	})
	for _, node := range r.watched() {
		var used report.Usage
		follow(func(account func(*report.Tally) *report.Usage) {
			// A paused node is worth the wait: it uses nothing until it can answer.
			now, known := r.usage(ctx, node)
			for ; !known && sleep(following, pollEvery); now, known = r.usage(ctx, node) {
			}
			if known && account != nil {
				r.ledger.update(func(t *report.Tally) { account(t).AddSince(used, now) })
			}
			used = now
		})
	}
	return func() { stop(); followers.Wait() }
}

// sleep is false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// usage asks a node what its process has used.
func (r *run) usage(ctx context.Context, node int) (_ report.Usage, known bool) {
	s, err := r.status(ctx, node, false)
	if err != nil {
		return report.Usage{}, false
	}
	r.scrape(ctx, node, s.Status)
	c := s.Status.Counters
	counts := map[string]uint64{report.Syncs: c.Syncs, report.Moves: c.Moves, report.Takeovers: c.Takeovers, report.Verdicts: c.Verdicts, "repairs": c.Repairs, "evictions": c.Evictions, "bytes copied": c.BytesCopied}
	for what, by := range map[string]map[string]uint64{"messages: ": s.Status.Messages, "moves: ": s.Status.MovesByReason, "reseats: ": s.Status.ReconfigurationsByReason} {
		for label, count := range by {
			counts[what+label] = count
		}
	}
	return report.Usage{NodeSeconds: time.Since(r.start).Seconds(), CPUSeconds: s.Process.CPUSeconds, Frames: c.Frames, Counts: counts}, s.Status.Messages != nil
}
