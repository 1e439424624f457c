package sim

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// The operator gives no override, but does all else that the commands allow, through any regional.

// unhealthy is what a plain status would object to.
func (s *stage) unhealthy() string {
	for _, m := range s.machines {
		if m.process != nil && m.status().Unchecked {
			return m.Name + " is unchecked"
		}
	}
	return s.weakness()
}

func (s *stage) awaitHealthy() {
	for range 3 {
		s.await(repairWithin, s.unhealthy)
		s.pass(200 * ms)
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

// rollBesideAnEdge restarts each node while an edge is out, and waits at the gate after each.
func (s *stage) rollBesideAnEdge() {
	out := pick(s.rand, s.allOf(member.Edge)...)
	s.isolate(out)
	for _, m := range slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == out }) {
		s.restartCleanly(m)
		s.await(repairWithin, func() string {
			if status := m.status(); !status.Ready || status.UnderStrength > 0 || len(status.StoppedBy) > 0 {
				return "the rollout stops at " + m.Name
			}
			return ""
		})
	}
	s.heal()
}

var _ = disksStories.tell(story{"an operator does whatever the commands allow", strict, func(s *stage) {
	s.remember()
	for range 3 {
		s.g = s.addGroup(strict.function, strict.level)
		s.mustWriteAt(pick(s.rand, s.machines...), progressWithin)
	}
	for range 4 {
		s.g = pick(s.rand, s.groups...)
		s.mustWriteAt(pick(s.rand, s.machines...), progressWithin)
		s.awaitHealthy()
		pick(s.rand, s.giveUpTheSilent, s.giveUpTheSilent, s.replaceDiskBesideRot, s.rollBesideAnEdge)()
	}
}, nil})
