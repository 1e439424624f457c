package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

const (
	planEvery       = 100 * time.Millisecond
	maxChanges      = 256 // of seats, under way on one node
	reversalWithin  = time.Minute
	recentMovesKept = 32
	sampleEvery     = 50 * time.Millisecond
	troubleLasts    = time.Minute // after a verdict
	maxPutOff       = 1 << 16     // groups in each queue
	reviewedSeats   = 1 << 15     // the most lately used
	mostTraceBytes  = 8 << 20
	reviewsPerTick  = 256
	forcedReason    = "asked for"
	hurriedMark     = 1 // begins a handoff's note
)

// noteCall counts a call toward where the group should be.
func (s *Server) noteCall(g *group, c *route.Call) {
	if c.Entry == 0 || c.Op == route.Deliver || c.Onlooker || s.hedged(g, c.Entry) {
		return
	}
	now := s.Now()
	leapt := s.leapt(g, c.Entry)
	turnedUp := leapt && s.believeLeap(g, c)
	if leapt && !byOwnPlayer(c) && g.tally.Attended(now) && s.personal(g.Group) { // one gift from afar must not take it from its player
		g.lastEntry = c.Entry
		return
	}
	if byOwnPlayer(c) {
		g.tally.Attend()
	}
	if s.tally(g, c.Entry); c.Entry != s.Self && c.Op == route.Invoke && now >= g.planAt {
		s.planner.NoteFar(&g.tally, g.Header.Level, s.deadline(g), now)
	}
	if c.Path&call.ColdRoute != 0 && g.Header.Version > 1 { // its entry had to ask the way
		s.announce(g.Group)
	}
	s.followDiverted(g, c)
	s.fetchOthers(g, c)
	news := s.Links.Pressed && s.planner.Sheds(&g.tally, now) || now < s.troubledUntil || c.Entry != s.Self && (c.Entry != g.lastEntry || g.Header.Level == call.Causal)
	if g.lastEntry = c.Entry; now >= g.planAt && (news || s.planner.HasNews(&g.tally, g.Header.Level, now)) {
		if g.Header.Level != call.Causal || c.Op != route.Invoke || !g.Owns() {
			s.placeFor(g, turnedUp)
			return
		}
		// The entry's site opens with this commit, and a handoff could get ahead of that.
		g.planAt = now + planEvery
		g.Read(core.Committed, func(bool) { s.place(g) })
	} else if now < g.planAt && c.Entry != s.Self && g.tally.JustSettled(g.Header.Level) && s.Health.RoundTrip(c.Entry) > leap {
		s.putOff(g) // its next call may be long in coming
	}
}

// tally counts a call. One from elsewhere leaves a trace, once the node has had to drop groups from memory.
func (s *Server) tally(g *group, entry member.ID) {
	if entry == s.Self || s.table.Evictions == 0 {
		g.tally.Note(entry, s.Now())
		return
	}
	if s.traces == nil {
		s.traces = make(placement.Traces, min(s.maxWaitingBytes/2, mostTraceBytes)/placement.TraceBytes)
	}
	hash := directory.Hash(g.Group)
	s.traces.Recall(hash, &g.tally, entry)
	g.tally.Note(entry, s.Now())
	s.traces.Leave(hash, &g.tally)
}

func (s *Server) approach(g *group, c *route.Call) {
	// The callers of a shared group come and go, and copies serve them; only its calls say where it belongs.
	if g.Header.Level == call.Strict {
		turnedUp := s.leapt(g, c.Entry)
		if !turnedUp || !g.tally.TurnUp(c.Entry, s.personal(g.Group), s.Now()) {
			g.tally.Approach(c.Entry, s.Now())
		}
		if g.lastEntry = c.Entry; s.Now() >= g.planAt {
			s.placeFor(g, turnedUp)
		}
	}
	if c.Number != 0 { // nobody waits for the answer to a summons
		g.tally.Attend()
		s.router.Answer(c, s.answer(g))
	}
}

func (s *Server) deadSeats(g *group) (dead []member.ID) {
	for _, seat := range g.Header.Config.Seats {
		if g.Gone(seat) {
			dead = append(dead, seat.Node)
		}
	}
	return dead
}

func (s *Server) deadline(g *group) time.Duration {
	return s.catalog.Deadline(g.Group.Public().Function)
}

func (s *Server) situation(g *group) placement.Group {
	h := &g.Header
	return placement.Group{
		Level: h.Level, System: g.Group.System(), Seats: state.Nodes(h.Config.Seats), Dead: s.deadSeats(g),
		Bytes: h.SnapshotBytes(), Tally: &g.tally, Deadline: s.deadline(g),
	}
}

// place moves or repairs the group if the planner sees cause.
func (s *Server) place(g *group) { s.placeFor(g, false) }

// placeFor is place, in a hurry if a caller has just turned up.
func (s *Server) placeFor(g *group, turnedUp bool) {
	if !g.Owns() || g.Reseating() || g.Header.Deleted || !g.Header.Config.Has(g.ID) || !g.QuorumInReach() {
		return
	}
	if s.crowded() || s.Guard.Leaving {
		s.putOff(g)
		return
	}
	g.planAt = s.Now() + planEvery
	situation := s.situation(g)
	plan, ok := s.planner.Decide(situation, s.Now())
	if !ok {
		plan, ok = s.planner.Escort(situation, s.Now())
		turnedUp = turnedUp || ok
	}
	if !ok {
		if s.planner.Spent(s.Now()) {
			s.putOff(g)
		}
		return
	}
	// A move ahead of a traveller can share the calls' frames and syncs. But it then takes a second, in which calls have no short cut.
	urgent := plan.Reason == placement.ReasonRepair || plan.Reason == placement.ReasonShed || g.tally.Hot() || turnedUp ||
		g.tally.Called() && s.Health.RoundTrip(plan.Seats[0]) > leap
	wereDown := s.countDown(plan.Seats)
	g.Reseat(plan.Seats, plan.Reason, urgent, func(ok bool) {
		switch {
		case ok && plan.Reason == placement.ReasonRepair:
			s.Counters.Repairs++
		case ok:
		case plan.Reason == placement.ReasonLate && s.countDown(plan.Seats) > wereDown: // the next plan will do without it
			g.tally.CallOff(s.Now())
			s.placeFor(g, urgent)
		default:
			g.planAt = s.Now() + time.Second
		}
	})
}

func (s *Server) countDown(nodes []member.ID) (down int) {
	for _, node := range nodes {
		if !s.Health.Up(node) {
			down++
		}
	}
	return down
}

func (s *Server) crowded() bool { return s.table.Changes() >= s.throttled(maxChanges) }

// putOff queues a group whose place can't be seen to now. A tramful of players, or a cell that is back, asks for
// many moves at once, and nothing else would bring those groups up again before a call that is then late.
func (s *Server) putOff(g *group) {
	queue := 1
	if g.tally.Called() {
		queue = 0
	}
	if !g.putOff[queue] && len(s.unplaced[queue]) < maxPutOff {
		g.putOff[queue] = true
		s.unplaced[queue] = append(s.unplaced[queue], g.Group)
	}
}

// reviewAfterVerdicts queues the busy groups with two seats down, so that their next calls needn't be late to show it.
func (s *Server) reviewAfterVerdicts() {
	if s.reviewed == s.Health.Verdicts {
		return
	}
	s.reviewed, s.troubledUntil = s.Health.Verdicts, s.Now()+troubleLasts
	if len(s.Health.Down()) < 2 {
		return
	}
	s.table.Recent(reviewedSeats, func(r *core.Replica) {
		if g, _ := r.Listener.(*group); g != nil && r.Owns() && g.tally.Busy(s.Now()) {
			if down := slices.DeleteFunc(state.Nodes(r.Header.Config.Seats), s.Health.Up); len(down) >= 2 {
				s.putOff(g)
			}
		}
	})
}

// tickPlacement works through the groups that were put off, first those that are being called.
func (s *Server) tickPlacement() {
	s.announceOld()
	s.reviewAfterVerdicts()
	left := reviewsPerTick
	for queue := range s.unplaced {
		for ; left > 0 && len(s.unplaced[queue]) > 0 && !s.crowded() && !s.planner.Spent(s.Now()); left-- {
			r := s.table.Resident(s.unplaced[queue][0])
			if s.unplaced[queue] = s.unplaced[queue][1:]; r != nil {
				g := s.group(r)
				g.putOff[queue] = false
				s.place(g)
			}
		}
	}
}

// move serves an operator's request. The call follows the group, and the target answers it.
func (s *Server) move(g *group, c *route.Call, destination *route.Destination) {
	to := destination.Node
	switch {
	case g.Reseating() || !g.Header.Config.Has(g.ID):
		g.Read(core.Committed, func(bool) {}) // somebody waits now, so the change must not go on at leisure
		s.wait(g, c, forSeats)
	case to == s.Self:
		g.tally.Pin(s.Now())
		s.replyAfterRead(g, c, core.Linearizable, s.answer(g))
	case c.Tainted && g.cameFrom != 0 && s.Now()-g.cameAt < 4*s.Health.Patience(g.cameFrom):
		// Another move has overtaken this one. It is answered first, or the two would chase each other.
		s.wait(g, c, forOtherMove)
	case !g.QuorumInReach():
		s.router.Answer(c, s.noQuorum(g))
	case !s.Health.Up(to) || s.catalog.Member(to) == nil:
		s.router.Answer(c, route.NotNow(call.NoQuorum, "%s is out of reach of the owner, %s", s.Links.Name(to), s.Links.Name(s.Self)))
	case s.askDirectly(c):
	default:
		seats := s.planner.Seat(to, s.situation(g))
		if seats == nil {
			s.router.Answer(c, route.NotNow(call.Conflict, "%s can't take a seat of %q now", s.Links.Name(to), g.Group))
			return
		}
		g.tally.Pin(s.Now())
		s.hold(c, min(c.Patience, call.DefaultTimeout))
		g.Reseat(seats, forcedReason, true, func(ok bool) {
			if c.Tainted = true; ok {
				c.Patience, c.Arrived = c.Patience-(s.Now()-c.Arrived), s.Now()
				s.serveAgain(c)
			} else {
				s.router.Answer(c, route.NotNow(call.NoQuorum, "%s did not take the group over", s.Links.Name(to)))
			}
		})
	}
}

// Welcome implements core.Listener.
func (s *Server) Welcome(name state.Group) (willing, ready bool) {
	// A removed node has no place on the planner's map, so it could never give a group away again.
	if self := s.catalog.Member(s.Self); self != nil && self.Standing == member.Removed {
		return false, false
	}
	if ready = name.System(); !ready {
		if d := s.catalog.Current(name.Public().Function); d != nil {
			ready, _ = s.catalog.Loaded(d.Code.Module)
		}
	}
	return !s.Links.Pressed || name.System(), ready && !s.Guard.Leaving
}

// Parting implements core.Listener.
func (s *Server) Parting(r *core.Replica, to member.ID) []byte {
	g := s.group(r)
	if to == g.cameFrom && s.Now()-g.cameAt < reversalWithin {
		s.Counters.Reversals++
	}
	// The caller for whom the group is moving would otherwise come here once more.
	next := routeOf(r)
	next.Epoch, next.Owner = next.Epoch+1, to
	if g.lastEntry != 0 && g.lastEntry != to && g.lastEntry != s.Self {
		s.router.Tell(g.lastEntry, g.Group, next)
	}
	s.tellSites(g, next)
	note := []byte{0}
	if r.Hurried() {
		note[0] = hurriedMark
	}
	return g.tally.Append(note, s.Now())
}

// Arrived implements core.Listener.
func (s *Server) Arrived(r *core.Replica, move state.Move, note []byte) {
	g, hurried := s.group(r), len(note) > 0 && note[0] == hurriedMark
	g.tally, g.cameFrom, g.cameAt = placement.ReadTally(note[min(len(note), 1):], s.Now()), move.From, s.Now()
	g.cameDiverted = move.Reason != divertedReason && s.Health.DivertedLately(move.From)
	g.cameAlone = move.Reason == placement.ReasonLate && s.Health.RoundTrip(move.From) > leap && !g.tally.Wavering()
	// Until its joint config has committed, calls wait for the seats that the group has left.
	if hurried && r.Header.Config.Joint() {
		g.Read(core.Committed, func(bool) {})
	}
	if s.noteMove(g, move); move.Reason != returnedReason {
		s.announce(r.Group)
	}
	s.router.OnArrival(r.Group, move.From)
}

// justTaken gives the takeover by which this node has just won the group, if it has.
func (s *Server) justTaken(g *group) (state.Move, bool) {
	move, taken := g.Header.Takeover()
	return move, taken && s.Health.Time().Sub(time.UnixMilli(move.At)).Abs() < sampleEvery
}

// sampleTakeover notes a takeover, unless one was noted lately: an outage brings thousands.
func (s *Server) sampleTakeover(g *group, move state.Move) {
	if s.Now() >= s.sampleAt && !g.Group.System() {
		s.sampleAt = s.Now() + sampleEvery
		s.noteMove(g, move)
	}
}

func (s *Server) noteMove(g *group, move state.Move) {
	if !g.Group.System() {
		kept := s.RecentMoves[max(0, len(s.RecentMoves)+1-recentMovesKept):]
		s.RecentMoves = append(kept, s.describe(g, move))
	}
}

func (s *Server) describe(g *group, m state.Move) service.Move {
	return service.Move{Group: g.Group.Public(), At: time.UnixMilli(m.At).UTC(), From: s.Links.Name(m.From), To: s.Links.Name(m.To), Reason: m.Reason}
}
