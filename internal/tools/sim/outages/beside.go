package outages

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// moveToStranger gives the group a voter that a has never shared a group with, while a is down. That one then goes out, and a starts.
func moveToStranger(s *stage.Stage, stranger *sim.Machine) {
	s.StopCleanly(s.A)
	s.Await(sim.ProgressWithin, func() string {
		s.Voter(s.G, s.Owner, s.A, stranger)
		s.Pass(time.Second)
		if info, _ := s.Inspect(s.Owner, s.G); !slices.Equal(info.Replicas, []string{s.Owner.Name, s.A.Name, stranger.Name}) {
			return "the group doesn't move"
		}
		return ""
	})
	s.Pass(2 * time.Second)
	stranger.Crash()
	s.A.Start()
	s.MustWriteAt(s.Owner, 2*sim.FailOverWithin)
}

// addStranger starts a regional from which a never hears.
func addStranger(s *stage.Stage) *sim.Machine {
	profile := s.B.Profile
	profile.Name, profile.Domain = "r4", "r4"
	stranger := s.AddMachine(profile)
	s.Drop(stranger, s.A)
	stranger.Start()
	s.Pass(3 * time.Second)
	return stranger
}

var _ = Stories.Tell(
	stage.Story{Name: "a group gets a voter that has only just joined while another is stopped, and the first then goes out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		moveToStranger(s, addStranger(s))
	}, Catches: []string{"strangers have no excuse"}},

	stage.Story{Name: "a node that has booted is stopped, and its group gets a voter that it has only heard from, which then goes out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.BootCleanly(s.A)
		stranger := s.AddRegional("r4", "r4", s.B.Metro)
		s.A.Process.Post(func() { s.A.Process.Node.Query(stranger.Name, nil, func([]byte, *call.Error) {}) })
		s.Pass(5 * time.Second)
		moveToStranger(s, stranger)
	}},

	stage.Story{Name: "a process is killed amid more takeovers than its log of promises holds", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		idle := s.G
		for i := range 48 {
			s.G = s.AddNamed(stage.Named("kv", strconv.Itoa(i)+strings.Repeat("x", 400)), call.Strict)
			s.Do(s.Owner, s.Put())
			s.SettleOn(s.Owner, s.A, s.B)
		}
		s.CutFromOwner()
		s.Owner.Crash()
		free := s.Once(s.A.StallDisk())
		for _, s.G = range s.Groups[1:] {
			s.Begin(s.A, s.Put())
		}
		s.Pass(30 * ms)
		s.A.CrashKeeping(0)
		free()
		s.A.Start()
		s.G = idle
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"a promise leaves though its log is full"}},

	stage.Story{Name: "a burst of messages arrives from a run that is over", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const burst = 40
		late := stage.Link(s.Owner, s.A, true, []wire.Kind{wire.Update})
		deliver := s.Once(s.Sever(late))
		for len(late.Held) < burst {
			s.Begin(s.Owner, s.Put())
			s.Pass(5 * ms)
		}
		late.Blocks = func(_, _ *sim.Machine) bool { return false }
		s.Restart(s.Owner)
		s.Await(sim.ProgressWithin, s.Weakness)
		vouches := 0
		stage.Overhear(s.Owner, func(from member.ID, msg wire.Message) {
			if from == stage.ID(s.A) && msg.Kind() == wire.Vouch {
				vouches++
			}
		})
		deliver()
		if s.Pass(time.Second); vouches > burst/4 {
			s.Failf("%d old frames are answered by %d vouches", burst, vouches)
		}
	}, Catches: []string{"each refused message is answered"}},

	stage.Story{Name: "a node that has booted names an absent peer only while its replicas do", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		s.StopCleanly(s.A)
		s.D.Crash()
		s.A.Watermark = env.Watermark{}
		s.A.Start()
		if s.Pass(10 * time.Second); !slices.Equal(stage.Status(s.A).StoppedBy, []string{s.D.Name}) {
			s.Failf("it says that it is stopped by %v", stage.Status(s.A).StoppedBy)
		}
		s.Await(2*sim.RepairWithin, func() string { return strings.Join(stage.Status(s.A).StoppedBy, ", ") })
	}},

	stage.Story{Name: "a prefetch hangs", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(10 * time.Second)
		s.RestartCleanly(s.Owner)
		s.ReadTime = 1000 * time.Hour
		waiting := 0
		for range 5 {
			waiting++
			s.Send(s.Owner, s.Reading(s.G, time.Second), func(call.Reply) { waiting-- })
		}
		s.Pass(1500 * ms)
		if s.ReadTime = 0; waiting > 0 {
			s.Failf("%d calls outlast their timeout", waiting)
		}
		for _, m := range s.Machines {
			s.Restart(m)
		}
	}, Catches: []string{"a prefetch is awaited for ever"}},
)
