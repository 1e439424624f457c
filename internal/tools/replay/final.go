package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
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
	var own, shared []call.Group
	for group, a := range r.ledger.accounts {
		if a.reread && (a.shared || a.level == call.Causal) {
			shared = append(shared, group)
		} else if a.reread {
			own = append(own, group)
		}
	}
	r.waitUntil(ownAt)
	reads := &finalReads{run: r, converged: converged, progress: r.newMeter("final reads")}
	own = reads.pass(own, false)
	r.waitUntil(sharedAt)
	reads.insist(append(own, shared...))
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

// finalReads goes over the groups in passes, each of those that the last could not read.
type finalReads struct {
	*run
	converged time.Duration // the time by which replicas must agree
	progress  *meter

	mu        sync.Mutex
	succeeded time.Duration // last
	failure   error         // the last
	wrong     []error
}

func (f *finalReads) exhausted() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ctx.Err() != nil || time.Since(f.start) > max(f.succeeded, f.converged)+readTimeout
}

func (f *finalReads) insist(groups []call.Group) {
	f.succeeded = time.Since(f.start)
	for groups = f.pass(groups, false); len(groups) > 0 && !f.exhausted(); groups = f.pass(groups, true) {
		time.Sleep(pollEvery)
	}
	if len(groups) > 0 {
		who := ""
		if f.Part.Of > 1 {
			who = fmt.Sprintf("part %d: ", f.Part.Index+1)
		}
		f.ledger.problem("%s%d groups could not be read after the faults had ended, such as %v", who, len(groups), f.failure)
	}
	if len(f.wrong) > 0 {
		f.ledger.problem("%d neighbourhoods ended wrong, such as %v", len(f.wrong), f.wrong[0])
	}
}

// pass reads groups, and gives back those that must be read again.
func (f *finalReads) pass(groups []call.Group, again bool) (left []call.Group) {
	answers := f.askEntries(groups)
	reads := f.newPacer()
	var untried []call.Group
	for i, group := range groups {
		a := f.ledger.accounts[group]
		entries := f.entriesFor(group, a, answers, again)
		note := func(err error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if err != nil {
				left, f.failure = append(left, group), fmt.Errorf("%s through %s: %w", group, f.net.nodes[entries[0]].Name, err)
				return
			}
			f.succeeded = time.Since(f.start)
			f.progress.tick()
		}
		if f.exhausted() || !reads.start(f.ctx, entries[0], func() { note(f.readGroup(group, a, entries)) }) {
			untried = groups[i:]
			break
		}
	}
	reads.wait()
	return append(left, untried...)
}

// askEntries finds out which of the groups' entries answer.
func (f *finalReads) askEntries(groups []call.Group) (answers []bool) {
	answers = make([]bool, len(f.net.nodes))
	for _, group := range groups {
		for _, entry := range f.ledger.accounts[group].entries {
			answers[entry], answers[f.net.neighbour[entry]] = true, true
		}
	}
	_ = f.eachNode(func(node int) error {
		if answers[node] {
			_, err := f.status(f.ctx, node, false)
			answers[node] = err == nil
		}
		return nil
	})
	return answers
}

// entriesFor says where to read a group: where it was last called, or anywhere if that has failed.
// A causal group whose history is kept is read wherever it was written, and at one more entry.
func (f *finalReads) entriesFor(group call.Group, a *account, answers []bool, again bool) []int {
	entries := append(slices.Clone(a.entries), f.net.neighbour[a.entries[0]])
	everywhere := a.level == call.Causal && f.recorder.keeps(group.Name)
	if !everywhere || f.OutsideFaults {
		entries = slices.DeleteFunc(entries, func(entry int) bool { return !answers[entry] })
	}
	switch {
	case len(entries) == 0 || again && !everywhere && (f.OutsideFaults || f.Part.Of > 1) && rand.N(2) == 0:
		return []int{rand.N(len(f.net.nodes))}
	case everywhere:
		return entries
	}
	return entries[:1]
}

// readGroup fails if an entry doesn't answer, or if causal replicas are behind while they still may be.
func (f *finalReads) readGroup(group call.Group, a *account, entries []int) error {
	early := time.Since(f.start) < f.converged
	var reads []client.Attempt
	for _, entry := range entries {
		read := f.readAt(group, entry)
		if read.Err != nil {
			return read.Err
		}
		if reads = append(reads, read); early && !bytes.Equal(read.Reply.Result, reads[0].Reply.Result) {
			return errors.New("its replicas differ")
		}
	}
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
		read := r.askAt(group, entries[i%len(entries)], r.aroundMethod(), fmt.Sprintf(`{"lat":%v,"lon":%v}`, p.Lat, p.Lon))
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

// readAt reads a whole group through one entry.
func (r *run) readAt(group call.Group, entry int) client.Attempt {
	sample := samples[sampleOf(group.Function)]
	return r.askAt(group, entry, sample.readAll, sample.withAll)
}

// askAt reads as a stranger with no session would.
func (r *run) askAt(group call.Group, entry int, method, argument string) client.Attempt {
	stranger := r.auditors.NewClient(client.Options{Entries: r.net.entries[entry][:1]})
	defer func() { _ = stranger.Close() }() // it only reads
	req := client.Request{Function: group.Function, Group: group.Name, Method: method, Argument: []byte(argument)}
	read := client.Attempt{Request: req, Entry: r.net.nodes[entry].Name, Sent: time.Now()}
	reply, err := stranger.Call(r.ctx, req)
	read.Received, read.Reply, read.Err = time.Now(), reply, refusal(err)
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
