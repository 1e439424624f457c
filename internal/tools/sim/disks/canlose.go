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
	"tagalong/internal/wire"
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

	stage.Story{Name: "an operator asks which nodes can be lost beside a link that is cut", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1, r2, r3 := s.ByName["r1"], s.ByName["r2"], s.ByName["r3"]
		s.Drop(r2, r3)
		s.Drop(r3, r2)
		s.Await(sim.ProgressWithin, func() string {
			if s.Pass(time.Second); !slices.Contains(stage.Status(r2).Down, r3.Name) && !slices.Contains(stage.Status(r3).Down, r2.Name) {
				return "neither has a verdict on the other"
			}
			return ""
		})
		if spare := askToLose(s, r1, r1); spare.CanLose {
			s.Failf("the root would be left to two voters that can't reach each other, and the answer is %+v", spare)
		}
		if spare := askToLose(s, r1, r2); !spare.CanLose {
			s.Failf("the two that are left reach each other, and the answer is %+v", spare)
		}
	}, Catches: []string{"voters that can't reach each other are counted on"}},

	stage.Story{Name: "an operator asks which nodes can be lost beside one that has booted, and awaits its survey", Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry, edges := s.ByName["r1"], fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.KeepsMemory, s.Blind = false, false
		unanswered := s.Drop(stage.Anyone, edges[2], wire.Polled)
		s.Restart(edges[2])
		s.Pass(5 * time.Second)
		if spare := askToLose(s, entry, edges[0], edges[1]); spare.CanLose {
			s.Failf("only two voters could vote, and the answer is %+v", spare)
		}
		if spare := askToLose(s, entry, edges[0]); !spare.CanLose {
			s.Failf("three voters could vote, and the answer is %+v", spare)
		}
		unanswered()
		s.Await(sim.ProgressWithin, func() string {
			return unless(askToLose(s, entry, edges[0], edges[1]).CanLose, "the survey frees no node")
		})
	}, Catches: []string{"a voter that awaits its survey is counted on"}},

	stage.Story{Name: "a count of groups takes a minute", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const lasts = time.Minute
		s.B.SearchTime = lasts
		s.Destroy(s.C)
		s.C.Start()
		var found service.Shortfall
		s.B.Operate(func(at *node.Node, done func(*call.Error)) {
			at.CountShortfall(service.Absence{Nodes: []string{s.Owner.Name, s.A.Name}}, func(counted service.Shortfall, err *call.Error) { found = counted; done(err) })
		}, s.MustWork)
		s.Pass(lasts + 10*time.Second)
		if s.B.SearchTime = 0; found.Groups == 0 || len(found.Uncounted) > 0 || !stage.Status(s.C).Ready {
			s.Failf("the count gives %+v, and of the wiped edge status says %+v", found, stage.Status(s.C))
		}
		s.Pass(lasts) // for the searches that repairs have begun
	}, Catches: []string{"a long count is given up"}},

	stage.Story{Name: "groups are counted while no regional can be relied on", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, lost := range []string{"r1", s.C.Name} {
			s.MustWork(s.Command(s.ByName["r1"], func(at *node.Node, done func(*call.Error)) {
				at.CountShortfall(service.Absence{Nodes: []string{lost}, Out: []string{"r1", "r2", "r3"}}, func(found service.Shortfall, err *call.Error) {
					if err == nil && found.Groups == 0 {
						err = call.Errorf(call.Conflict, "without %s, not even the root falls short: %+v", lost, found)
					}
					done(err)
				})
			}))
		}
	}, Catches: []string{"only nodes that are relied on count their groups"}},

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

	stage.Story{Name: "an operator takes any two voters down that the gate allows, while others boot and their surveys are slow", Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry, edges := s.ByName["r1"], fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.KeepsMemory, s.Blind = false, false
		for range 3 {
			s.Rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
			for _, m := range edges[:1+s.Rand.IntN(2)] {
				s.After(s.UpTo(6*time.Second), s.Drop(stage.Anyone, m, wire.Polled))
				s.Restart(m)
			}
			s.Await(sim.ProgressWithin, func() string {
				s.Pass(500 * ms)
				return unless(askToLose(s, entry, edges[3:]...).CanLose, "the surveys free no node")
			})
			for _, m := range edges[3:] {
				s.StopCleanly(m)
			}
			s.MustWriteAt(entry, sim.FailOverWithin)
			s.Heal()
			s.Await(sim.ProgressWithin, s.Weakness)
		}
	}, Catches: []string{"a voter that awaits its survey is counted on"}},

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
