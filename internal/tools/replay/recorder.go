package replay

import (
	"fmt"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// backlog bounds the attempts and results that wait to be written down. Past it, the generator lags, and reports that.
const backlog = 1 << 16

// gathering is how long they are left to gather, since waking a thread for each would cost more than it does.
const gathering = 20 * time.Millisecond

// recorder streams attempts to the history, off the goroutines that time calls.
type recorder struct {
	out     *history.Writer
	clock   history.Clock
	padding padding
	sample  float64
	except  map[string]bool // by name, the groups whose history is kept or not, whatever the sample
	// restate checks an answer, which for a large one takes too long for the goroutine that times calls. It is nil for the samples.
	restate func(client.Attempt) client.Attempt
	queue   chan func()
	flushes chan chan error
	stop    chan struct{}
	stopped chan struct{}

	sendings sendings
}

func newRecorder(r *run) (*recorder, error) {
	out, err := history.Create(r.History, r.ClockError)
	if err != nil {
		return nil, err
	}
	rec := &recorder{
		out: out, clock: history.NewClock(), padding: r.padding, sample: r.Sample, except: map[string]bool{},
		queue: make(chan func(), backlog), flushes: make(chan chan error), stop: make(chan struct{}), stopped: make(chan struct{}),
		sendings: sendings{bell: make(chan struct{}, 1), stopped: make(chan struct{})},
	}
	if r.Functions != "" {
		rec.restate = r.restate
	}
	go rec.serve()
	go rec.recordSendings(r.Radio / 6) // a third of the way up, since a sleep may take a millisecond longer
	return rec, nil
}

// keeps says whether a group's whole history is recorded. Every part gives the same answer.
func (rec *recorder) keeps(name string) bool {
	if kept, excepted := rec.except[name]; excepted {
		return kept
	}
	return rec.sample == 1 || fraction("sample "+name) < rec.sample
}

// sessionOf gives the one that an attempt is a link in. A late answer's token is not taken, and a session that is given up goes on as another.
func sessionOf(first uint64, a client.Attempt) uint64 {
	if a.Late {
		return 0
	}
	return first + uint64(a.GiveUps)<<48
}

func (rec *recorder) attempt(session uint64, a client.Attempt) {
	if session = sessionOf(session, a); rec.restate == nil {
		rec.add(session, a, false)
	} else {
		session, a := session, a // or every attempt would be put on the heap
		rec.enqueue(func() { rec.write(session, rec.restate(a), false) })
	}
}

func (rec *recorder) add(session uint64, a client.Attempt, final bool) {
	if rec.keeps(a.Request.Group) {
		kept := a
		rec.enqueue(func() { rec.write(session, kept, final) })
	}
}

func (rec *recorder) enqueue(work func()) {
	select {
	case rec.queue <- work:
	case <-rec.stopped:
	}
}

func (rec *recorder) write(session uint64, a client.Attempt, final bool) {
	if op, kept := rec.op(session, a); kept {
		op.Final = final
		rec.out.Op(op)
	}
}

func (rec *recorder) op(session uint64, a client.Attempt) (op history.Op, kept bool) {
	req := a.Request
	if !rec.keeps(req.Group) || req.Method == "stock" { // every list is held to the stock as it is restated
		return op, false
	}
	op = history.Op{
		Group: req.Function + "/" + req.Group, Client: session, Method: req.Method, Argument: rec.padding.shorten(req.Group, req.Argument),
		Start: rec.clock.At(a.Sent), End: rec.clock.At(a.Received), Entry: a.Entry, Raised: a.Raise, GivenUp: a.Resend, Counted: a.Err != nil,
	}
	if !isRead(req.Method) {
		op.ID = req.ID
	}
	got := a.Reply
	op.SetReply(call.Reply{Err: a.Err, Result: rec.padding.shorten(req.Group, got.Result), Node: got.Node, Epoch: got.Epoch, Version: got.Version, Saved: got.Saved})
	if op.Code == client.FunctionError { // the group may have kept it from an earlier attempt
		op.Start, op.Sent = rec.clock.At(a.Began), op.Start
	}
	if op.Code == client.Unavailable && op.MaybeApplied {
		op.Code = history.NoAnswer
	}
	return op, true
}

func (rec *recorder) serve() {
	defer close(rec.stopped)
	for {
		select {
		case work := <-rec.queue:
			if work(); len(rec.queue) == 0 {
				time.Sleep(gathering)
			}
		case flushed := <-rec.flushes:
			rec.drain()
			flushed <- rec.out.Flush()
		case <-rec.stop:
			rec.drain()
			return
		}
	}
}

func (rec *recorder) drain() {
	for range len(rec.queue) {
		(<-rec.queue)()
	}
}

// flush puts every attempt that has ended into the file.
func (rec *recorder) flush() error {
	flushed := make(chan error)
	rec.flushes <- flushed
	return <-flushed
}

func (rec *recorder) close() error {
	close(rec.stop)
	<-rec.stopped
	<-rec.sendings.stopped
	return rec.out.Close()
}

// recordFunctions tells the checker which of the functions that the run plays on have no local writes.
func (r *run) recordFunctions() error {
	deployed, err := r.admins[0].Functions(r.ctx)
	if err != nil {
		return fmt.Errorf("list the functions: %w", err)
	}
	for _, d := range deployed {
		if sample := sampleOf(d.Name); d.Name == r.function(sample) && d.Manifest.LocalKeys == "" {
			r.recorder.out.Function(history.Function{Name: sample, NoLocalWrites: true})
		}
	}
	return nil
}

// watchDeploys gives what tells the checker of the functions that have since had a new version, which may drop a cut-off site's writes.
// It is for when the run's own deploys are over. If either list can't be had, the check is only stricter.
func (r *run) watchDeploys() (record func()) {
	began := r.recorder.clock.Now()
	before, _ := r.admins[0].Functions(r.ctx)
	return func() {
		after, _ := r.admins[0].Functions(r.ctx)
		for _, d := range after {
			replaced := slices.ContainsFunc(before, func(was client.Deployment) bool { return was.Name == d.Name && was.Version < d.Version })
			if sample := sampleOf(d.Name); replaced && d.Name == r.function(sample) {
				r.recorder.out.NewEra(history.NewEra{Function: sample, Start: began})
			}
		}
	}
}
