package disks

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// askToLose is `status --can-lose`, at a regional.
func askToLose(s *stage.Stage, entry *sim.Machine, machines ...*sim.Machine) operate.Spare {
	var names []string
	for _, m := range machines {
		names = append(names, m.Name)
	}
	spare, err := operate.JudgeSpare(s.StatusAt(entry), names, func(supposed service.Absence) (found service.Shortfall, _ error) {
		s.MustWork(s.Command(entry, func(at *node.Node, done func(*call.Error)) {
			at.CountShortfall(supposed, func(counted service.Shortfall, err *call.Error) { found = counted; done(err) })
		}))
		return found, nil
	})
	if err != nil || !spare.Counted {
		s.Failf("status --can-lose %v: %+v, %v", names, spare, err)
	}
	return spare
}

var _ = Stories.Tell(
	stage.Story{Name: "an operator asks which nodes can be lost beside one that is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry := s.ByName["r1"]
		s.Isolate(s.A)
		s.Pass(2 * time.Second)
		for _, c := range []struct {
			lost []*sim.Machine
			can  bool
		}{
			{[]*sim.Machine{s.Owner}, false}, {[]*sim.Machine{s.B}, false}, {[]*sim.Machine{s.A}, true},
			{[]*sim.Machine{s.C, s.D, entry}, true}, {[]*sim.Machine{entry, s.ByName["r2"]}, false},
		} {
			if spare := askToLose(s, entry, c.lost...); spare.CanLose != c.can {
				s.Failf("the answer is %+v", spare)
			}
		}
		s.Await(sim.RepairWithin, func() string {
			if s.Pass(5 * time.Second); !askToLose(s, entry, s.Owner).CanLose {
				return "the repair of its group doesn't free the owner"
			}
			return ""
		})
	}, Catches: []string{"a node that is out is counted on"}},

	stage.Story{Name: "an operator takes any nodes down that the gate allows", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		for range 5 {
			s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
			s.MustWriteAt(sim.Pick(s.Rand, s.Machines...), sim.ProgressWithin)
		}
		entry := sim.Pick(s.Rand, s.AllOf(member.Regional)...)
		_, others := cutOffAnEdge(s)
		others = slices.DeleteFunc(others, func(m *sim.Machine) bool { return m == entry })
		for range 6 {
			s.Pass(time.Second)
			lost := slices.Compact([]*sim.Machine{sim.Pick(s.Rand, others...), sim.Pick(s.Rand, others...)})
			if !askToLose(s, entry, lost...).CanLose {
				continue
			}
			for _, m := range lost {
				s.StopCleanly(m)
			}
			for _, s.G = range s.Groups {
				s.MustWriteAt(entry, sim.FailOverWithin)
			}
			for _, m := range lost {
				m.Start()
			}
		}
	}},

	stage.Story{Name: "failures are listed while their owner is out", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Mail(s.AddReceiver(), sim.Argument{Item: sim.Poison})
		ids := s.AwaitFailed(1)
		s.Pass(time.Second)
		back := s.Isolate(s.Owner)
		s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
			at.FailingReplicas("", 10, func(groups []service.FailingGroup, silent []string) {
				if len(groups) == 0 || groups[0].Group != s.G.Group || !slices.Equal(silent, []string{s.Owner.Name}) {
					done(call.Errorf(call.Conflict, "it lists %v, and %v are silent", groups, silent))
				} else {
					done(nil)
				}
			})
		}))
		back()
		s.Discard(s.Groups[len(s.Groups)-1].Name, ids)
	}},
)
