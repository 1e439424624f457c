package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// moveToStranger gives the group a voter that a has never shared a group with, while a is down. That one then goes out, and a starts.
func (s *stage) moveToStranger(stranger *machine) {
	s.stopCleanly(s.a)
	s.await(progressWithin, func() string {
		s.voter(s.g, s.owner, s.a, stranger)
		s.pass(time.Second)
		if info, _ := s.inspect(s.owner, s.g); !slices.Equal(info.Replicas, []string{s.owner.Name, s.a.Name, stranger.Name}) {
			return "the group doesn't move"
		}
		return ""
	})
	s.pass(2 * time.Second)
	stranger.crash()
	s.a.start()
	s.mustWriteAt(s.owner, 2*failOverWithin)
}

// addStranger starts a regional from which a never hears.
func (s *stage) addStranger() *machine {
	profile := s.b.Profile
	profile.Name, profile.Domain = "r4", "r4"
	stranger := s.addMachine(profile)
	s.drop(stranger, s.a)
	stranger.start()
	s.pass(3 * time.Second)
	return stranger
}

func (s *stage) bootCleanly(m *machine) {
	s.stopCleanly(m)
	m.watermark = env.Watermark{}
	m.start()
}

var _ = outagesStories.tell(
	story{"a group gets a voter that has only just joined while another is stopped, and the first then goes out", strict, func(s *stage) {
		s.remember()
		s.moveToStranger(s.addStranger())
	}, []string{"strangers have no excuse"}},

	story{"a node that has booted is stopped, and its group gets a voter that it has only heard from, which then goes out", strict, func(s *stage) {
		s.remember()
		s.bootCleanly(s.a)
		stranger := s.addRegional("r4", "r4", s.b.Metro)
		s.a.process.post(func() { s.a.process.node.Query(stranger.Name, nil, func([]byte, *call.Error) {}) })
		s.pass(5 * time.Second)
		s.moveToStranger(stranger)
	}, nil},

	story{"a process is killed amid more takeovers than its log of promises holds", strict, func(s *stage) {
		s.remember()
		idle := s.g
		for i := range 48 {
			s.g = s.addNamed(named("kv", strconv.Itoa(i)+strings.Repeat("x", 400)), call.Strict)
			s.do(s.owner, s.put())
			s.settleOn(s.owner, s.a, s.b)
		}
		s.cutFromOwner()
		s.owner.crash()
		free := s.once(s.a.stallDisk())
		for _, s.g = range s.groups[1:] {
			s.begin(s.a, s.put())
		}
		s.pass(30 * ms)
		s.a.crashKeeping(0)
		free()
		s.a.start()
		s.g = idle
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"a promise leaves though its log is full"}},

	story{"a burst of messages arrives from a run that is over", strict, func(s *stage) {
		const burst = 40
		late := link(s.owner, s.a, true, []wire.Kind{wire.Update})
		deliver := s.once(s.sever(late))
		for len(late.held) < burst {
			s.begin(s.owner, s.put())
			s.pass(5 * ms)
		}
		late.blocks = func(_, _ *machine) bool { return false }
		s.restart(s.owner)
		s.await(progressWithin, s.weakness)
		vouches := 0
		s.owner.overhear(func(from member.ID, msg wire.Message) {
			if from == s.a.id() && msg.Kind() == wire.Vouch {
				vouches++
			}
		})
		deliver()
		if s.pass(time.Second); vouches > burst/4 {
			s.failf("%d old frames are answered by %d vouches", burst, vouches)
		}
	}, []string{"each refused message is answered"}},

	story{"a node that has booted names an absent peer only while its replicas do", strict, func(s *stage) {
		s.remember()
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.stopCleanly(s.a)
		s.d.crash()
		s.a.watermark = env.Watermark{}
		s.a.start()
		if s.pass(10 * time.Second); !slices.Equal(s.a.status().StoppedBy, []string{s.d.Name}) {
			s.failf("it says that it is stopped by %v", s.a.status().StoppedBy)
		}
		s.await(2*repairWithin, func() string { return strings.Join(s.a.status().StoppedBy, ", ") })
	}, nil},

	story{"a prefetch hangs", strict, func(s *stage) {
		s.pass(10 * time.Second)
		s.restartCleanly(s.owner)
		s.readTime = 1000 * time.Hour
		waiting := 0
		for range 5 {
			waiting++
			s.send(s.owner, s.reading(s.g, time.Second), func(call.Reply) { waiting-- })
		}
		s.pass(1500 * ms)
		if s.readTime = 0; waiting > 0 {
			s.failf("%d calls outlast their timeout", waiting)
		}
		for _, m := range s.machines {
			s.restart(m)
		}
	}, []string{"a prefetch is awaited for ever"}},
)

func TestANodeThatHasBootedExcusesANewVoterThatItHasNeverHeardFrom(t *testing.T) {
	t.Parallel()
	mustShow(t, "restart-awaits-voter-never-heard", "stuck: after 12s, put", story{kind: strict, play: func(s *stage) {
		s.remember()
		s.bootCleanly(s.a)
		s.moveToStranger(s.addStranger())
	}})
}
