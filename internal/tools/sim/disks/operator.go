package disks

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/member"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// giveUpTheSilent cuts some nodes from a regional, or from all, and has that regional give up each of them.
func giveUpTheSilent(s *stage.Stage) {
	entry := sim.Pick(s.Rand, s.AllOf(member.Regional)...)
	silent := slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == entry || s.Chance(0.65) })
	for _, m := range silent {
		if m.OldDisk = true; s.Chance(0.3) {
			s.Drop(entry, m)
			s.Drop(m, entry)
		} else {
			s.Isolate(m)
		}
	}
	s.Pass(s.UpTo(3 * time.Second))
	for some := range slices.Chunk(silent, 1+s.Rand.IntN(3)) {
		s.RemoveDead(entry, some...)
	}
	s.Heal()
	s.Pass(5 * time.Second) // for a removal whose outcome was unknown
	s.SetStanding(member.Active, silent...)
}

// giveUpAmidAMove does so while the group is on its way to any three nodes.
func giveUpAmidAMove(s *stage.Stage) {
	var next []*sim.Machine
	for _, i := range s.Rand.Perm(len(s.Machines))[:3] {
		next = append(next, s.Machines[i])
	}
	s.Voter(s.G, next...)
	s.Pass(s.UpTo(1500 * ms))
	giveUpTheSilent(s)
}

// replaceDiskBesideRot replaces a disk, while another has lost a group's values unnoticed.
func replaceDiskBesideRot(s *stage.Stage) {
	s.Pass(2 * time.Second)
	rotten := sim.Pick(s.Rand, s.Machines...)
	if voter := rotten.Disk.VoterOf(s.G.Group); voter != nil {
		s.StopCleanly(rotten) // as to cut a bad block out
		rotten.Spoilt = true
		for _, key := range rotten.Disk.KeysUnder(sim.SlotPrefix(voter.Slot)) {
			rotten.Disk.Keys.Delete(key)
		}
	}
	sim.Pick(s.Rand, s.Machines...).ReplaceDisk(sim.NewDisk())
	s.Heal()
}

// cutOffAnEdge gives that edge, and all other nodes.
func cutOffAnEdge(s *stage.Stage) (out *sim.Machine, others []*sim.Machine) {
	out = sim.Pick(s.Rand, s.AllOf(member.Edge)...)
	s.Isolate(out)
	return out, slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == out })
}

// replaceBoxBesideAnEdge drains and removes an edge while another is out, and starts a new box under its name.
func replaceBoxBesideAnEdge(s *stage.Stage) {
	_, others := cutOffAnEdge(s)
	m := sim.Pick(s.Rand, slices.DeleteFunc(others, func(m *sim.Machine) bool { return m.Kind != member.Edge })...)
	if !s.Drain(m, sim.RepairWithin) {
		s.Failf("stuck: the drain of %s doesn't end: %+v", m.Name, stage.Status(m))
	}
	m.OldDisk = true
	s.SetStanding(member.RemovedDrained, m)
	m.ReplaceDisk(sim.NewDisk())
	s.SetStanding(member.Active, m)
	s.Heal()
}

var advisedRemoval = regexp.MustCompile(`this frees them: tagalong remove --dead (\w+)`)

// restartGate is `status --wait --restarted`.
func restartGate(restarted, out *sim.Machine) func(schema.ClusterStatus) operate.Health {
	return func(status schema.ClusterStatus) operate.Health {
		health, _ := operate.DiagnoseRestart(status, nil, restarted.Domain, out.Name)
		return health
	}
}

// rollBesideAnEdge restarts, boots or kills each node while an edge is out. The gate must open after each, with no disk given up.
func rollBesideAnEdge(s *stage.Stage) {
	out, others := cutOffAnEdge(s)
	for _, m := range others {
		sim.Pick(s.Rand, func(m *sim.Machine) { s.RestartCleanly(m) }, s.BootCleanly, s.BootCleanly, s.Restart)(m)
		s.AwaitGate(sim.RepairWithin, restartGate(m, out))
	}
	s.Heal()
}

// cutPowerBesideAnEdge is a rollout in which machines also crash. Only such a crash may keep the gate shut until its advice is taken.
func cutPowerBesideAnEdge(s *stage.Stage) {
	out, others := cutOffAnEdge(s)
	crashed := false
	for _, m := range others {
		sim.Pick(s.Rand, func(m *sim.Machine) { s.RestartCleanly(m) }, s.BootCleanly, s.Restart, func(m *sim.Machine) {
			s.KeepsMemory, crashed = false, true
			s.Restart(m)
			s.KeepsMemory = true
		})(m)
		gate := restartGate(m, out)
		if last, passed := s.PassesGate(sim.ProgressWithin, gate); !passed {
			if advice := advisedRemoval.FindStringSubmatch(fmt.Sprint(last.Problems)); advice != nil {
				if !crashed || advice[1] != out.Name {
					s.Failf("status advises a needless removal: %v", last.Problems)
				}
				out.OldDisk = true
				if refusals := s.RemoveDead(s.AnyEntry().NearestRegional(), out); refusals != nil {
					s.Failf("the removal that status advises is refused: %v", refusals)
				}
			}
			s.AwaitGate(sim.RepairWithin, gate)
		}
	}
	s.Heal()
	s.SetStanding(member.Active, out)
}

var _ = Stories.Tell(stage.Story{Name: "a rollout ends beside an edge that is out, with no disk given up", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Remember()
	for range 3 {
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		s.MustWriteAt(sim.Pick(s.Rand, s.Machines...), sim.ProgressWithin)
		s.AwaitGate(sim.RepairWithin, stage.PlainStatus)
		rollBesideAnEdge(s)
	}
}, Catches: []string{"a peer that is back is still restarting"}})

var _ = Stories.Tell(stage.Story{Name: "an operator does whatever the commands allow", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Remember()
	for range 3 {
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		s.MustWriteAt(sim.Pick(s.Rand, s.Machines...), sim.ProgressWithin)
	}
	for range 4 {
		s.G = sim.Pick(s.Rand, s.Groups...)
		s.MustWriteAt(sim.Pick(s.Rand, s.Machines...), sim.ProgressWithin)
		s.AwaitGate(sim.RepairWithin, stage.PlainStatus)
		sim.Pick(s.Rand, func() { giveUpTheSilent(s) }, func() { giveUpAmidAMove(s) }, func() { replaceDiskBesideRot(s) }, func() { replaceBoxBesideAnEdge(s) }, func() { rollBesideAnEdge(s) }, func() { cutPowerBesideAnEdge(s) })()
	}
}})
