package outbox

import (
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// feedOf has the stage's function opt in. Its group has been written before, so the feed begins with a gap.
func feedOf(s *stage.Stage) *sim.Follower {
	s.Fed = true
	s.Demand("deploy", s.Deployment(s.G.Function, 1))
	f := s.Follow()
	throughGap(f, s, func() { s.Do(s.Owner, s.Put()) })
	return f
}

// throughGap demands that what a story does leaves one gap, and then a whole copy.
func throughGap(f *sim.Follower, s *stage.Stage, play func()) {
	gaps := f.Stats["fed gaps"]
	f.MayMiss = true
	play()
	f.CatchUp()
	f.Await(sim.FedWithin, func() string {
		if f.Latest[s.G.String()].Partial {
			return "the copy doesn't end"
		}
		return ""
	})
	f.Pass(5 * time.Second)
	if f.CatchUp(); f.Stats["fed gaps"] != gaps+1 {
		f.Failf("the feed has %d more gaps", f.Stats["fed gaps"]-gaps)
	}
	f.MayMiss = false
}

// cutOffFeed lets a machine commit, but not ship.
func cutOffFeed(s *stage.Stage, m *sim.Machine) (lift func()) {
	return s.Drop(m, stage.Anyone, wire.Call)
}

// strandChange ends an owner that has held a change for a while. Nobody calls the group, and the change must come all the same.
func strandChange(s *stage.Stage, held time.Duration, end func(*sim.Machine), within time.Duration) {
	f := feedOf(s)
	lift := cutOffFeed(s, s.Owner)
	written := s.NewClient(s.Owner).Must(s.Put(), s.Owner, sim.ProgressWithin).Version
	s.Pass(held)
	end(s.Owner)
	lift()
	awaitFed(f, s.G.Group, written, within)
}

var _ = Stories.Tell(stage.Story{
	Name: "an owner that is cut off from its voters reaches the feed", Kind: stage.Strict, Catches: []string{"an uncommitted change is fed"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		lift := s.Drop(s.Owner, stage.Anyone, wire.Update)
		s.Begin(s.Owner, s.Put())
		s.Pass(600 * ms)
		s.Owner.Crash()
		lift()
		s.NewClient(s.A).Must(s.Put(), s.A, sim.ProgressWithin)
		s.Heal()
		f.CatchUp()
	},
}, stage.Story{
	Name: "an owner restarts with changes for the feed", Kind: stage.Strict,
	Play: func(s *stage.Stage) { strandChange(s, 0, s.Restart, 10*time.Second) },
}, stage.Story{
	Name: "an owner stays dead with changes for the feed", Kind: stage.Strict,
	Play: func(s *stage.Stage) { strandChange(s, 0, (*sim.Machine).Crash, 80*time.Second) },
}, stage.Story{
	Name: "an owner restarts with changes that the feed has long failed to take", Kind: stage.Strict, Catches: []string{"a backlog wakes no voter"},
	Play: func(s *stage.Stage) {
		strandChange(s, 15*time.Second, func(m *sim.Machine) {
			m.CrashKeeping(len(m.Disk.TurnEnds))
			m.Start()
		}, 6*time.Minute) // only the group's wake gives it an owner
	},
}, stage.Story{
	Name: "the feed is out of reach for a while", Kind: stage.Strict, Catches: []string{"a batch counts as stored unanswered"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		lift := cutOffFeed(s, s.Owner)
		s.Do(s.Owner, s.Put())
		s.Pass(8 * time.Second)
		unfed := stage.Status(s.Owner).Unfed
		lift()
		s.Do(s.Owner, s.Put())
		if f.CatchUp(); unfed != 1 || !s.Within(time.Second, func() bool { return stage.Status(s.Owner).Unfed == 0 }) {
			s.Failf("status counts %d unfed groups, and afterwards %d", unfed, stage.Status(s.Owner).Unfed)
		}
	},
}, stage.Story{
	Name: "a backlog fills while the feed is out of reach", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		f, c := feedOf(s), s.NewClient(s.Owner)
		throughGap(f, s, func() {
			defer cutOffFeed(s, s.Owner)()
			for i := range 18 {
				r := s.Put()
				r.Arg.Key, r.Arg.Value = fmt.Sprint("large", i%2), new(strings.Repeat("x", 1000<<10))
				c.Must(r, s.Owner, sim.ProgressWithin)
			}
		})
	},
}, stage.Story{
	Name: "a function opts out of its feed, and in again", Kind: stage.Causal, Catches: []string{"a gap in the feed goes unmarked"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		throughGap(f, s, func() {
			s.Demand("deploy", sim.Deployment(s.G.Function, 0))
			s.Do(s.Owner, s.Put())
			s.Demand("deploy", s.Deployment(s.G.Function, 1))
			s.Do(s.Owner, s.Put())
		})
	},
}, stage.Story{
	Name: "a large import reaches the feed in parts, through a takeover", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		s.ImportAsItIs(s.ExportParts())
		s.Pass(s.UpTo(time.Second))
		s.Restart(s.Owner)
		s.Await(sim.FedWithin, func() string {
			if last := f.Latest[s.G.String()]; last.Method != state.CopyMethod || last.Partial {
				return "the copy doesn't end"
			}
			return ""
		})
		f.CatchUp()
	},
}, stage.Story{
	Name: "large values are overwritten before their changes have left", Kind: stage.Strict, Catches: []string{"a change goes on referring to a value that changes"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		overwrite := func() {
			r := s.Put()
			r.Arg.Key, r.Arg.Value = "large", new(strings.Repeat(r.Arg.Key, 2<<10))
			s.Do(s.Owner, r)
		}
		lift := cutOffFeed(s, s.Owner)
		if overwrite(); s.Owner.Disk.VoterOf(s.G.Group).Header.Backlog.Bytes > 1<<10 {
			s.Failf("a quiet group stores its value twice")
		}
		overwrite()
		overwrite()
		lift()
		f.CatchUp()
		cutOffFeed(s, s.Owner)
		overwrite()
		s.Owner.Crash()
		f.CatchUp()
		s.Owner.Start()
	},
}, stage.Story{
	Name: "a fed group is patched, turned back and deleted", Kind: stage.Causal,
	Catches: []string{"a patch fits any version", "an import only adds to the feed", "a delete outruns the feed"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		g := s.AsideAt(s.C)
		f.Meddled = append(f.Meddled, g.Group)
		old := g.Export()
		patch := func(at *node.Node, done func(*call.Error)) { f.Patch(at, g.Group, old.Bytes(), done) }
		s.MustWork(s.Command(s.B, patch))
		if err := s.Command(s.B, patch); err == nil || err.Code != call.Conflict {
			s.Failf("a patch of an old version gives %v", err)
		}
		g.Add(s.C)
		f.CatchUp()
		s.MustWork(g.Restore(old))
		f.CatchUp()
		g.Add(s.Owner)
		s.MustWork(g.Delete())
		f.CatchUp()
	},
})

var _ = Stories.Tell(stage.Story{
	Name: "an edge asks to read a feed", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		feedOf(s)
		if s.Command(s.C, func(at *node.Node, done func(*call.Error)) {
			at.ReadFeed(s.G.Function, service.FeedQuery{}, func(_ service.PageDecoder, err *call.Error) { done(err) })
		}) == nil {
			s.Failf("an edge has read the feed")
		}
	},
})
