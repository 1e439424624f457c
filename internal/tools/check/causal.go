package check

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

const never = history.Time(math.MaxInt64)

// causalWrite is a write that may have taken effect in a causal group.
type causalWrite struct {
	*request
	past     past         // ends in the write itself; zero until it begins
	doubtAt  history.Time // from when it may have vanished with a sheet
	required bool         // in the final state
	shared   bool         // several clients sent it
	cosent   []past       // what those after the first knew when they did
	next     []succession
}

// narrow leaves in a shared write's past only what all its senders so far knew, since any one's run may be the one that counts.
func (w *causalWrite) narrow() {
	for _, p := range w.cosent {
		w.past = w.past.meet(p)
	}
}

// session is what a client's token stands for.
type session struct {
	past   past
	counts map[key]int64        // the last that it saw
	last   map[key]*causalWrite // that it made or saw
	fragile
}

// attempt is an operation on a causal group.
type attempt struct {
	*request
	op    *history.Op
	write *causalWrite
	// alone means that no other answer to this client overlapped it, so that all its later tokens descend from this one's.
	alone   bool
	session *session
	cosends bool // another client had sent the same write
}

// causalCheck replays a causal group's attempts in time, and follows what each client knows:
// its own writes, those that it read, and all that they in turn depended on.
type causalCheck struct {
	*group
	keys   map[key]*causalKey
	forks  int32
	lossAt *history.Time // from when a write may be gone; found when first needed
	all    []*request
}

func (g *group) causal(ctx context.Context, requests []*request) *Finding {
	c := &causalCheck{group: g, keys: map[key]*causalKey{}, all: requests}
	attempts := c.attempts(requests)
	byEnd := slices.Clone(attempts)
	slices.SortStableFunc(byEnd, func(a, b *attempt) int { return cmp.Compare(a.end(), b.end()) })
	cosent := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return !a.cosends })
	for i, a := range byEnd {
		for ; len(cosent) > 0 && cosent[0].op.Start-2*c.clockError < a.end(); cosent = cosent[1:] {
			w := cosent[0].write
			w.cosent = append(w.cosent, cosent[0].session.past)
			w.narrow()
		}
		for ; len(attempts) > 0 && attempts[0].op.Start < a.end(); attempts = attempts[1:] {
			c.begin(attempts[0])
		}
		if found := c.finish(a); found != nil {
			return found
		}
		if i%256 == 0 && ctx.Err() != nil {
			return undecided(ctx)
		}
	}
	var found *Finding
	var first key
	for k, h := range c.keys {
		if wrong := cmp.Or(h.checkOrder(), h.checkFinal(ctx)); wrong != nil && (found == nil || compareKeys(k, first) < 0) {
			found, first = wrong, k
		}
	}
	if found == nil {
		found = g.readingWrites(ctx, requests)
	}
	return found
}

func (a *attempt) end() history.Time { return max(a.op.End, a.op.Start+1) }

// attempts lists, by start, the attempts that ran or may have.
func (c *causalCheck) attempts(requests []*request) (attempts []*attempt) {
	for _, r := range requests {
		var write *causalWrite
		if r.verb != unmodelled && r.verb != flush && r.verb != getAll {
			if c.keys[r.key] == nil {
				c.keys[r.key] = newCausalKey(r.key, c.initial[r.key], c.sample.lasts)
			}
			if write = c.classify(r); write != nil {
				c.keys[r.key].expect(write)
			}
		}
		first := slices.IndexFunc(r.attempts, mayHaveRun)
		for _, op := range r.attempts {
			a := &attempt{request: r, op: op, write: write}
			// A repeat with no client is a library's, which carries the write's first token.
			if write != nil && mayHaveRun(op) && op.Client != 0 && op.Client != r.attempts[first].Client && !c.tooLate(r, op) {
				a.cosends, write.shared = true, true
			}
			attempts = append(attempts, a)
		}
	}
	slices.SortStableFunc(attempts, func(a, b *attempt) int { return cmp.Compare(a.op.Start, b.op.Start) })

	sessions, latest := map[uint64]*session{}, map[uint64]*attempt{}
	for i, a := range attempts {
		client := a.op.Client
		if sessions[client] == nil || client == 0 {
			sessions[client] = &session{past: past{own: mark{chain: int32(i + 1)}}}
		}
		a.session, a.alone = sessions[client], true
		if client == 0 || a.op.Code == history.NoAnswer {
			continue
		}
		if open := latest[client]; open != nil && open.end() > a.op.Start {
			open.alone, a.alone = false, false
		}
		if latest[client] == nil || latest[client].end() < a.end() {
			latest[client] = a
		}
	}
	return attempts
}

// tooLate reports whether an attempt can only have been a repeat, since another had been answered by then. A site may know nothing of that.
func (c *causalCheck) tooLate(r *request, op *history.Op) bool {
	return !r.portable && r.fate == done && r.answer.End+2*c.clockError < op.Start
}

// classify says how far a request can be relied on as a write, or gives nil if it wrote nothing.
func (c *causalCheck) classify(r *request) *causalWrite {
	if !r.writes() || r.fate == rejected {
		return nil
	}
	if r.verb == cas && r.fate == done {
		if o, err := r.outcome(r.answer.Result); err == nil && o.refused {
			return nil
		}
	}
	w, savedAt := &causalWrite{request: r, doubtAt: c.doubtFrom(r)}, r.savedAt()
	if savedAt < w.doubtAt {
		w.doubtAt = never
	}
	w.required = savedAt != never || r.fate == done && w.doubtAt == never
	return w
}

// begin places a write after all that its client knew when it first sent it.
func (c *causalCheck) begin(a *attempt) {
	w := a.write
	if w == nil || w.past.own.position > 0 || !mayHaveRun(a.op) {
		return
	}
	if a.alone && a.op.Code == "" && !w.shared {
		w.past = a.session.past
		w.past.own.position++
	} else {
		c.forks++
		w.past = a.session.past.fork(-c.forks)
		w.narrow()
	}
	c.keys[w.key].place(w)
}

// finish checks an answer against what its client knew, and adds what the answer taught it.
func (c *causalCheck) finish(a *attempt) (found *Finding) {
	if a.op.Code == call.SessionLost {
		a.session.forgetFragile()
		return c.explainLoss(a)
	}
	if a.op.Code == call.StaleID {
		return c.explainStale(a)
	}
	if a.op.Code != "" || a.verb == unmodelled {
		return nil
	}
	s := a.session
	if a.verb == flush || a.writes() && !a.op.Local {
		s.require()
	}
	if found = c.checkNotStale(a); found != nil || a.verb == flush {
		return found
	}
	knew, met := s.past, []*causalWrite{a.write}
	if a.write != nil {
		if a.write.past.own.chain == knew.own.chain {
			knew.own.position = max(knew.own.position, a.write.past.own.position)
		} else {
			knew = knew.with(a.write.past)
		}
	}
	// One answer shows one state, so each key in it must also be as new as the other keys' sources demand.
	var views []view
	var news []*causalWrite
	meet := func(source *causalWrite) {
		if met = append(met, source); !knew.holds(source.past.own) {
			news = append(news, source)
		}
	}
	see := func(_ key, h *causalKey, seen cell) {
		switch {
		case a.op.Final:
			h.finals = append(h.finals, c.view(a, h, seen))
		case h.newest != nil && h.newest.new == seen:
			meet(h.newest)
		default:
			views = append(views, c.view(a, h, seen))
		}
	}
	var surveyed outcome
	switch {
	case a.verb == getAll:
		if surveyed, found = eachSeen(c.group, a.request, c.keys, see); found != nil {
			return found
		}
	// A repeat may give the first attempt's result, which is older than its token.
	case a.verb == get || a.key.counter && a.op == a.attempts[0]:
		o, err := a.outcome(a.op.Result)
		if err != nil {
			return malformed(a.op, err)
		}
		see(a.key, c.keys[a.key], o.seen)
	}
	slices.SortFunc(views, func(a, b view) int { return compareKeys(a.key, b.key) })
	for _, v := range views {
		if !v.key.counter {
			source, wrong := v.checkValue(append(v.known(knew, v.until, nil), v.fragile...))
			if wrong != nil {
				return wrong
			}
			if source != nil {
				meet(source)
			}
		}
	}
	learned := knew
	slices.SortFunc(news, latestFirst) // whose pasts hold most of the others
	for _, w := range news {
		learned = learned.with(w.past)
	}
	for _, v := range views {
		switch {
		case v.key.counter:
			found = v.checkCount(learned, s, a.alone)
		case a.verb == getAll:
			_, found = v.checkValue(v.known(learned, v.until, nil))
		}
		if found != nil {
			return found
		}
	}
	if found = c.checkUnlisted(a, surveyed, learned); found != nil {
		return found
	}
	if a.alone {
		s.past = learned
		s.add(met)
	}
	for _, w := range met {
		// A repeat's run may be older than all that its client has seen since.
		if a.alone && w != nil && !w.key.counter && (w != a.write || a.op == a.attempts[0] && !w.shared && !a.op.GivenUp) {
			s.meet(w, a.op)
		}
	}
	return nil
}

// view is one key as one answer showed it.
type view struct {
	*causalKey
	op      *history.Op
	seen    cell
	until   history.Time // writes that began later can't show in it
	slack   history.Time // between two clients' clocks
	fragile fragile      // to this key
}

func (c *causalCheck) view(a *attempt, h *causalKey, seen cell) view {
	v := view{causalKey: h, op: a.op, seen: seen, until: a.op.End + 2*c.clockError, slack: 2 * c.clockError}
	// A write's result may be that of an earlier run.
	if a.write == nil {
		v.fragile = a.session.to(h.key)
	}
	return v
}

func (v view) wrong(why string, others ...*history.Op) *Finding {
	rule := CausalOrder
	if v.op.Final {
		rule = Durable
	}
	return violation(rule, fmt.Sprintf("a call saw %s, %s", v.key.show(v.seen), why), append([]*history.Op{v.op}, others...)...)
}
