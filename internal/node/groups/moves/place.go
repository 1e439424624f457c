package moves

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	planEvery      = 100 * time.Millisecond
	reversalWithin = time.Minute
	// RecentKept is how many moves a status shows.
	RecentKept       = 32
	sampleEvery      = 50 * time.Millisecond
	troubleLasts     = time.Minute // after a verdict
	reviewedVoters   = 1 << 15     // the most lately used
	mostTraceBytes   = 8 << 20
	reviewsPerSecond = 80_000 // most lead to no move
	hurriedMark      = 1      // begins a handoff's note
)

// NoteCall counts a call toward where the group should be.
func (mv *Mover) NoteCall(g *Group, c *route.Call) {
	if len(mv.shortVoters(g)) > 0 && mv.Now() >= g.planAt { // whatever makes the group grow
		mv.putOff(g)
	}
	if c.Entry == 0 || c.Op == route.Deliver || c.Onlooker || mv.hedged(g, c.Entry) {
		return
	}
	now := mv.Now()
	leapt := mv.leapt(g, c.Entry)
	turnedUp := leapt && mv.believeLeap(g, c)
	if leapt && !byOwnPlayer(c) && g.tally.Attended(now) && mv.personal(g.Group) { // one gift from afar must not take it from its player
		g.lastEntry = c.Entry
		return
	}
	if byOwnPlayer(c) {
		g.tally.Attend()
	}
	if player := c.Caller.Player(); player != "" && !mv.personal(g.Group) {
		g.tally.NotePlayer(&g.company, player)
	}
	if mv.tally(g, c.Entry); c.Entry != mv.Self && c.Op == route.Invoke && now >= g.planAt {
		mv.Planner.NoteFar(&g.tally, g.Header.Level, mv.deadline(g), now)
	}
	if c.Path&call.ColdRoute != 0 && g.Header.Version > 1 { // its entry had to ask the way
		mv.announce(g.Group)
	}
	mv.followDiverted(g, c)
	mv.fetchOthers(g, c)
	troubled := now < mv.troubledUntil && mv.votersDown(g.Replica) > 0
	news := mv.Links.Pressed() && mv.Planner.Sheds(&g.tally, now) || troubled || c.Entry != mv.Self && (c.Entry != g.lastEntry || g.Header.Level == call.Causal)
	if g.lastEntry = c.Entry; now >= g.planAt && (news || mv.Planner.HasNews(&g.tally, g.Header.Level, now)) {
		if g.Header.Level != call.Causal || c.Op != route.Invoke || !g.Owns() {
			mv.placeFor(g, turnedUp)
			return
		}
		// The entry's site opens with this commit, and a handoff could get ahead of that.
		g.planAt = now + planEvery
		g.Read(core.Committed, func(bool) { mv.Place(g) })
	} else if now < g.planAt && c.Entry != mv.Self && g.tally.JustSettled(g.Header.Level) && mv.Health.RoundTrip(c.Entry) > leap {
		mv.putOff(g) // its next call may be long in coming
	}
}

// tally counts a call. One from elsewhere leaves a trace, once the node has had to drop groups from memory.
func (mv *Mover) tally(g *Group, entry member.ID) {
	mv.Planner.NoteReturn(&g.tally, entry, mv.Now())
	if entry == mv.Self || mv.Table.Evictions == 0 {
		g.tally.Note(entry, mv.Now())
		return
	}
	if mv.traces == nil {
		mv.traces = make(placement.Traces, mv.traceBytes/placement.TraceBytes)
	}
	hash := directory.Hash(g.Group)
	mv.traces.Recall(hash, &g.tally, entry)
	g.tally.Note(entry, mv.Now())
	mv.traces.Leave(hash, &g.tally)
}

// Approach hears that a caller has attached at a call's entry.
func (mv *Mover) Approach(g *Group, c *route.Call) {
	// The callers of a shared group come and go, and copies serve them; only its calls say where it belongs.
	if g.Header.Level == call.Strict {
		turnedUp := mv.leapt(g, c.Entry)
		if !turnedUp || !g.tally.TurnUp(c.Entry, mv.personal(g.Group), mv.Now()) {
			g.tally.Approach(c.Entry, mv.Now())
		}
		if g.lastEntry = c.Entry; mv.Now() >= g.planAt {
			mv.placeFor(g, turnedUp)
		}
	}
	if c.Number != 0 { // or it is only a summons
		g.tally.Attend()
	}
}

// DeadVoters lists the voters of a replica's config that will never vote again, and its backstop if that is gone.
func DeadVoters(g *core.Replica) (dead []member.ID) {
	for _, voter := range g.Header.Config.Voters {
		if g.Gone(voter) {
			dead = append(dead, voter.Node)
		}
	}
	if b := g.Header.Config.Backstop; b.Node != 0 && g.Gone(b) {
		dead = append(dead, b.Node)
	}
	return dead
}

func (mv *Mover) shortVoters(g *Group) (short []member.ID) {
	for _, node := range mv.Links.ShortPeers() {
		if slices.ContainsFunc(g.Header.Config.Voters, func(voter state.VoterID) bool { return voter.Node == node }) {
			short = append(short, node)
		}
	}
	return short
}

func (mv *Mover) deadline(g *Group) time.Duration {
	return mv.Catalog.Deadline(g.Group.Public().Function)
}

func (mv *Mover) situation(g *Group) placement.Group {
	h := &g.Header
	return placement.Group{
		Level: h.Level, System: g.Group.System(), Voters: state.Nodes(h.Config.Voters), Backstop: h.Config.Backstop.Node, Dead: DeadVoters(g.Replica), Short: mv.shortVoters(g),
		Bytes: h.SnapshotBytes(), Tally: &g.tally, Deadline: mv.deadline(g), Leisure: mv.Table.Changes() == 0, Noise: mv.Health.Noise(),
	}
}

// Place moves or repairs the group if the planner sees cause.
func (mv *Mover) Place(g *Group) { mv.placeFor(g, false) }

// Repair is Place for a group whose turn has come, if it could have waited for that.
func (mv *Mover) Repair(g *Group) {
	g.itsTurn = true
	mv.Place(g)
}

// placeFor is place, in a hurry if a caller has just turned up.
func (mv *Mover) placeFor(g *Group, turnedUp bool) {
	if !g.Owns() || g.Reconfiguring() || !g.Header.Config.Has(g.ID) || !g.QuorumInReach() {
		return
	}
	if mv.Crowded() || mv.Guard.Leaving() || mv.awaitsVerdict(g) {
		mv.putOff(g)
		return
	}
	g.planAt = mv.Now() + planEvery
	situation, mayWait := mv.situation(g), mv.MayWait(g.Group, &g.Header.Config, mv.Self)
	situation.Patient, g.itsTurn = mayWait && !g.itsTurn, false
	plan, ok := mv.Planner.Decide(situation, mv.Now())
	if !ok {
		plan, ok = mv.Planner.Escort(situation, mv.Now())
		turnedUp = turnedUp || ok
	}
	if !ok {
		if mv.Planner.Spent(mv.Now()) {
			mv.putOff(g)
		}
		return
	}
	// A move ahead of a traveller can share the calls' frames and syncs. But it then takes a second, in which calls have no short cut.
	// So can a repair, for as long as lazy ones keep up.
	urgent := plan.Reason == placement.ReasonRepair && (!mayWait || mv.Table.Changes() > parts.MaxChanges/4) || plan.Reason == placement.ReasonShed || g.tally.Hot() || turnedUp ||
		g.tally.Called() && mv.Health.RoundTrip(plan.Voters[0]) > leap
	wereDown := mv.countDown(plan.Voters)
	g.Reconfigure(plan.Voters, plan.Reason, urgent, func(ok bool) {
		switch {
		case ok && plan.Reason == placement.ReasonRepair:
			mv.Counters.Repairs++
		case ok:
		case plan.Reason == placement.ReasonLate && mv.countDown(plan.Voters) > wereDown: // the next plan will do without it
			g.tally.CallOff(mv.Now())
			mv.placeFor(g, urgent)
		default:
			g.planAt = mv.Now() + time.Second
		}
	})
}

// awaitsVerdict keeps a stall beside a real outage from having voters replaced.
func (mv *Mover) awaitsVerdict(g *Group) bool {
	voters := g.Header.Config.Voters
	return slices.ContainsFunc(voters, func(voter state.VoterID) bool { return mv.Health.Doubtful(voter.Node) }) && mv.votersDown(g.Replica) > 1
}

func (mv *Mover) countDown(nodes []member.ID) (down int) {
	for _, node := range nodes {
		if !mv.Health.Up(node) {
			down++
		}
	}
	return down
}

// putOff queues a group whose place can't be seen to now. A tramful of players, or a cell that is back, asks for
// many moves at once, and nothing else would bring those groups up again before a call that is then late.
func (mv *Mover) putOff(g *Group) {
	if g.tally.Called() {
		mv.called.Add(g.Group, turn.Tick)
	} else {
		mv.idle.Add(g.Group, turn.Tick)
	}
}

func (mv *Mover) openLines() {
	open := func(ready func() bool) *errands.Line {
		return mv.Errands.Open(&errands.Line{PerSecond: reviewsPerSecond, AtOnce: mv.Lanes, Ready: ready, Do: mv.review})
	}
	hasRoom := func() bool { return !mv.Crowded() && !mv.Guard.Leaving() && !mv.Planner.Spent(mv.Now()) }
	mv.called = open(hasRoom)
	mv.idle = open(func() bool { return !mv.called.Behind() && hasRoom() })
}

func (mv *Mover) review(name state.Group, _ int, end func(over bool)) {
	end(true)
	if r := mv.Table.Resident(name); r != nil {
		mv.Place(mv.owner.Moving(r, true))
	}
}

// reviewAfterVerdicts queues the busy groups with two voters down, so that their next calls needn't be late to show it.
// It waits until a verdict has outlasted a stall, since no voter would be replaced sooner.
func (mv *Mover) reviewAfterVerdicts() {
	if mv.reviewed != mv.Health.Verdicts() {
		mv.reviewed, mv.troubledUntil = mv.Health.Verdicts(), mv.Now()+troubleLasts
	}
	before := mv.partnersOut
	mv.partnersOut = slices.DeleteFunc(mv.Health.Out(), func(node member.ID) bool { return !mv.Guard.SharesWith(node) })
	if len(mv.partnersOut) < 2 || !slices.ContainsFunc(mv.partnersOut, func(node member.ID) bool { return !slices.Contains(before, node) }) {
		return
	}
	mv.Table.Review(mv.Part(reviewedVoters), func(r *core.Replica) {
		if r.Owns() && mv.votersDown(r) >= 2 {
			if g := mv.owner.Moving(r, false); g != nil && g.tally.Busy(mv.Now()) {
				mv.putOff(g)
			}
		}
	})
}

func (mv *Mover) votersDown(r *core.Replica) (down int) {
	for _, voter := range r.Header.Config.Voters {
		if !mv.Health.Up(voter.Node) {
			down++
		}
	}
	return down
}

// Tick does the timed work.
func (mv *Mover) Tick() {
	mv.announceOld()
	mv.reviewAfterVerdicts()
}
