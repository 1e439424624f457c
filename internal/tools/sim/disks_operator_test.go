package sim

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/operate"
)

// The operator gives no override, but does all else that the commands allow or advise, through any entry.

// statusAt has the report of each node that answers an entry.
func (s *stage) statusAt(entry *machine) (status schema.ClusterStatus) {
	for _, m := range ask(entry.process, (*node.Node).Members) {
		status.Nodes = append(status.Nodes, schema.NodeStatus{Member: m})
	}
	left := len(status.Nodes)
	for i, n := range status.Nodes {
		entry.operate(func(at *node.Node, done func(*call.Error)) {
			at.Query(n.Name, nil, func(_ []byte, err *call.Error) { done(err) })
		}, func(err *call.Error) {
			if left--; err != nil {
				status.Nodes[i].Error = err.Detail
			}
		})
	}
	if !s.within(progressWithin, func() bool { return left == 0 }) {
		s.failf("status at %s never ends", entry.Name)
	}
	for i, n := range status.Nodes {
		if m := s.byName[n.Name]; n.Error == "" && m.process != nil {
			status.Nodes[i].Status = new(m.status())
		}
	}
	return status
}

func (s *stage) anyEntry() *machine {
	return pick(s.rand, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process == nil || m.status().Isolated })...)
}

func plainStatus(status schema.ClusterStatus) operate.Health { return operate.Diagnose(status, nil) }

// passesGate is `status --wait`.
func (s *stage) passesGate(limit time.Duration, diagnose func(schema.ClusterStatus) operate.Health) (last operate.Health, passed bool) {
	calm := 0
	for end := s.now + limit; calm < 3 && s.now < end; s.pass(200 * ms) {
		if last, calm = diagnose(s.statusAt(s.anyEntry())), calm+1; !last.Healthy {
			calm = 0
		}
	}
	return last, calm == 3
}

func (s *stage) awaitGate(limit time.Duration, diagnose func(schema.ClusterStatus) operate.Health) {
	if last, passed := s.passesGate(limit, diagnose); !passed {
		s.failf("stuck: after %v, status says %v", limit, last.Problems)
	}
}

// giveUpTheSilent cuts some nodes from a regional, or from all, and has that regional give up each of them.
func (s *stage) giveUpTheSilent() {
	entry := pick(s.rand, s.allOf(member.Regional)...)
	silent := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == entry || s.chance(0.65) })
	for _, m := range silent {
		if m.oldDisk = true; s.chance(0.3) {
			s.drop(entry, m)
			s.drop(m, entry)
		} else {
			s.isolate(m)
		}
	}
	s.pass(s.upTo(3 * time.Second))
	for some := range slices.Chunk(silent, 1+s.rand.IntN(3)) {
		s.removeDead(entry, some...)
	}
	s.heal()
	s.pass(5 * time.Second) // for a removal whose outcome was unknown
	s.setStanding(member.Active, silent...)
}

// giveUpAmidAMove does so while the group is on its way to any three nodes.
func (s *stage) giveUpAmidAMove() {
	var next []*machine
	for _, i := range s.rand.Perm(len(s.machines))[:3] {
		next = append(next, s.machines[i])
	}
	s.voter(s.g, next...)
	s.pass(s.upTo(1500 * ms))
	s.giveUpTheSilent()
}

// replaceDiskBesideRot replaces a disk, while another has lost a group's values unnoticed.
func (s *stage) replaceDiskBesideRot() {
	s.pass(2 * time.Second)
	rotten := pick(s.rand, s.machines...)
	if voter := rotten.disk.voterOf(s.g.Group); voter != nil {
		s.stopCleanly(rotten) // as to cut a bad block out
		rotten.spoilt = true
		for _, key := range rotten.disk.keysUnder(slotPrefix(voter.Slot)) {
			rotten.disk.keys.Delete(key)
		}
	}
	pick(s.rand, s.machines...).replaceDisk(newDisk())
	s.heal()
}

// cutOffAnEdge gives that edge, and all other nodes.
func (s *stage) cutOffAnEdge() (out *machine, others []*machine) {
	out = pick(s.rand, s.allOf(member.Edge)...)
	s.isolate(out)
	return out, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == out })
}

// replaceBoxBesideAnEdge drains and removes an edge while another is out, and starts a new box under its name.
func (s *stage) replaceBoxBesideAnEdge() {
	_, others := s.cutOffAnEdge()
	m := pick(s.rand, slices.DeleteFunc(others, func(m *machine) bool { return m.Kind != member.Edge })...)
	if !s.drain(m, repairWithin) {
		s.failf("stuck: the drain of %s doesn't end: %+v", m.Name, m.status())
	}
	m.oldDisk = true
	s.setStanding(member.RemovedDrained, m)
	m.replaceDisk(newDisk())
	s.setStanding(member.Active, m)
	s.heal()
}

var advisedRemoval = regexp.MustCompile(`this frees them: tagalong remove --dead (\w+)`)

// restartGate is `status --wait --restarted`.
func restartGate(restarted, out *machine) func(schema.ClusterStatus) operate.Health {
	return func(status schema.ClusterStatus) operate.Health {
		health, _ := operate.DiagnoseRestart(status, nil, restarted.Domain, out.Name)
		return health
	}
}

// rollBesideAnEdge restarts, boots or kills each node while an edge is out. The gate must open after each, with no disk given up.
func (s *stage) rollBesideAnEdge() {
	out, others := s.cutOffAnEdge()
	for _, m := range others {
		pick(s.rand, func(m *machine) { s.restartCleanly(m) }, s.bootCleanly, s.bootCleanly, s.restart)(m)
		s.awaitGate(repairWithin, restartGate(m, out))
	}
	s.heal()
}

// cutPowerBesideAnEdge is a rollout in which machines also crash. Only such a crash may keep the gate shut until its advice is taken.
func (s *stage) cutPowerBesideAnEdge() {
	out, others := s.cutOffAnEdge()
	crashed := false
	for _, m := range others {
		pick(s.rand, func(m *machine) { s.restartCleanly(m) }, s.bootCleanly, s.restart, func(m *machine) {
			s.keepsMemory, crashed = false, true
			s.restart(m)
			s.keepsMemory = true
		})(m)
		gate := restartGate(m, out)
		if last, passed := s.passesGate(progressWithin, gate); !passed {
			if advice := advisedRemoval.FindStringSubmatch(fmt.Sprint(last.Problems)); advice != nil {
				if !crashed || advice[1] != out.Name {
					s.failf("status advises a needless removal: %v", last.Problems)
				}
				out.oldDisk = true
				if refusals := s.removeDead(s.anyEntry().nearestRegional(), out); refusals != nil {
					s.failf("the removal that status advises is refused: %v", refusals)
				}
			}
			s.awaitGate(repairWithin, gate)
		}
	}
	s.heal()
	s.setStanding(member.Active, out)
}

var _ = disksStories.tell(story{"a rollout ends beside an edge that is out, with no disk given up", strict, func(s *stage) {
	s.remember()
	for range 3 {
		s.g = s.addGroup(strict.function, strict.level)
		s.mustWriteAt(pick(s.rand, s.machines...), progressWithin)
		s.awaitGate(repairWithin, plainStatus)
		s.rollBesideAnEdge()
	}
}, []string{"a peer that is back is still restarting"}})

var _ = disksStories.tell(story{"an operator does whatever the commands allow", strict, func(s *stage) {
	s.remember()
	for range 3 {
		s.g = s.addGroup(strict.function, strict.level)
		s.mustWriteAt(pick(s.rand, s.machines...), progressWithin)
	}
	for range 4 {
		s.g = pick(s.rand, s.groups...)
		s.mustWriteAt(pick(s.rand, s.machines...), progressWithin)
		s.awaitGate(repairWithin, plainStatus)
		pick(s.rand, s.giveUpTheSilent, s.giveUpAmidAMove, s.replaceDiskBesideRot, s.replaceBoxBesideAnEdge, s.rollBesideAnEdge, s.cutPowerBesideAnEdge)()
	}
}, nil})
