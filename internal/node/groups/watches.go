package groups

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	// showingPace is the least time between two showings of a group, so that its watchers cost it a bounded rate of runs.
	showingPace  = 50 * time.Millisecond
	checkingPace = 500 * time.Millisecond
	// rerunPace is how often a watched read that asks for the time or the config runs, with no write.
	rerunPace = time.Second
	// memosLast is for how long after the last watcher, who may be between two reads.
	memosLast = time.Second
	// showingBytes is about the most that a showing sends one entry: half of what the smallest link takes without loss.
	showingBytes = 512 << 10
)

// watches are a group's held reads. Those that a change has made due are all served together, in a showing.
type watches struct {
	booking  turn.Booking[*group] // which pins the group
	watching []*route.Call
	stirred  bool // some may be due
	showAt   time.Duration
	showing  *showing      // nil outside one
	checked  time.Duration // the last period in which its voters were probed

	shownBy   uint64        // the function's version, as of the watchers' results
	followed  uint64        // the last for which followDeploy has raised the version here
	heldUntil time.Duration // until when watchers may be between two reads
	deployAt  time.Duration // see awaitDeploy
	following bool          // followDeploy is among the chores

	memos      *invoke.Memos
	memosUntil time.Duration
}

// watchers is what a node keeps for all groups' held reads.
type watchers struct {
	watched  turn.Calendar[*group]
	probedIn map[member.ID]time.Duration // a period
}

// A showing lets reads that ask the same share a run. Each has passed its own checks, arrived before the run, and gets its own confirmation.
// It is a chore, so the group may change while it lasts.
type showing struct {
	due        []*route.Call
	current    *route.Call // is being served
	state      shownState  // that the runs have seen
	runs       map[question]*sharedRun
	sent       map[member.ID]int // bytes of results
	unfinished bool              // an entry has had all that it may
}

type shownState struct {
	base    state.Position
	ballot  state.Ballot
	version uint64
}

// question is all that a run can see of a call, but for its caller, its randomness and the time.
type question struct {
	method, argument string
	functionVersion  uint64
}

type sharedRun struct {
	outcome  function.Outcome
	position state.Position // that it saw
	digest   call.Digest    // of its result, once needed
	slow     []*route.Call  // those that wait for it, while it runs beside the node. It is the first one's
}

// serveWatch runs a watching read if its turn has come, and otherwise keeps it.
func (s *Server) serveWatch(g *group, c *route.Call, job *invoke.Job) {
	switch {
	case g.unchangedFor(c) && !rerunIsDue(c, s.Now()):
		s.watch(g, c)
	case g.showing == nil || g.showing.current != c:
		s.watch(g, c)
		s.stirWatches(g)
	case g.showing.sent[c.Entry] >= showingBytes:
		s.watch(g, c)
		g.showing.unfinished = true
	default:
		s.share(g, c, job)
		return
	}
	s.Invoker.Release(job)
}

func (s *Server) memosOf(g *group) *invoke.Memos {
	if g.memosUntil = s.Now() + memosLast; g.memos == nil {
		g.memos = new(invoke.Memos)
		s.bookWatches(g, g.memosUntil)
	}
	return g.memos
}

func (g *group) unchangedFor(c *route.Call) bool {
	return g.Header.Version <= c.Watch.After || g.Header.Position == c.SameAt
}

func rerunIsDue(c *route.Call, now time.Duration) bool { return c.RerunAt != 0 && now >= c.RerunAt }

// nextRerun is the same for all reads, so that they share runs.
func (s *Server) nextRerun() time.Duration {
	return (s.Now() + rerunPace + rerunPace/4).Truncate(rerunPace)
}

// watch keeps a read until the group changes.
func (s *Server) watch(g *group, c *route.Call) {
	if !s.takeRoom(g, c) {
		s.Router.Answer(c, route.Refusal(call.Overloaded, "too many calls are waiting at %s", s.Links.Name(s.Self)))
		return
	}
	if !c.Held && c.Path&call.Retried != 0 { // its entry has stopped waiting for the earlier attempt
		for _, old := range g.take(func(old *route.Call) bool { return s.replaces(c, old) }) {
			s.giveRoom(old)
		}
	}
	s.hold(c, c.Watch.For+turn.Tick)
	if c.RerunAt == 0 && c.Watch.Shown != "" && !mutant.On("only a write changes a watched result") {
		c.RerunAt = s.nextRerun() // nothing says whether its last run asked for the time
	}
	if !g.watched() && (g.shownBy == 0 || s.Now() > g.heldUntil) {
		g.shownBy, g.deployAt = s.VersionOf(g.Group), 0
	}
	// A read that began before a deploy may come from an owner that hadn't followed it yet.
	if c.FunctionVersion < g.shownBy && g.shownBy != g.followed && !mutant.On("a new owner overlooks a deploy") {
		g.shownBy = c.FunctionVersion
	}
	g.watching, g.heldUntil = append(g.watching, c), s.Now()+c.Watch.For+time.Second
	s.bookWatches(g, min(dueOf(c), (g.checked+1)*checkingPace))
}

// dueOf is when a held read must be looked at again, if its group doesn't change.
func dueOf(c *route.Call) time.Duration { return turn.Sooner(c.Arrived+c.Watch.For, c.RerunAt) }

// bookWatches has reviewWatches called at a time, if not before.
func (s *Server) bookWatches(g *group, at time.Duration) {
	if !g.booking.Listed() {
		g.Pins++
	}
	s.watched.Book(&g.booking, g, at)
}

// replaces reports whether an attempt at a read takes the place of a held one.
// A relayed attempt may have been overtaken, and its entry then relies on the one that is answered directly.
func (s *Server) replaces(c, old *route.Call) bool {
	return old.Entry == c.Entry && old.Number == c.Number &&
		(!c.RelayedFrom(s.Self) || old.RelayedFrom(s.Self) || mutant.On("a relayed read displaces a direct one"))
}

func (w *watches) watched() bool { return len(w.watching) > 0 || w.showing != nil }

// take removes some held reads, which keep their room.
func (w *watches) take(chosen func(*route.Call) bool) (taken []*route.Call) {
	w.watching = slices.DeleteFunc(w.watching, func(c *route.Call) bool {
		if !chosen(c) {
			return false
		}
		taken = append(taken, c)
		return true
	})
	return taken
}

// endWatches stops holding some reads, and sees to each in a chore.
func (s *Server) endWatches(g *group, chosen func(*route.Call) bool, end func(*route.Call)) {
	if taken := g.take(chosen); len(taken) > 0 {
		s.addChore(g, turn.Each(taken, func(c *route.Call) {
			s.giveRoom(c)
			end(c)
		}))
	}
}

func everyWatch(*route.Call) bool { return true }

func (s *Server) resumeWatches(g *group) { s.endWatches(g, everyWatch, s.serveAgain) }

// stirWatches begins a showing now, or as soon as the pace allows.
func (s *Server) stirWatches(g *group) {
	if g.stirred = true; s.Now() >= g.showAt && g.showing == nil {
		g.showing = &showing{}
		s.addChore(g, func() bool { return s.showNext(g) })
	} else if g.showing == nil {
		s.bookWatches(g, g.showAt)
	}
}

func (s *Server) showNext(g *group) (more bool) {
	shown := g.showing
	if shown.sent == nil { // it begins, with all that have come since it was asked for
		shown.due, shown.sent, g.watching, g.stirred = g.watching, map[member.ID]int{}, nil, false
	}
	if len(shown.due) > 0 {
		shown.current = turn.Shift(&shown.due)
		s.giveRoom(shown.current)
		s.serveAgain(shown.current)
		shown.current = nil
	}
	switch {
	case len(shown.due) > 0:
		return true
	case shown.unfinished:
		g.stirred, g.showAt = true, s.Now()+turn.Tick/2
	case len(shown.runs) > 0:
		g.showAt = s.Now() + showingPace
	}
	if g.showing = nil; g.stirred {
		s.stirWatches(g)
	}
	return false
}

func (s *Server) reviewWatches(g *group) {
	now := s.Now()
	g.Pins--
	if g.stirred || slices.ContainsFunc(g.watching, func(c *route.Call) bool { return rerunIsDue(c, now) }) {
		s.stirWatches(g)
	}
	if now > g.memosUntil && !g.watched() {
		g.memos = nil
	}
	s.awaitDeploy(g, now)
	if period := now / checkingPace; period != g.checked && g.watched() && g.Owns() {
		if g.checked = period; s.probeVoters(g) {
			s.soon(g, s.checkOwnership)
		} else if !mutant.On("an owner holds reads unconfirmed") { // a voter that has deposed it may be back, and have forgotten to say so
			g.ReadLazily(ownerTrust, func(bool) {})
		}
	}
	if expired := func(c *route.Call) bool { return now-c.Arrived >= c.Watch.For }; slices.ContainsFunc(g.watching, expired) {
		s.endWatches(g, expired, s.serveAgain)
	}
	if g.watched() || g.memos != nil {
		due := turn.Sooner(now.Truncate(checkingPace)+checkingPace, g.deployAt)
		for _, c := range g.watching {
			due = min(due, dueOf(c))
		}
		s.bookWatches(g, due)
	}
}

// awaitDeploy has a node's watched groups follow a deploy within a second.
func (s *Server) awaitDeploy(g *group, now time.Duration) {
	switch {
	case !g.watched() || g.shownBy == s.VersionOf(g.Group):
		g.deployAt = 0
	case g.deployAt == 0:
		g.deployAt = now + time.Duration(1+s.Rand.Int64N(int64(time.Second-checkingPace)))
	case now < g.deployAt:
	case !g.following && g.mayFollowDeploy():
		g.following = true
		s.soon(g, s.followDeploy)
	default:
		g.deployAt = now + checkingPace
	}
}

func (g *group) mayFollowDeploy() bool {
	return g.obstacle(changeKeys) == nil && g.QuorumInReach() && !g.Congested()
}

// followDeploy raises the group's version, since the new code may give another result.
func (s *Server) followDeploy(g *group) {
	g.following = false
	if g.mayFollowDeploy() {
		g.shownBy, g.followed, g.deployAt = s.VersionOf(g.Group), s.VersionOf(g.Group), 0
		d := g.admitted(changeKeys)
		d.Header.Version++
		s.write(g, d, nil)
	}
}

// probeVoters reports whether any is down. All groups share a period's probes.
func (s *Server) probeVoters(g *group) (doubtful bool) {
	for _, voter := range g.Header.Config.AllVoters() {
		if s.probedIn[voter.Node] != g.checked {
			s.probedIn[voter.Node] = g.checked
			s.Health.Probe(voter.Node)
		}
		doubtful = doubtful || s.Down(voter.Node)
	}
	return doubtful
}

// checkOwnership keeps reads from waiting at an owner that has been deposed unawares. A voter that it can't reach may do that at any time.
func (s *Server) checkOwnership(g *group) {
	switch {
	case !g.Owns():
	case g.QuorumInReach():
		g.ReadLazily(core.Linearizable, func(bool) {}) // a refusal ends its role, and that sends the reads on
	case g.Header.Level != call.Causal: // whose reads need no majority
		refusal := s.noQuorum(g)
		s.endWatches(g, everyWatch, func(c *route.Call) { s.Router.Answer(c, new(*refusal)) })
	}
}

// share answers a read from the showing's run of its question, and makes that run if there is none that it may have.
func (s *Server) share(g *group, c *route.Call, job *invoke.Job) {
	if now := (shownState{g.Header.Base, g.Header.Position.Ballot, g.Header.Version}); now != g.showing.state {
		g.showing.state, g.showing.runs = now, map[question]*sharedRun{}
	}
	q := question{c.Method, string(c.Argument), job.Version}
	run, begun := g.showing.runs[q]
	if begun && run.slow != nil && !c.RunsAlone {
		run.slow = append(run.slow, c)
		return
	}
	if !begun || !run.shareable() {
		outcome, finished := s.try(g, job)
		if run = (&sharedRun{outcome: outcome, position: g.Header.Position}); !begun {
			g.showing.runs[q] = run
		}
		if !finished {
			s.shareSlowly(g, c, job, run)
			return
		}
	}
	if !s.holdIfSame(g, c, job, run) {
		if c.Entry != s.Self {
			g.showing.sent[c.Entry] += len(run.outcome.Result)
		}
		s.conclude(g, c, job, run.outcome)
	}
	s.Invoker.Release(job)
}

// holdIfSame keeps a read whose watchers have a run's result already, and reports whether it did. Each would only ask again.
// Its After stays as it is: the run may have seen writes that never commit, whose versions another owner gives out again.
func (s *Server) holdIfSame(g *group, c *route.Call, job *invoke.Job, run *sharedRun) bool {
	if !g.givesSame(c, job, run) {
		return false
	}
	if c.RerunAt = math.MaxInt64; run.outcome.MayDrift() && !mutant.On("a watch is run again only for a write") {
		c.RerunAt = s.nextRerun()
	}
	c.SameAt = run.position
	if s.watch(g, c); g.Header.Position != run.position && !mutant.On("a write during a watch's run goes unshown") {
		s.stirWatches(g)
	}
	return true
}

func (g *group) givesSame(c *route.Call, job *invoke.Job, run *sharedRun) bool {
	// The read may stand for many callers, whose access only its entry can judge by new code.
	shareable := run.shareable() || mutant.On("one watcher's result stands for all")
	forAll := shareable && job.Version == c.FunctionVersion
	switch unchanged := g.unchangedFor(c); {
	case c.Watch.Shown == "" || run.outcome.Err != nil || c.Watch.Several && !shareable:
		return false
	case unchanged && !run.outcome.MayDrift() && g.Header.Level != call.Causal: // where a site may have shown another run at that version
		return true
	case !unchanged && (!forAll || g.Header.Level == call.Causal): // whose site would answer in the owner's place
		return false
	}
	if run.digest == "" {
		run.digest = call.DigestOf(run.outcome.Result)
	}
	return run.digest == c.Watch.Shown
}

func (r *sharedRun) shareable() bool {
	return r.outcome.Shareable || mutant.On("owner shares a run that read its caller")
}

// shareSlowly makes a shared run beside the node.
func (s *Server) shareSlowly(g *group, c *route.Call, job *invoke.Job, run *sharedRun) {
	ballot, a := g.Header.Position.Ballot, s.answerNow(g)
	run.slow = append(run.slow, c)
	g.Pins++
	s.Invoker.Run(job, g.Draft(), g.Slot, func(outcome function.Outcome) {
		g.Pins--
		var again []*route.Call
		waiting := run.slow
		run.outcome, run.slow = outcome, nil
		for i, c := range waiting {
			switch {
			case !g.Owns() || g.Header.Position.Ballot != ballot:
				again = append(again, c)
			case i > 0 && !run.shareable():
				c.RunsAlone, again = true, append(again, c)
			case !s.holdIfSame(g, c, job, run):
				s.concludeRead(g, c, job, outcome, new(a))
			}
		}
		s.addChore(g, turn.Each(again, s.serveAgain))
	})
}
