package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/replay/report"
)

const (
	statusTimeout = 2 * time.Second
	statusWindow  = 64
	// lastWord is how long before a kill its victims are sampled.
	lastWord = 200 * time.Millisecond
)

// status asks a node about itself, directly, so that partitions don't hide it.
func (r *run) status(ctx context.Context, node int, links bool) (*client.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	name := r.net.nodes[node].Name
	answer, err := r.admins[node].Status(ctx, client.StatusQuery{Node: name, Links: links})
	if err == nil && (len(answer.Nodes) != 1 || answer.Nodes[0].Status == nil) {
		err = errors.New("it gave no status")
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", name, err)
	}
	return &answer.Nodes[0], nil
}

// eachNode visits all nodes, many at a time, and gives the first error.
func (r *run) eachNode(visit func(node int) error) error {
	var visits errgroup.Group
	visits.SetLimit(statusWindow)
	for node := range r.net.nodes {
		visits.Go(func() error { return visit(node) })
	}
	return visits.Wait()
}

// repaired says whether every node is ready and has no group to repair.
func (r *run) repaired(ctx context.Context) bool {
	return nil == r.eachNode(func(node int) error {
		s, err := r.status(ctx, node, false)
		if err == nil && (!s.Status.Ready || s.Status.UnderStrength > 0 || len(s.Status.Awaiting) > 0) {
			return errors.New("not yet")
		}
		return err
	})
}

// watch adds up what the nodes count while the clock runs. A process that is killed takes its counters with it,
// so each life of a node is measured on its own.
type watch struct {
	run   *run
	first []*client.NodeStatus // by node, at the start of its present life
	sum   report.Cluster
	links map[string]uint64
}

func (r *run) newWatch() *watch {
	w := &watch{run: r, sum: report.Cluster{CPUSecondsByNode: map[string]float64{}, Messages: map[string]int64{}, MovesByReason: map[string]int64{}, ReconfigurationsByReason: map[string]int64{}, Snapshots: service.Snapshots{}}, links: map[string]uint64{}}
	w.first = w.sampleAll()
	return w
}

// sample is nil for a node that doesn't answer.
func (w *watch) sample(ctx context.Context, node int) *client.NodeStatus {
	s, err := w.run.status(ctx, node, true)
	if err == nil {
		w.run.scrape(ctx, node, s.Status)
	}
	return s
}

func (w *watch) sampleAll() []*client.NodeStatus {
	all := make([]*client.NodeStatus, len(w.run.net.nodes))
	_ = w.run.eachNode(func(node int) error {
		all[node] = w.sample(w.run.ctx, node)
		return nil
	})
	return all
}

// follow closes the account of each node that is about to be killed.
func (w *watch) follow() error {
	for _, o := range w.run.plan {
		if !slices.Contains([]outage.Kind{outage.Kill, outage.Wipe}, o.Kind) || !w.run.waitUntil(o.From-lastWord) {
			continue
		}
		for _, name := range o.Nodes {
			node := w.run.net.index[name]
			ctx, cancel := context.WithDeadline(w.run.ctx, w.run.start.Add(o.From))
			last := w.sample(ctx, node) // if it doesn't answer, this life goes uncounted
			cancel()
			w.add(node, last)
			w.first[node] = newborn()
		}
	}
	return nil
}

func (w *watch) add(node int, last *client.NodeStatus) {
	first, sum := w.first[node], &w.sum
	if first == nil || last == nil {
		return
	}
	// Someone else may have restarted it, and the new process may have used more CPU than the old one had.
	was, is := &first.Status.Counters, &last.Status.Counters
	if last.Process.CPUSeconds < first.Process.CPUSeconds || is.Births < was.Births || is.Repairs < was.Repairs || is.Syncs < was.Syncs || is.Frames < was.Frames {
		first = newborn()
	}
	then, now := first.Status.Counters, last.Status.Counters
	sum.Moves += now.Moves - then.Moves
	sum.Reversals += now.Reversals - then.Reversals
	sum.Takeovers += now.Takeovers - then.Takeovers
	sum.Verdicts += now.Verdicts - then.Verdicts
	sum.Births += now.Births - then.Births
	sum.Syncs += now.Syncs - then.Syncs
	sum.Frames += now.Frames - then.Frames
	addGrowth(sum.Messages, first.Status.Messages, last.Status.Messages)
	addGrowth(sum.MovesByReason, first.Status.MovesByReason, last.Status.MovesByReason)
	addGrowth(sum.ReconfigurationsByReason, first.Status.ReconfigurationsByReason, last.Status.ReconfigurationsByReason)
	sum.Repairs += now.Repairs - then.Repairs
	sum.Evictions += now.Evictions - then.Evictions
	sum.BytesCopied += now.BytesCopied - then.BytesCopied
	for cause, copied := range last.Status.Snapshots {
		if before := first.Status.Snapshots[cause]; copied.Count >= before.Count && copied.Bytes > before.Bytes {
			sum.Snapshots.Add(cause, copied.Count-before.Count, copied.Bytes-before.Bytes)
		}
	}
	sum.MoveStall = max(sum.MoveStall, report.MillisOf(now.MoveStall))
	sum.FailoverStall = max(sum.FailoverStall, report.MillisOf(now.FailoverStall))
	sum.CPUSeconds += last.Process.CPUSeconds - first.Process.CPUSeconds
	profile := w.run.net.nodes[node]
	sum.CPUSecondsByNode[profile.Name] += last.Process.CPUSeconds - first.Process.CPUSeconds
	if profile.Kind == member.Regional {
		sum.RegionalCPUSeconds += last.Process.CPUSeconds - first.Process.CPUSeconds
	}
	if peak := float64(last.Process.PeakRSSBytes) / (1 << 20); profile.Kind == member.Edge && peak > sum.PeakMiB {
		sum.LargestEdge, sum.PeakMiB = profile.Name, peak
	}
	for peer, sent := range last.Sent {
		w.links[profile.Name+" to "+peer] += sent - min(first.Sent[peer], sent)
	}
}

// newborn is the status of a process that has just started.
func newborn() *client.NodeStatus {
	var fresh client.NodeStatus
	fresh.Status = &service.Status{Messages: map[string]uint64{}, MovesByReason: map[string]uint64{}, ReconfigurationsByReason: map[string]uint64{}}
	return &fresh
}

func (w *watch) finish() *report.Cluster {
	for node, last := range w.sampleAll() {
		w.add(node, last)
	}
	for link, sent := range w.links {
		w.sum.BytesSent += sent
		if mbit := float64(sent) * 8 / 1e6 / w.run.Duration.Seconds(); mbit > w.sum.LinkMbit {
			w.sum.BusiestLink, w.sum.LinkMbit = link, mbit
		}
	}
	return &w.sum
}
