package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

const (
	// convergence is how long replicas may differ after the last fault and the last write.
	convergence = 30 * time.Second
	// repairTime is how long groups may be under strength after a wiped node's return.
	repairTime = 40 * time.Second
	// idleGroupsRead is about how many groups get a final read even if no timed call touches them.
	idleGroupsRead = 10_000
	pollEvery      = 250 * time.Millisecond
)

// readFinally reads each group that a timed call touched, and a sample of the others, so that no lost write can hide.
func (r *run) readFinally() error {
	r.Progress("letting the replicas settle")
	flushing, cancel := context.WithTimeout(r.ctx, convergence)
	defer cancel()
	for _, p := range r.phones {
		if p.Unsaved() > 0 && p.Flush(flushing) != nil {
			r.ledger.problem("writes that a cut-off site took were still not saved %v after the faults had ended", convergence)
			break
		}
	}
	ended := time.Now()
	// Past its bound, a bounded read must show every write. Another part's calls may last until their timeout,
	// and only the full time of the promise tells that its causal writes have spread.
	wait := call.DefaultBound + pollEvery
	if r.Part.Of > 1 {
		ended, wait = r.start.Add(r.Duration+call.DefaultTimeout+r.ClockError), convergence
	}
	if cluster := r.ledger.tally.Cluster; cluster != nil {
		cluster.FullStrength = r.awaitStrength()
		// No fault is in force now, so a node that doesn't answer has crashed or hung.
		if err := r.eachNode(func(node int) error { _, err := r.status(r.ctx, node, false); return err }); err != nil {
			r.ledger.problem("a node is out that no fault put out: %v", err)
		}
	}
	r.waitUntil(ended.Sub(r.start) + wait)

	var unread atomic.Int64
	var firstError atomic.Pointer[error]
	var readers errgroup.Group
	readers.SetLimit(r.window() / 4)
	progress := r.newMeter("final reads")
	for group, a := range r.ledger.accounts {
		kept := r.recorder.keeps(group.Name)
		if !a.reread || !kept && a.level == call.Causal || r.ctx.Err() != nil {
			continue
		}
		readers.Go(func() error {
			defer progress.tick()
			if err := r.readGroup(group, a, kept, ended.Add(convergence)); err != nil {
				unread.Add(1)
				firstError.CompareAndSwap(nil, new(fmt.Errorf("%s: %w", group, err)))
			}
			return nil
		})
	}
	_ = readers.Wait() // failures are counted above
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	if unread.Load() > 0 {
		r.ledger.problem("%d groups could not be read after the faults had ended, such as %v", unread.Load(), *firstError.Load())
	}
	r.ledger.tally.SettleTotals(func(name string) bool {
		function, group, _ := strings.Cut(name, "/")
		return !r.ledger.accounts[call.Group{Function: function, Name: group}].shared
	})
	return nil
}

// readGroup reads a group where it was last called. A causal group is read wherever it was written and at one more
// entry, again and again until they all agree or their time to converge is over.
func (r *run) readGroup(group call.Group, a *account, kept bool, deadline time.Time) error {
	entries := a.entries
	if a.level == call.Causal {
		entries = append(slices.Clone(entries), r.net.neighbour[entries[0]])
	}
	for {
		late := time.Now().After(deadline)
		reads := make([]client.Attempt, 0, len(entries))
		var err error
		for _, entry := range entries {
			read := r.readAt(group, entry)
			if reads = append(reads, read); read.Err != nil {
				err = read.Err
			}
		}
		differs := func(read client.Attempt) bool { return !bytes.Equal(read.Reply.Result, reads[0].Reply.Result) }
		if (err != nil || slices.ContainsFunc(reads, differs)) && !late && r.ctx.Err() == nil {
			time.Sleep(pollEvery)
			continue
		}
		for _, read := range reads {
			r.recorder.add(0, read, true)
		}
		if err != nil || kept {
			return err
		}
		total, err := counter(reads[0].Reply.Result)
		r.ledger.update(func(t *report.Tally) { t.Total(group.String()).Final = []int64{total} })
		return err
	}
}

// readAt reads a whole group through one entry, as a stranger with no session would.
func (r *run) readAt(group call.Group, entry int) client.Attempt {
	stranger := r.pool.NewClient(client.Options{Entries: r.net.entries[entry][:1]})
	defer stranger.Close()
	sample := samples[group.Function]
	req := client.Request{Function: group.Function, Group: group.Name, Method: sample.readAll, Argument: []byte(sample.withAll)}
	read := client.Attempt{Request: req, Entry: r.net.nodes[entry].Name, Sent: time.Now()}
	reply, err := stranger.Call(r.ctx, req)
	read.Received, read.Reply, read.Err = time.Now(), reply, refusal(err)
	return read
}

// counter finds the game's one counter in the whole of an inventory, a score or a kv group.
func counter(whole []byte) (int64, error) {
	var state struct {
		Total         int64
		Items, Counts map[string]int64
	}
	err := json.Unmarshal(whole, &state)
	return state.Total + state.Items[counted] + state.Counts[counted], err
}

// awaitStrength gives the seconds from the end of the run until no group needs repair, or nil if that takes too long.
func (r *run) awaitStrength() *float64 {
	for at := time.Since(r.start); at < r.Duration+call.DefaultTimeout+repairTime && r.waitUntil(at); at = time.Since(r.start) + pollEvery {
		if r.repaired(r.ctx) {
			return new((at - r.Duration).Seconds())
		}
	}
	return nil
}
