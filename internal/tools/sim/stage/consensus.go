package stage

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

// Random seeds seldom break a bid's rules, so each has a story. In all of them the group has five voters,
// a can't reach the owner, and a's bid goes to d and c alone.
func (s *Stage) SetUpBid() (rejoin func()) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Pass(time.Second)
	s.Drop(s.A, s.B, wire.Prepare, wire.Update, wire.Nudge)
	return s.CutFromOwner()
}

func (s *Stage) CutFromOwner() (rejoin func()) {
	out, in := s.Drop(s.A, s.Owner), s.Drop(s.Owner, s.A)
	s.Await(sim.ProgressWithin, func() string {
		if !slices.Contains(Status(s.A).Down, s.Owner.Name) {
			return "the heir has no verdict"
		}
		return ""
	})
	return func() {
		s.Drop(s.A, s.Owner, wire.Prepare, wire.Call)
		out()
		in()
	}
}

// BidWith has a bid with a call, and lets its first messages arrive.
func (s *Stage) BidWith(r *sim.Request) {
	s.Begin(s.A, r)
	s.Pass(30 * ms)
	s.Drop(s.A, Anyone, wire.Prepare, wire.Nudge)
}

// LeaveTo cuts some voters off, has another stand, and reads.
func (s *Stage) LeaveTo(candidate *sim.Machine, without ...*sim.Machine) {
	s.Heal()
	s.Isolate(without...)
	candidate.Campaign(s.G)
	s.Pass(500 * ms)
	s.Do(candidate, s.Dump())
}

// BidToForgetfulVoters has d and c promise, and crash before any sync.
func (s *Stage) BidToForgetfulVoters(meanwhile func()) {
	frees := []func(){s.Once(s.D.StallDisk()), s.Once(s.C.StallDisk())}
	s.Drop(s.A, s.D, wire.Update)
	s.Drop(s.A, s.C, wire.Update)
	s.BidWith(s.Put())
	s.Pass(200 * ms)
	s.D.CrashKeeping(0)
	s.C.CrashKeeping(0)
	meanwhile()
	for _, free := range frees {
		free()
	}
	s.D.Start()
	s.C.Start()
	s.Pass(time.Second)
}

func (s *Stage) PutLarge() *sim.Request {
	large := s.Put()
	large.Arg.Value = new(strings.Repeat("x", 500_000))
	return large
}
