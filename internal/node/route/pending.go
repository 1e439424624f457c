package route

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

const (
	// maxDoubts bounds the lookups for calls that are merely slow, or an overload would spread to the directory.
	maxDoubts   = 32
	leastRepeat = 200 * time.Millisecond
	// An entry hears this often from an owner that holds its watches, since only a later frame shows that an answer was lost.
	heldProbePace = 2 * time.Second
	// It repeats a watch this often while the owner's answers come through another node. Each repeat tries the next voter, and so soon the owner itself.
	relayedWatchPace = time.Second
	// settleWithin is how long a refusal waits for a write's other attempts. They may lie in an overloaded node's queue, or be lost.
	settleWithin = 2 * time.Second
)

// pendingCall is a call at its entry, from the first attempt to the final answer.
// Its Room is then used again, so only a lookup and its ledger may hold on to it: all else finds it by its number.
type pendingCall struct {
	router  *Router
	call    Call
	options Options
	done    func(*Answer) // nil once finished

	bucket   wire.Bucket
	inBucket turn.Link[*pendingCall]
	booking  turn.Booking[*pendingCall]

	answer   Answer
	answered func(*Answer) // done, once finished
	deliver  func()        // gives it the answer

	route      session.Route
	remembered session.Route // what the router knew at first
	missed     []member.ID   // nodes with no voter
	target     member.ID     // of the attempt that is awaited, if one is
	direct     member.ID     // must get the next attempt
	heldBy     member.ID     // the owner that has last said to wait

	began, probeAt, retryAt, lookAt time.Duration
	askedAllAt                      time.Duration // see askRegionals
	attempts, failures              int
	unanswered                      int // attempts that may yet run
	tainted, looking, created       bool
	bearing                         bool // a birth was asked for, and the directory has not answered
	hurried                         bool // the next attempt goes to the same voter, which has had time to find the owner down
	doubled                         bool // it was repeated with no fault, so both attempts will be answered
	count                           count
	lastError                       *call.Error

	refusal  *call.Error // of one attempt at a write, while others are unanswered
	refuseAt time.Duration
}

// attempt sends the call to the most promising node, or asks where the group is.
func (e *pendingCall) attempt() {
	r, now := e.router, e.router.Now()
	e.book(now)
	// A route whose nodes are all down is likelier to be old than the group is to be out.
	if e.target = e.choose(); e.target != 0 && !r.Health.Up(e.target) && !r.Health.Isolated() {
		if e.dropGuess(); r.lookups < maxDoubts {
			e.lookUp()
		}
		e.target = e.choose()
	}
	if e.target == 0 && !e.presumeNewborn() && !e.findWithoutDirectory() {
		e.retryAt = now + e.backoff()
		e.lookUp()
		return
	}
	e.direct = 0
	if e.attempts++; e.attempts > 1 {
		e.call.Path |= call.Retried
	}
	e.unanswered++
	c := &r.outgoing
	*c = e.call
	c.MayWrite = e.options.Writes
	c.Timeout, c.Watch.For = e.began+e.options.Timeout-now, max(0, c.Watch.For-(now-e.began))
	ownerDown := e.route.Owner != 0 && !r.Health.Up(e.route.Owner)
	// The owner may be unable to reach this node, or not know its address yet.
	if e.target != r.Self && (e.failures > 0 || ownerDown || r.Guard.Incarnation() == 0) {
		c.Via = e.target
	}
	// Links rarely lose a call unless a node fails, and then a verdict comes first; so repeats can be unhurried.
	// But a voter that has yet to learn of the owner's failure passes calls into the void.
	wait := r.Health.Timeout(e.target)
	if c.Lazy {
		wait += 6 * turn.LazyDelay // there and back, and a round among the voters
	}
	e.probeAt, e.retryAt = now+wait, now+max(4*wait, leastRepeat)<<min(max(e.failures, 0), 2)
	e.retryAt += SlowTransfer(len(c.Argument)).Truncate(turn.Tick)
	// However patient false alarms have made the node, a repeat must have time to be answered.
	e.retryAt = min(e.retryAt, now+max(c.Timeout/2, leastRepeat))
	if e.hurried = ownerDown && e.attempts <= 2; e.hurried {
		e.retryAt = min(e.retryAt, now+wait+turn.Tick)
	}
	if e.target == r.Self {
		own := *c
		own.Arrived, own.Run = now, Run{}
		r.noteEdge(r.Self, &own)
		r.Later(func() { r.Groups.Serve(&own) })
	} else if e.options.Yields && len(c.Argument) > yieldingBytes {
		r.Links.SendBulk(e.target, c)
	} else {
		if c.Op == Invoke && !e.options.Writes {
			c.ReadAck = r.Groups.ReadAck(c.Group)
		}
		r.Links.Post(e.target, c, turn.LazilyIf(c.Lazy))
	}
	c.Argument = nil
}

// choose picks the owner or the next in succession, and after each failure another voter.
func (e *pendingCall) choose() member.ID {
	r := e.router
	if e.direct != 0 {
		return e.direct
	}
	if owner := e.route.Owner; owner != 0 && e.attempts == 0 && e.fit(owner) && !r.Health.Diverting(owner) && r.Links.Name(owner) != "" {
		return owner
	}
	// An edge that has a voter takes the group itself, so a cell's groups spread over its neighbours as its callers do.
	// But one that has missed an election would lose, and may even take itself for the owner.
	var outdated member.ID
	if owner := e.route.Owner; owner != 0 && (!r.Health.Up(owner) || r.Health.Diverting(owner)) && e.failures == 0 && !r.Health.Regional() && !slices.Contains(e.missed, r.Self) {
		if own, voting := r.Groups.Where(e.call.Group); voting && own.Epoch < e.route.Epoch {
			outdated = r.Self
		} else if voting && slices.Contains(own.Voters, r.Self) {
			return r.Self
		}
	}
	for _, usable := range []func(member.ID) bool{e.fit, r.Health.Steady, r.Health.Up, func(member.ID) bool { return true }} {
		var nodes []member.ID
		for _, node := range append([]member.ID{e.route.Owner}, e.route.Voters...) {
			if r.Links.Name(node) != "" && usable(node) && node != outdated && !slices.Contains(e.missed, node) && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
		if len(nodes) > 0 {
			return nodes[e.failures%len(nodes)]
		}
	}
	return 0
}

// fit is false of a regional that is giving up its system groups. Another voter knows sooner who has them.
func (e *pendingCall) fit(node member.ID) bool {
	health := e.router.Health
	return health.Steady(node) && (!e.call.Group.System() || !health.Full(node))
}

func (e *pendingCall) backoff() time.Duration { return turn.Tick / 2 << min(e.failures, 5) }

// finalFlags are those of a Path that report a fact, which holds only if their answer is the call's last.
func finalFlags() call.Path { return mutant.Zero("a lost write's stops are reported", call.Stopped) }

func (e *pendingCall) onAnswer(a *Answer) {
	r := e.router
	e.tainted, e.call.Path = e.tainted || a.Tainted, e.call.Path|a.Path&^finalFlags()
	if a.Outcome != Final || a.Err != nil {
		e.book(r.Now())
	}
	if a.Outcome == Pending && a.Wait == 0 {
		if e.heldBy == a.Node { // or the next holder has spoken first
			e.heldBy, e.retryAt = 0, min(e.retryAt, r.Now()+max(4*r.Health.Timeout(a.Node), leastRepeat))
		}
		return
	}
	if a.Outcome == Pending {
		e.retryAt, e.heldBy = max(e.retryAt, r.Now()+a.Wait+r.Health.Timeout(a.Node)), a.Node
		e.route.Owner = a.Node // which a voter may have passed the call to
		// Neither a verdict on the holder nor a gap in its frames would show that an answer was lost at a third node.
		if a.Relayed && e.call.Watch.For > 0 && !mutant.On("an entry trusts a held read's way back") {
			e.retryAt = min(e.retryAt, r.Now()+relayedWatchPace)
		}
		return
	}
	if e.unanswered--; e.refusal != nil && a.Outcome != Final {
		e.refuseIfSettled()
		return
	}
	switch a.Outcome {
	case Final:
		if !a.Token.Route.Equal(&e.remembered) {
			r.Learn(e.call.Group, a.Token.Route)
		}
		// An ID of a moment ago is too old only if this node's clock is wrong. It has never run, so another may take its place.
		if a.Err != nil && a.Err.Code == call.RequestExpired && e.call.ID.Minted() {
			if e.target, e.retryAt = 0, r.Now()+e.backoff(); !e.tainted && e.unanswered == 0 {
				e.call.ID = e.call.ID.Timeless()
			}
			return
		}
		// The other attempt may yet succeed, so this refusal couldn't say that nothing was applied.
		if a.Err != nil && e.doubled && e.unanswered > 0 {
			e.doubled, e.lastError = false, a.Err
			return
		}
		if a.Err != nil && a.Err.Code == call.Overloaded && e.options.Writes && e.unanswered > 0 && !e.tainted {
			e.refusal, e.refuseAt = a.Err, cmp.Or(e.refuseAt, r.Now()+settleWithin)
			return
		}
		e.finish(a)
	case Again:
		e.call.Gone = a.Node
		e.lastError, e.target, e.retryAt = a.Err, 0, r.Now()+e.backoff()
	case Writes:
		if e.options.ReadOnly {
			e.finish(Unwatchable(e.call.Method))
			return
		}
		e.options.Writes = true
		e.attempt()
	case Direct:
		e.direct, e.route.Owner = a.Node, a.Node
		e.attempt()
	case Miss:
		e.call.Path |= call.Rerouted
		// A shard that was only guessed to be there may be born there a moment later, and its other voters would then depose that owner.
		if guessed := e.call.Group.System() && e.route.Epoch == 0; !guessed || slices.Contains(e.missed, a.Node) {
			e.call.Gone = a.Node
		}
		later, namesOwner := a.Token.Route.Epoch > e.route.Epoch, e.route.Owner == 0 && a.Token.Route.Owner != 0
		hinted := a.Token.Route.Known() && (later || namesOwner)
		if hinted {
			e.route, e.failures = a.Token.Route, 0
		} else if !e.guessAgain(a.Node) {
			e.lookUp()
		}
		if slices.Contains(e.missed, a.Node) && !hinted { // a voter keeps passing the call there
			e.target, e.retryAt = 0, r.Now()+e.backoff()
			return
		}
		e.missed = append(e.missed, a.Node)
		e.attempt()
	}
}

func (e *pendingCall) awaits(peer member.ID) bool { return e.target == peer || e.heldBy == peer }

// hurry has the call repeated to the same voter within a time.
func (e *pendingCall) hurry(within time.Duration) {
	e.retryAt, e.hurried = min(e.retryAt, e.router.Now()+within), true
	e.book(e.retryAt)
}

func (e *pendingCall) tick() {
	now := e.router.Now()
	e.doWhatIsDue(now)
	due := min(e.began+e.options.Timeout, e.retryAt)
	if e.target != 0 {
		due = min(due, e.probeAt)
	}
	if e.heldBy != 0 && e.heldBy == e.route.Owner {
		due = min(due, e.heedHolder(now))
	}
	if e.refusal != nil || e.options.Eviction != nil || e.options.Recalls != nil {
		due = now
	}
	e.book(due)
}

// heedHolder has this node told if the owner fails, since a held call seldom probes. All that it holds share one probe.
func (e *pendingCall) heedHolder(now time.Duration) (again time.Duration) {
	r := e.router
	r.Health.Follow(e.heldBy)
	again = now.Truncate(heldProbePace) + heldProbePace
	if e.call.Watch.For > 0 && r.hearsAt[e.heldBy] < again {
		r.hearsAt[e.heldBy] = again
		r.Health.Probe(e.heldBy)
	}
	return again
}

func (e *pendingCall) doWhatIsDue(now time.Duration) {
	r := e.router
	switch {
	case e.refusal != nil:
		e.refuseIfSettled()
	case now >= e.began+e.options.Timeout:
		e.giveUp(e.timedOut())
	case e.options.Eviction.Due():
		e.giveUp(call.Evicted(r.Links.Name(r.Self)))
	case e.options.Recalls != nil && e.options.Recalls():
		e.finish(&Answer{Outcome: Recalled, Err: e.timedOut()})
	case now >= e.retryAt && e.mayRepeat(now):
		if !e.hurried {
			e.failures++
		}
		if e.failures >= 2 && r.lookups < maxDoubts {
			e.lookUp()
		}
		e.attempt()
	case e.target != 0 && now >= e.probeAt:
		e.probeAt = max(e.retryAt, now+leastRepeat)
		if r.Health.Probe(e.target); e.route.Owner != 0 {
			r.Health.Probe(e.route.Owner)
		}
	}
}

// giveUp ends a call whose attempts may still run.
func (e *pendingCall) giveUp(err *call.Error) {
	e.tainted = e.tainted || e.options.Writes && e.mayHaveBorne()
	e.finish(&Answer{Err: err, MayHaveCreated: e.bearing && !e.router.Health.Isolated()})
}

// refuseIfSettled ends a refused write once it can say that nothing was applied, or can wait no longer.
func (e *pendingCall) refuseIfSettled() {
	if e.unanswered == 0 || e.tainted || e.router.Now() >= min(e.refuseAt, e.began+e.options.Timeout) {
		e.finish(&Answer{Err: e.refusal})
	}
}

func (e *pendingCall) timedOut() *call.Error {
	switch {
	case e.router.Health.Isolated():
		return call.Errorf(call.NoQuorum, "%s is cut off from the other nodes", e.router.Links.Name(e.router.Self))
	case e.lastError != nil:
		return e.lastError
	case e.route.Known() && 2*len(slices.DeleteFunc(slices.Clone(e.route.Voters), e.router.Health.Up)) >= len(e.route.Voters):
		return call.Errorf(call.NoQuorum, "most replicas of %q are out of reach", e.call.Group)
	}
	return call.Errorf(call.Timeout, "no answer from %q within %v", e.call.Group, e.options.Timeout)
}

func (e *pendingCall) finish(a *Answer) {
	e.answer, e.answered, e.done = *a, e.done, nil
	a = &e.answer
	e.router.strike(e)
	a.Path, a.Created, a.Unanswered = e.call.Path|a.Path&finalFlags(), e.created, e.unanswered > 0
	if r := e.router; e.options.Due != 0 {
		r.CalledAt = r.Now()
		r.Health.NoteCall(r.CalledAt > e.options.Due)
	}
	if e.call.Timed {
		a.Timing.Forwarding = max(e.router.Now()-e.began-a.Timing.Total(), 0)
	}
	if a.Err != nil {
		a.Err = new(*a.Err) // others may hold the same error
		a.Err.MaybeApplied = a.Err.MaybeApplied || e.tainted || e.options.Writes && mutant.Zero("unanswered attempt says not applied", e.unanswered) > 0
	}
	if r, group := e.router, e.call.Group; a.Deleted && r.OnDeleted != nil {
		r.Later(func() { r.OnDeleted(group) })
	}
	e.router.Later(e.deliver)
}

// lookUp asks the directory for the group, creating it if need be, and meanwhile asks the neighbours, who are nearer.
func (e *pendingCall) lookUp() {
	const spacing = 100 * time.Millisecond
	r, group, now := e.router, e.call.Group, e.router.Now()
	if e.looking || e.lookAt != 0 && now < e.lookAt {
		return
	}
	e.call.Path |= call.ColdRoute
	if group == directory.Root {
		if e.lookAt != 0 {
			e.missed = nil
		}
		e.route, e.lookAt = session.Route{Voters: r.Places.Guess(group)}, now+spacing
		return
	}
	if e.lookAt == 0 {
		e.askAround(r.Health.Neighbours())
	}
	method, request, unsure := e.question()
	wasBearing, timeLeft := e.bearing, max(e.began+e.options.Timeout-now, 1)
	e.looking, e.lookAt, e.bearing = true, now+spacing, e.bearing || method == directory.Birth
	onEntry := func(entry *directory.Entry, err *call.Error) {
		e.bearing = e.bearing && err != nil && (wasBearing || err.Code != call.Overloaded || err.MaybeApplied)
		if entry != nil && entry.Born == request.Entry.Born && !state.BornMinted(entry.Born) {
			e.created = true
			r.Births++
			r.birthsInARow++
		} else if !group.System() {
			r.birthsInARow = 0
		}
		if e.looking, e.lookAt = false, r.Now()+spacing+e.backoff(); e.done != nil {
			e.onEntry(entry, err, unsure)
		}
	}
	if e.options.Bulk {
		r.ConsultLazily(method, &request, timeLeft, onEntry)
		return
	}
	r.lookups++
	r.consult(method, &request, Options{Timeout: timeLeft, Recalls: func() bool { return e.done == nil }}, func(entry *directory.Entry, err *call.Error) {
		r.lookups--
		onEntry(entry, err)
	})
}

func (e *pendingCall) onEntry(entry *directory.Entry, err, unsure *call.Error) {
	switch {
	case err != nil && err.Code == call.Overloaded:
		if e.lookAt += err.RetryAfter; e.target == 0 && e.options.Due != 0 { // a player is told when to come back
			refusal := *err
			refusal.MaybeApplied = false // only the call itself counts
			e.giveUp(&refusal)
		}
	case err != nil:
		if e.lastError == nil {
			e.lastError = call.Errorf(call.NoQuorum, "the directory is out of reach: %s", err.Detail)
		}
	case entry == nil && unsure != nil:
		if e.lastError = unsure; e.call.Op != Approach {
			e.router.Places.Missing(e.call.Group)
		}
	case entry == nil && e.options.Create != 0:
		e.lastError = call.Errorf(call.NoQuorum, "a new group needs three regionals in reach")
	case entry == nil:
		e.finish(&Answer{Err: call.Errorf(call.NotFound, "there is no group %q", e.call.Group), Absent: true})
	case entry.Deleted():
		e.finish(Ended(e.call.Group))
	default:
		voters := entry.Nodes()
		if e.call.Birth, e.call.Presumed = nil, false; entry.Newborn() {
			e.call.Birth = entry
		}
		if !slices.Equal(e.route.Voters, voters) || e.target == 0 {
			e.route = session.Route{Voters: voters}
		}
		if e.attempts == 0 { // waiting for the directory was no voter's failure
			e.failures = 0
		}
		// A newborn's voters said that they had none because they hadn't heard of it.
		if e.missed = nil; entry.Newborn() && e.attempts <= len(voters) {
			e.call.Gone = 0
		}
		// An attempt at a node that is down was a last resort, and isn't worth waiting for.
		if e.target == 0 || !e.router.Health.Up(e.target) {
			e.attempt()
		}
	}
}
