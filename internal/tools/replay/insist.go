package replay

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/bulk"
	"tagalong/internal/tools/replay/report"
)

const (
	// triesNearby is how often a read is tried near its group before it may go anywhere.
	triesNearby = 3
	// roundsOfReads sets each entry's window, so that a busy cell's reads end with the others'.
	roundsOfReads    = 100
	finalReadsFailed = "tries of final reads that got "
)

// finalReads keeps trying each group until it is read. Every entry has a queue of its own, and no read waits for another's failure,
// so a slow patch of nodes delays only its own groups.
type finalReads struct {
	*run
	converged time.Duration // the time by which replicas must agree
	progress  *meter
	reads     sync.WaitGroup
	retrying  chan struct{} // holds one for each further try that is under way

	mu        sync.Mutex
	succeeded time.Duration // last
	unread    int
	failure   error // the last
	wrong     []error
}

// finalRead is that of one group.
type finalRead struct {
	*account
	group      call.Group
	everywhere bool             // it must be read through just these entries
	entries    []int            // one, if any would do
	reads      []client.Attempt // through the first few of them
	early      bool             // those were made while replicas could still differ
	failures   int
}

func (r *run) newFinalReads(converged time.Duration) *finalReads {
	return &finalReads{run: r, converged: converged, progress: r.newMeter("final reads"), retrying: make(chan struct{}, widestWindow/4)}
}

func (f *finalReads) exhausted() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ctx.Err() != nil || time.Since(f.start) > max(f.succeeded, f.converged)+readTimeout
}

// begin reads each group where it was last called. A causal one whose history is kept is read wherever it was written, and at one more entry.
func (f *finalReads) begin(groups []call.Group) {
	queues := map[int][]*finalRead{}
	for _, group := range groups {
		a := f.ledger.accounts[group]
		g := &finalRead{account: a, group: group, entries: []int{a.entries[0]}}
		if g.everywhere = a.level == call.Causal && f.recorder.keeps(group.Name); g.everywhere {
			g.entries = append(slices.Clone(a.entries), f.net.neighbour[a.entries[0]])
		}
		queues[g.entries[0]] = append(queues[g.entries[0]], g)
	}
	f.mu.Lock()
	f.succeeded, f.unread = time.Since(f.start), f.unread+len(groups)
	f.mu.Unlock()
	for _, queue := range queues {
		f.reads.Go(func() { f.serve(queue) })
	}
}

func (f *finalReads) serve(queue []*finalRead) {
	window := bulk.NewWindow(min(len(queue)/roundsOfReads, windowPerCell), math.MaxInt64)
	for _, g := range queue {
		place := window.Enter(f.ctx, 1)
		if place == nil || f.exhausted() {
			return
		}
		f.reads.Go(func() {
			read := f.try(g)
			for window.Leave(place, 0); !read && !f.exhausted(); <-f.retrying {
				time.Sleep(pollEvery + rand.N(pollEvery))
				f.retrying <- struct{}{}
				read = !f.exhausted() && f.try(g)
			}
		})
	}
}

func (f *finalReads) try(g *finalRead) (read bool) {
	err := f.readGroup(g)
	if refused, ok := errors.AsType[*client.Error](err); ok {
		f.ledger.update(func(t *report.Tally) { t.Events[finalReadsFailed+string(refused.Code)]++ })
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		g.failures, f.failure = g.failures+1, fmt.Errorf("%s: %w", g.group, err)
		return false
	}
	f.succeeded, f.unread, g.reads = time.Since(f.start), f.unread-1, nil
	f.progress.tick()
	return true
}

// timeout grows, since a starved node may need more than a player would give it, and loses its work each time that the read is given up.
func (g *finalRead) timeout() time.Duration {
	return call.DefaultTimeout * time.Duration(min(1+g.failures, 3))
}

// waysIn gives the entries for a read's client. On many machines, or amid others' faults, one that has failed goes by the entry's standbys too,
// and later by any node. Those nearby have their connections to the group's replicas open.
func (f *finalReads) waysIn(g *finalRead, entry int) []client.Entry {
	own := f.net.entries[entry]
	switch {
	case g.failures == 0 || g.everywhere || !f.followsStrength():
		return own[:1]
	case g.failures >= triesNearby && rand.N(2) == 0:
		return f.net.entries[rand.N(len(f.net.nodes))]
	}
	first := g.failures % len(own)
	return slices.Concat(own[first:], own[:first])
}

// passOver has a read do without an entry that is out, if it may.
func (f *finalReads) passOver(g *finalRead, entry int) {
	if g.everywhere && !f.OutsideFaults || !g.everywhere && f.followsStrength() { // the latter has other ways in
		return
	}
	if _, err := f.status(f.ctx, entry, false); err == nil {
		return
	}
	if g.entries = slices.Delete(g.entries, len(g.reads), len(g.reads)+1); len(g.entries) == 0 {
		g.entries = []int{rand.N(len(f.net.nodes))}
	}
}

// end waits for the reads, and reports those that failed.
func (f *finalReads) end() {
	if f.reads.Wait(); f.unread > 0 {
		who := ""
		if f.Part.Of > 1 {
			who = fmt.Sprintf("part %d: ", f.Part.Index+1)
		}
		f.ledger.problem("%s%d groups could not be read after the faults had ended, such as %v", who, f.unread, f.failure)
	}
	if len(f.wrong) > 0 {
		f.ledger.problem("%d neighbourhoods ended wrong, such as %v", len(f.wrong), f.wrong[0])
	}
}
