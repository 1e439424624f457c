package replay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

const (
	// convergence is how long replicas may differ after the last fault and the last write.
	convergence = 30 * time.Second
	// readTimeout is how long after that the final reads go on while none of them succeeds.
	readTimeout = 30 * time.Second
	// idleGroupsRead is about how many groups get a final read even if no timed call touches them.
	idleGroupsRead = 10_000
	pollEvery      = 250 * time.Millisecond
	rollsChecked   = "final neighbourhoods checked"
)

// readFinally reads each group that a timed call touched, and a sample of the others, so that no lost write can hide.
func (r *run) readFinally() error {
	r.Progress("letting the replicas settle")
	r.flushPhones()
	// Past its bound, a bounded read must show every write.
	ended := time.Since(r.start)
	ownAt, sharedAt, converged := ended+call.DefaultBound+pollEvery, time.Duration(0), ended+convergence
	if r.Part.Of > 1 {
		// Another part's calls may last until their timeout, and only the full time of the promise tells that its causal writes have spread.
		converged = r.Duration + call.DefaultTimeout + r.ClockError + convergence
		sharedAt = converged
	}
	if cluster := r.ledger.tally.Cluster; cluster != nil && !r.followsStrength() {
		cluster.FullStrength = r.awaitStrength()
	}
	r.waitUntil(ownAt)
	reads := r.newFinalReads(converged)
	reads.begin(r.ledger.takeUnread(func(a *account) bool { return !a.shared && a.level != call.Causal }))
	if r.waitUntil(sharedAt) && r.game != nil && len(r.game.travellers) > 0 {
		r.game.claimLeftLuggage()
	}
	reads.begin(r.ledger.takeUnread(func(*account) bool { return true }))
	reads.end()
	if r.leads() && !r.OutsideFaults {
		// No fault is in force now, so a node that doesn't answer has crashed or hung.
		if err := r.eachNode(func(node int) error { _, err := r.status(r.ctx, node, false); return err }); err != nil {
			r.ledger.problem("a node is out that no fault put out: %v", err)
		}
	}
	r.ledger.update(func(t *report.Tally) {
		t.SettleTotals(func(name string) bool {
			function, group, _ := strings.Cut(name, "/")
			return !r.ledger.accounts[call.Group{Function: function, Name: group}].shared
		})
	})
	return context.Cause(r.ctx)
}

// takeUnread gives some of the groups that are yet to have their final read.
func (l *ledger) takeUnread(wanted func(*account) bool) (groups []call.Group) {
	for group, a := range l.accounts {
		if a.reread && wanted(a) {
			a.reread, groups = false, append(groups, group)
		}
	}
	return groups
}

func (r *run) flushPhones() {
	flushing, cancel := context.WithTimeout(r.ctx, convergence)
	defer cancel()
	var flushes errgroup.Group // or one phone could use up the time of the others
	flushes.SetLimit(widestWindow)
	for _, p := range r.phones {
		if app := p.app.Load(); app != nil && app.player.Unsaved() > 0 {
			flushes.Go(func() error {
				if err := app.player.Flush(flushing); app.player.Unsaved() > 0 {
					return err
				}
				return nil // the check judges whether a loss had a cause
			})
		}
	}
	if err := flushes.Wait(); err != nil {
		r.ledger.problem("writes that a cut-off site took were still not saved %v after the faults had ended: %v", convergence, err)
	}
}

// readGroup fails if an entry doesn't answer, or if causal replicas are behind while they still may be.
func (f *finalReads) readGroup(g *finalRead) error {
	group, a, sample := g.group, g.account, samples[sampleOf(g.group.Function)]
	if time.Since(f.start) < f.converged || g.early { // only later reads need not be made together
		g.reads, g.early = nil, time.Since(f.start) < f.converged
	}
	for len(g.reads) < len(g.entries) {
		entry := g.entries[len(g.reads)]
		read := f.ask(group, f.waysIn(g, entry), g.timeout(), sample.readAll, sample.withAll)
		if read.Err != nil {
			f.passOver(g, entry)
			return fmt.Errorf("through %s: %w", read.Entry, read.Err)
		}
		if g.reads = append(g.reads, read); g.early && !bytes.Equal(read.Reply.Result, g.reads[0].Reply.Result) {
			return errors.New("its replicas differ")
		}
	}
	reads, entries, early := g.reads, g.entries, g.early
	switch whole := reads[0].Reply.Result; {
	case f.recorder.keeps(group.Name):
		for _, read := range reads {
			f.recorder.add(0, read, true)
		}
		if a.level == call.Causal && sampleOf(group.Function) != group.Function {
			return f.lookAround(group, entries, whole)
		}
	case a.level == call.Causal:
		if err := a.roll.check(whole, time.Since(f.start)); err != nil && early {
			return err
		} else if err != nil {
			f.mu.Lock()
			f.wrong = append(f.wrong, fmt.Errorf("%s: %w", group, err))
			f.mu.Unlock()
		}
		f.ledger.update(func(t *report.Tally) { t.Events[rollsChecked]++ })
	default:
		total, err := counter(whole)
		f.ledger.update(func(t *report.Tally) { t.Total(group.String()).Final = []int64{total} })
		return err
	}
	return nil
}

// lookAround reads a studio's neighbourhood from where each player is that no such read has yet listed.
// A causal read may be old, so only now must it list them all.
func (r *run) lookAround(group call.Group, entries []int, whole []byte) error {
	_, players, err := positionsIn([]byte("{}"), whole)
	listed := map[position]bool{}
	for i, p := range players {
		if listed[p] {
			continue
		}
		read := r.ask(group, r.net.entries[entries[i%len(entries)]][:1], 0, r.aroundMethod(), fmt.Sprintf(`{"lat":%v,"lon":%v}`, p.Lat, p.Lon))
		if read.Err != nil {
			return read.Err
		}
		r.recorder.add(0, read, true)
		_, near, _ := positionsIn(read.Request.Argument, read.Reply.Result) // restate has reported any error
		for _, p := range near {
			listed[p] = true
		}
	}
	return err
}

// ask reads as a stranger with no session would.
func (r *run) ask(group call.Group, entries []client.Entry, timeout time.Duration, method, argument string) client.Attempt {
	stranger := r.auditors.NewClient(client.Options{Entries: entries})
	defer func() { _ = stranger.Close() }() // it only reads
	req := client.Request{Function: group.Function, Group: group.Name, Method: method, Argument: []byte(argument), Timeout: timeout}
	read := client.Attempt{Request: req, Sent: time.Now()}
	reply, err := stranger.Call(r.ctx, req)
	read.Received, read.Entry, read.Reply, read.Err = time.Now(), cmp.Or(reply.Entry, entries[0].Name), reply, refusal(err)
	return r.restate(read)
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
