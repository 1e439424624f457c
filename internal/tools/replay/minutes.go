package replay

import (
	"context"
	"time"

	"tagalong/internal/tools/replay/report"
)

// followMinutes notes what each minute of a long run costs the nodes.
func (r *run) followMinutes() error {
	if r.Duration <= time.Minute {
		return nil
	}
	used := make([]report.Usage, len(r.net.nodes)) // by each node's process, when it last answered
	var before vitals
	for at := time.Duration(0); at < r.Duration+time.Minute && r.waitUntil(min(at, r.Duration)); at += time.Minute {
		var now vitals
		r.ledger.update(func(*report.Tally) { now = r.ledger.readVitals() })
		minute := report.Usage{Stolen: now.since(before).Stolen, GeneratorCPUPerCall: float64((now.cpu - before.cpu).Microseconds()) / float64(max(now.calls-before.calls, 1))}
		for node, total := range r.usage(min(at+time.Minute, r.Duration+statusTimeout)) {
			if total != nil {
				minute.AddSince(used[node], *total)
				used[node] = *total
			}
		}
		if before = now; at > 0 {
			r.ledger.update(func(t *report.Tally) { t.Minutes = append(t.Minutes, minute) })
		}
	}
	return nil
}

// usage asks each node what its process has used, and gives nil for those that haven't said by a time.
// A paused node is worth the wait: it uses nothing until it can answer.
func (r *run) usage(by time.Duration) []*report.Usage {
	ctx, cancel := context.WithDeadline(r.ctx, r.start.Add(by))
	defer cancel()
	all := make([]*report.Usage, len(r.net.nodes))
	_ = r.eachNode(func(node int) error {
		for ; ctx.Err() == nil; time.Sleep(pollEvery) {
			if s, err := r.status(ctx, node, false); err == nil {
				all[node] = &report.Usage{CPUSeconds: s.Process.CPUSeconds, Frames: s.Status.Counters.Frames}
				break
			}
		}
		return nil
	})
	return all
}
