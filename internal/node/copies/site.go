package copies

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

const (
	// siteTrust is how long a site answers without word from the owner, unless it has tried and failed to get some.
	siteTrust = 20 * time.Second
	// aloneAfter is how long a write waits for a second disk that seems to be in reach.
	aloneAfter  = time.Second
	maxWaiting  = 4096
	maxCatchUps = 8
)

// site is a causal copy's own stream of writes. A stream belongs to one run: after a restart it is only drained.
type site struct {
	nonce   uint64
	holders []state.SeatID // this node, then its buddies
	spool   *spool         // nil until the copy shows the stream open
	buddies []buddy
	ending  bool // takes no more writes
	// Writes see all earlier ones. Reads see only those that some client has been told of: a reader
	// who saw a write that never left this node would have to wait for the node wherever it went next.
	told         uint64
	latest, read view
	running      bool // a slow write, which others wait for

	queued  []*Request
	unsaved []unsaved
	listed  bool // in the keeper's busy list
}

// unsaved is an answer that waits for the stream to be on this disk up to a position and, if its call wrote, on a second.
type unsaved struct {
	position uint64
	request  *Request
	answer   *route.Answer
	wrote    bool
}

func (s *site) occupied() bool {
	return s != nil && (s.running || len(s.queued) > 0 || len(s.unsaved) > 0 || s.spool != nil && len(s.spool.writes) > 0)
}

// stream describes the site to its owner, making one if need be.
func (r *replica) stream() *state.Stream {
	k := r.keeper
	if s := r.site; s != nil && (s.ending || slices.ContainsFunc(s.holders, k.retired)) {
		if s.ending = true; s.occupied() {
			return nil
		}
		r.closeSite()
	}
	if r.site == nil {
		self := state.SeatID{Node: k.Self, Incarnation: k.Incarnation}
		r.site = &site{nonce: k.Rand.Uint64(), holders: append([]state.SeatID{self}, k.places.Buddies()...)}
		for _, seat := range r.site.holders[1:] {
			r.site.buddies = append(r.site.buddies, buddy{seat: seat})
		}
	}
	s := r.site
	if s.spool == nil {
		return &state.Stream{Nonce: s.nonce, Holders: s.holders}
	}
	stream := &state.Stream{ID: s.spool.Stream, Nonce: s.spool.Nonce, Seen: r.Header.Requests.Age}
	if len(s.spool.writes) > 0 {
		stream.Seen = s.spool.writes[0].Record.Age
	}
	if s.running {
		stream.Seen = 0
	}
	return stream
}

// advanceSite drops the writes that the copy now holds, in the turn that installed them.
func (r *replica) advanceSite() {
	k, s := r.keeper, r.site
	s.latest, s.read = view{}, view{}
	keys := r.Slot.In(k.Disk)
	if s.spool == nil {
		for _, stream := range state.Streams(keys) {
			if stream.Nonce == s.nonce {
				s.spool = k.spool(streamID{r.group, stream.ID, stream.Nonce})
				s.spool.site = r
			}
		}
		return
	}
	if len(s.spool.writes) == 0 {
		return
	}
	if stream, open := state.StreamByID(keys, s.spool.Stream); open {
		s.spool.noteCommitted(stream.Position)
		s.spool.dropThrough(stream.Position)
	} else {
		r.closeSite()
	}
}

func (r *replica) closeSite() {
	s := r.site
	r.site = nil
	if sp := s.spool; sp != nil {
		sp.site, sp.final, sp.clean = nil, true, len(s.holders) > 0
		sp.hurry()
	}
	for _, u := range s.unsaved {
		u.request.Done(&route.Answer{Err: &call.Error{Code: call.NoQuorum, Detail: "the site was closed", MaybeApplied: u.wrote}})
	}
	for _, q := range s.queued {
		q.Forward("")
	}
}

// view is the copy plus the spool's writes up to a position.
type view struct {
	*state.Draft // nil when out of date
	through      uint64
}

func (r *replica) extend(v *view, through uint64) *state.Draft {
	if v.Draft == nil {
		*v = view{Draft: state.NewDraft(r.Header, r.Slot.In(r.keeper.Disk))}
	}
	for _, w := range r.site.spool.after(v.through) {
		if w.Position > through {
			break
		}
		v.Merge(&w.Write, 0)
	}
	v.through = through
	return v.Draft
}

func (r *replica) serveCausal(q *Request) {
	k, s := r.keeper, r.site
	if s == nil || s.spool == nil {
		q.Forward("")
		return
	}
	awaitsOwner := !r.fresh(siteTrust) && !r.unreachable && !k.Isolated()
	if awaitsOwner || q.Writes && (s.running || k.Swamped()) {
		r.enqueue(q)
		return
	}
	v, shown := &s.read, state.Position{Stream: s.spool.Stream, At: s.told}
	if q.Writes || mutant.On("site shows an unsynced write") {
		v, shown.At = &s.latest, s.spool.last
	}
	if ok, _ := q.Call.Past.Within(&r.Header, r.Slot.In(k.Disk), shown); !ok && !mutant.On("site ignores the token") {
		q.Forward(call.SessionBehind)
		return
	}
	view := r.extend(v, shown.At)
	job, _ := k.invoker.Prepare(q.Call, &view.Header)
	if job == nil || job.Outdated || job.Write && (s.ending || s.running || !q.Writes) {
		q.Forward("")
		return
	}
	a := r.answer(&view.Header, job)
	if len(s.spool.writes) > 0 && s.spool.writes[0].Position <= shown.At && !mutant.On("token omits pending writes") {
		a.Token.Past.Pending = []state.Position{shown}
	}
	if (job.Write || view.Header.Requests.Taken(view, q.Call.ID)) && !r.admit(q, a) {
		return
	}
	age := r.Header.Requests.Age
	if outcome, finished := k.invoker.Try(job, view); finished {
		r.finish(q, job, a, age, outcome)
		return
	}
	s.running = s.running || job.Write
	k.invoker.Run(job, view, r.Slot, func(outcome function.Outcome) {
		s.running = s.running && !job.Write
		if r.site != s {
			q.Forward("")
			return
		}
		r.finish(q, job, a, age, outcome)
	})
}

// catchUp fetches what a client has seen elsewhere, ahead of its call.
func (r *replica) catchUp(past state.Past) {
	k, s := r.keeper, r.site
	if s == nil || s.spool == nil || r.catchUps >= maxCatchUps {
		return
	}
	if ok, _ := past.Within(&r.Header, r.Slot.In(k.Disk), state.Position{Stream: s.spool.Stream, At: s.told}); ok {
		return
	}
	r.catchUps++
	sub := Subscription{Stamp: r.Header.Stamp, Base: r.Header.Base, Freshness: time.Duration(core.Committed)}
	c := &route.Call{Group: r.group, Op: route.Subscribe, Argument: wire.Encode(&sub), Past: past}
	k.router.Send(c, route.Options{Timeout: time.Second}, func(*route.Answer) { r.catchUps-- })
}

func (r *replica) enqueue(q *Request) {
	s := r.site
	switch {
	case len(s.queued) >= maxWaiting:
		q.Done(route.Refusal(call.Overloaded, "too many calls wait for %q at this node", r.group))
	case r.keeper.Now()-q.arrived > min(q.Timeout/2, 2*time.Second):
		q.Forward("")
	default:
		// The call is queued first, since a renewal may close a site that has none.
		s.queued = append(s.queued, q)
		r.markBusy()
		if !r.fresh(siteTrust) {
			r.renew(false)
		}
	}
}

// admit answers a write that may not run, and reports whether it may.
func (r *replica) admit(q *Request, a *route.Answer) bool {
	k, sp := r.keeper, r.site.spool
	latest := r.extend(&r.site.latest, sp.last)
	record, err := latest.Header.Requests.Admit(latest, q.Call.ID, state.Digest(q.Call.Method, q.Call.Argument), q.Call.Player())
	if record != nil {
		r.save(unsaved{sp.last, q, invoke.Repeat(a, record), true})
		return false
	}
	if err != nil && err.Code == call.RequestExpired && q.Call.ID.Minted() {
		q.Forward("")
		return false
	}
	if err == nil && (sp.bytes > maxSpoolBytes || k.spoolBytes > k.limits.SpoolBytes) {
		err = call.Errorf(call.Overloaded, "this node holds as many uncommitted writes as it may")
	}
	if a.Err = err; err != nil {
		r.show(q, a)
	}
	return err == nil
}

func (r *replica) finish(q *Request, job *invoke.Job, a *route.Answer, age int64, outcome function.Outcome) {
	k, sp := r.keeper, r.site.spool
	a.Result, a.Err = outcome.Result, outcome.Err
	if job.Write && a.Err == nil {
		w := state.Write{Position: sp.last + 1, ID: q.Call.ID, Effects: outcome.Effects, Record: state.Record{
			Age: age, Digest: state.Digest(q.Call.Method, q.Call.Argument), Player: q.Call.Player(),
			Node: k.Self, Epoch: a.Epoch, Version: a.Version + 1, FunctionVersion: job.Version, Result: outcome.Result,
		}}
		before := r.extend(&r.site.latest, sp.last)
		after := before.Fork(r.Slot.In(k.Disk))
		after.Merge(&w, 0)
		if a.Err = invoke.CheckSize(r.group, &before.Header, &after.Header); a.Err == nil {
			r.site.latest, a.Version = view{after, w.Position}, w.Record.Version
			a.Token.Past.Seq, a.Token.Past.Pending = r.Header.Stamp.Seq, []state.Position{{Stream: sp.Stream, At: w.Position}}
			sp.append(w, true)
			r.save(unsaved{w.Position, q, a, true})
			return
		}
		a.Result = nil
	}
	r.show(q, a)
}

// show answers a call that changed nothing, once what it saw would survive a crash.
func (r *replica) show(q *Request, a *route.Answer) {
	if sp := r.site.spool; !q.Writes || len(sp.writes) == 0 {
		q.Done(a)
	} else {
		r.save(unsaved{sp.last, q, a, false})
	}
}

// save answers a write once it is on a second disk, or plainly can't be.
func (r *replica) save(u unsaved) {
	s := r.site
	s.unsaved = append(s.unsaved, u)
	r.markBusy()
	r.keeper.Await(mutant.Zero("site answers before its sync", s.spool.written), func() {
		if r.site != s {
			return
		}
		s.spool.synced = max(s.spool.synced, u.position)
		r.acknowledge()
	})
	// A write may leave before it is synced here, since no later run adds to this stream.
	r.keeper.Later(func() { r.spread(s) })
}

// spread gets new writes onto a second disk. The owner can wait for them, unless no buddy is in reach or somebody watches the group.
func (r *replica) spread(s *site) {
	if r.site == s && (!r.sendToBuddy() || r.keeper.Now() < s.spool.watchedUntil) {
		s.spool.hurry()
	}
}

func (r *replica) acknowledge() {
	k, s := r.keeper, r.site
	safe, inReach := s.spool.committed, false
	for _, b := range s.buddies {
		safe, inReach = max(safe, min(b.held, s.spool.synced)), inReach || k.Up(b.seat.Node)
	}
	now := k.Now()
	turn.Visit(&s.unsaved, func(u unsaved) bool {
		waited := now - u.request.arrived
		// At first a write is left to the client, which may have a better way round.
		alone := k.IsolatedFor() > aloneAfter || waited > min(aloneAfter, u.request.Timeout/2) || !inReach && waited > 12*turn.Tick
		switch {
		case !u.wrote && u.position <= s.spool.synced:
		case u.position <= safe, mutant.On("one disk counts as saved") && u.position <= s.spool.synced:
			u.answer.Saved = call.SavedYes
		case u.position <= s.spool.synced && alone:
			u.answer.Saved, u.answer.Token.Wrote = call.SavedLocal, s.spool.find(u.request.Call.ID)
		case waited > u.request.Timeout:
			u.answer = &route.Answer{Err: &call.Error{Code: call.Timeout, Detail: "this node's disk is not answering", MaybeApplied: u.wrote}}
		default:
			return true
		}
		if u.position <= max(safe, s.spool.synced) {
			s.told = max(s.told, u.position)
		}
		k.Later(func() { u.request.Done(u.answer) })
		return false
	})
}

func (r *replica) markBusy() {
	if !r.site.listed {
		r.site.listed = true
		r.keeper.busy = append(r.keeper.busy, r)
	}
}

func (r *replica) tickSite() (more bool) {
	s := r.site
	if s == nil || s.spool == nil { // the site that was busy has been closed
		return false
	}
	turn.Visit(&s.queued, func(q *Request) bool {
		r.serveCausal(q)
		return false
	})
	r.pressBuddies()
	r.acknowledge()
	s.listed = s.occupied()
	return s.listed
}
