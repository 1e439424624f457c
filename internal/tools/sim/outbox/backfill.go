package outbox

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// awaitFed doesn't call the group, since that would give it an owner.
func awaitFed(f *sim.Follower, g call.Group, version uint64, within time.Duration) {
	f.Await(within, func() string {
		if fed := f.Latest[g.String()].Version; fed < version {
			return fmt.Sprintf("the feed of %s stays at version %d of %d", g, fed, version)
		}
		return ""
	})
}

// writeUnfed turns the feed off, writes the stage's group, and has the story turn it on again. That write must show with no other.
func writeUnfed(s *stage.Stage, play func(write, turnOn func())) {
	f, written := feedOf(s), uint64(0)
	throughGap(f, s, func() {
		s.Demand("deploy", sim.Deployment(s.G.Function, 0))
		play(func() { written = s.NewClient(s.Owner).Must(s.Put(), s.Owner, sim.ProgressWithin).Version },
			func() { s.MustWork(s.Command(s.B, s.Deployment(s.G.Function, 1))) })
		awaitFed(f, s.G.Group, written, sim.FedWithin)
	})
}

var _ = Stories.Tell(stage.Story{
	Name: "an owner is cut off from the deploy that turns a feed on", Kind: stage.Strict, Catches: []string{"a feed waits for a group's next write"},
	Play: func(s *stage.Stage) {
		writeUnfed(s, func(write, turnOn func()) {
			defer s.Isolate(s.Owner, s.A)()
			s.Pass(3 * time.Second)
			turnOn()
			write()
		})
	},
}, stage.Story{
	Name: "an owner is down while its function's feed comes back", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		writeUnfed(s, func(write, turnOn func()) {
			write()
			s.Owner.Crash()
			s.Pass(3 * time.Second)
			if turnOn(); s.Chance(0.5) {
				s.Owner.Start()
			}
		})
	},
}, stage.Story{
	Name: "a group is deleted while its function's feed is off", Kind: stage.Causal, Catches: []string{"a delete goes unreported while the feed is off"},
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		g := s.AsideAt(s.C)
		f.CatchUp(g.Group)
		s.Demand("deploy", sim.Deployment(s.G.Function, 0))
		s.MustWork(g.Delete())
		s.Demand("deploy", s.Deployment(s.G.Function, 1))
		f.CatchUp(g.Group)
	},
})
