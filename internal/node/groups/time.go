package groups

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
)

// timeOf is the time at which a group's next call runs.
func (s *Server) timeOf(g *group) time.Time {
	clock := s.Time.Now()
	now := clock
	// A read comes before the slow write that it doesn't see, so it can't have a later time.
	if g.running && g.Header.Level != call.Causal && g.runningAt.Before(now) && !mutant.On("a read's time passes that of a slow write") {
		now = g.runningAt
	}
	if floor := g.Header.Time; floor > now.UnixMilli() && (g.Header.Now(clock.UnixMilli()) >= floor || s.doubtOf(g) != "") {
		return time.UnixMilli(floor)
	}
	return now
}

// clockDoubt is about a group's time that is far beyond the clock.
type clockDoubt struct {
	doubtedTime  int64
	doubtedSince time.Duration
	dueInDoubt   bool // its due work waits for the outcome
}

const groupIsAhead clustertime.Doubt = "the group has seen a later time; if that was wrong, run `tagalong time accept --back`"

// doubtOf says why a group's own time keeps it from going by this node's. It goes back only if an operator has since accepted a jump.
func (s *Server) doubtOf(g *group) clustertime.Doubt {
	h := &g.Header
	if h.Time == 0 || h.Level == call.Causal || g.Group.System() {
		return ""
	}
	if h.TimeEra > s.timeEra() && !mutant.On("a node that has missed a jump serves the groups that have made it") {
		return clustertime.Unchecked
	}
	if !h.Ahead(s.Time.Now().UnixMilli()) {
		return ""
	}
	if h.TimeEra == s.timeEra() && h.TimeEra != lastEra && !mutant.On("a group goes back with no operator") {
		return groupIsAhead
	}
	// If it names no era, its last owner may only have heard of a jump ahead sooner.
	if !s.nobodyKeeps(g) {
		return clustertime.Unchecked
	}
	return ""
}

// nobodyKeeps reports whether the neighbours have said that a group's time is ahead of theirs too. If not, it asks them.
func (s *Server) nobodyKeeps(g *group) bool {
	if g.doubtedTime != g.Header.Time {
		g.doubtedTime, g.doubtedSince = g.Header.Time, s.Now()
	}
	return s.Time.NobodyKeeps(time.UnixMilli(g.Header.LeastClock()), g.doubtedSince)
}

// timeEra stops at the last that a header can name.
func (s *Server) timeEra() uint16 { return uint16(min(s.Time.Generation(), lastEra-1)) + 1 }

const lastEra = math.MaxUint16

// stampTime dates a write. It keeps a time that is in doubt out of the header's Time, where it could hold the group up for as long as it was ahead.
func (s *Server) stampTime(g *group, d *state.Draft) {
	if d.Header.Version != g.Header.Version && d.Cluster >= version.Fifth && !g.Group.System() {
		// What an owner writes in a closed function is no caller's, and mustn't pass for that of one which hadn't heard.
		if closed, _ := s.Catalog.LastClosure(g.Group.Public().Function); !closed || mutant.On("a closed group's own write counts as late") {
			d.Header.WrittenAt = state.SecondOf(s.Time.NoLaterThan())
		}
	}
	switch {
	case d.Header.Time == g.Header.Time:
	case !d.Reached && (!s.Time.Known() || g.Header.TimeEra > s.timeEra()):
		d.Header.Time = g.Header.Time
	default:
		d.Header.TimeEra = s.timeEra()
	}
}

// awaitTime is the invoker's check of the time, for a call that stores a date with no run.
func (s *Server) awaitTime(g *group, c *route.Call) verdict {
	if doubt := cmp.Or(s.Time.Doubt(), s.doubtOf(g)); doubt != "" {
		s.answerUntimely(g, c, s.Invoker.Untimely(doubt))
		return stop
	}
	if !s.Time.BorneOut(c.Entry, c.Sent, c.Arrived) {
		s.wait(g, c, forClock)
		return stop
	}
	return goOn
}

// answerUntimely refuses a call for want of the time. Its next try may find an owner that has it.
func (s *Server) answerUntimely(g *group, c *route.Call, refusal *route.Answer) {
	s.Router.Answer(c, refusal)
	s.Moves.LeaveIfDisputed(&g.moves)
}

// dated is for the operations that store dates.
func dated(serve operation) operation {
	return func(s *Server, g *group, c *route.Call) {
		if mutant.On("an operator's write needs no time") {
			serve(s, g, c)
		} else if v := s.awaitTime(g, c); v == goOn {
			serve(s, g, c)
		}
	}
}

// besideEnds is for those whose writes depend on which keys have ended. A group that has seen a later time is a sign that this node was frozen.
func besideEnds(serve operation) operation {
	return func(s *Server, g *group, c *route.Call) {
		if g.Header.Ahead(s.Time.Now().UnixMilli()) && !s.nobodyKeeps(g) {
			s.wait(g, c, forClock)
		} else if s.Time.Known() || !s.Time.MayHavePassed(g.Header.Wake) {
			serve(s, g, c)
		} else if v := s.awaitTime(g, c); v == goOn {
			serve(s, g, c)
		}
	}
}

func (s *Server) tickClockDoubt(g *group) {
	if g.dueInDoubt {
		if g.dueInDoubt = false; g.Owns() {
			s.runDue(g)
		}
	}
}

// try runs a job within the turn, at the group's time, unless it is slow.
func (s *Server) try(g *group, job *invoke.Job) (function.Outcome, bool) {
	if job.Now.IsZero() {
		job.Now = s.timeOf(g)
	}
	job.Doubt = s.doubtOf(g)
	job.MeetsEnds = g.Header.Wake != 0 && g.Header.Wake <= job.Now.UnixMilli()
	return s.Invoker.Try(job, g.Keys())
}

// keepTime stores the time that a run without effects has observed, so that its answer holds at any later owner.
func (s *Server) keepTime(g *group, c *route.Call, job *invoke.Job, observed int64) verdict {
	clock := s.Time.Now().UnixMilli()
	linearizable := g.Header.Level == call.Strict || g.Header.Level == call.Bounded && (job.Write || job.MeetsEnds)
	// The sites that this session goes on to must find the same keys ended.
	showsEnds := g.Header.Level == call.Causal && job.MeetsEnds && g.QuorumInReach() && !mutant.On("a causal owner ends a key by its clock alone")
	if observed == 0 || !linearizable && !showsEnds || observed <= g.Header.Time && !g.Header.Ahead(clock) || mutant.On("a read keeps its time to itself") {
		return goOn
	}
	if v := s.admit(g, c, changeHeader); v == stop {
		return stop
	}
	d := g.admitted(changeHeader)
	d.Reach(observed, clock)
	s.write(g, d, nil)
	return goOn
}

// rewinder finds the groups that sleep because this node's clock was ahead, in this run or an earlier one.
type rewinder struct {
	latest    int64 // the clock, at its furthest when a group with work to come was stored
	rewinding bool
	siblings  *[]*rewinder
}

var latestKey = keyspace.Clock.Key("latest")

func (s *Server) openRewinder() {
	value, _ := s.Disk.Get(latestKey)
	s.rewinder.latest, _ = binary.Varint(value)
	s.rewinder.siblings = turn.Siblings(s.Agenda, &s.rewinder)
}

// setLatest stores the furthest of all lanes'.
func (s *Server) setLatest(now int64) {
	s.rewinder.latest = now
	s.Outside(func() {
		furthest := slices.MaxFunc(*s.rewinder.siblings, func(a, b *rewinder) int { return cmp.Compare(a.latest, b.latest) })
		s.Disk.Set(latestKey, binary.AppendVarint(nil, furthest.latest))
	})
}

// noteTime follows the storing of a voter.
func (s *Server) noteTime(r *core.Replica) {
	if r.Header.Wake == 0 || r.Header.Time == 0 {
		return
	}
	if now := s.Time.Now().UnixMilli(); now > s.rewinder.latest+state.ClockSlack {
		s.setLatest(now)
	}
}

func (s *Server) tickRewinder() {
	now := s.Time.Now().UnixMilli()
	if s.rewinder.rewinding || now >= s.rewinder.latest-state.ClockSlack || !s.Time.Known() {
		return
	}
	s.rewinder.rewinding = true
	latest := s.rewinder.latest
	s.sweeper.Begin(&sweep.Pass{
		AtOnce: sweep.FewAtOnce, Start: s.audit,
		Pick: func(_ state.Group, voter *core.Voter) bool { return voter.Header.Wake != 0 && voter.Header.Ahead(now) },
		End: func() {
			if s.rewinder.rewinding = false; s.rewinder.latest == latest {
				s.setLatest(now)
			}
		},
	})
}
