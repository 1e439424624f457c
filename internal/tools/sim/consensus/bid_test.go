package consensus

import (
	"cmp"
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A bid is open to harm for three message delays. These takes crowd rival bids, short faults and one old disk into that time.
func TestBidsAmidShortFaults(t *testing.T) {
	t.Parallel()
	for seed := *stage.FirstTake; seed < *stage.FirstTake+10**stage.Takes; seed++ {
		if failure := (stage.Story{Kind: stage.Strict, Play: rivalBids}).Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func rivalBids(s *stage.Stage) {
	voters := []*sim.Machine{s.Owner, s.A, s.D, s.C, s.B}
	s.SettleOn(voters...)
	voter := func() *sim.Machine { return sim.Pick(s.Rand, voters...) }
	victim, copied, lifts := voter(), (*sim.Disk)(nil), []func(){}
	for range 10 + s.Rand.IntN(30) {
		m, kind := voter(), sim.Pick(s.Rand, wire.Update, wire.Update, wire.Ack, wire.Prepare, wire.Promise, wire.Promise, wire.Promise)
		switch s.Rand.IntN(12) {
		case 0, 1, 2:
			m.Suspect(s.G)
			fallthrough
		case 3:
			s.Begin(m, sim.Pick(s.Rand, s.Put, s.Put, s.Dump)())
		case 4, 5:
			lifts = append(lifts, s.Drop(sim.Pick(s.Rand, m, stage.Anyone), voter(), kind))
		case 6:
			lifts = append(lifts, s.Hold(sim.Pick(s.Rand, m, stage.Anyone), voter(), kind))
		case 7:
			lifts = append(lifts, s.Once(m.StallDisk()))
		case 8:
			if len(lifts) > 0 {
				sim.Pick(s.Rand, lifts...)()
			}
		case 9:
			s.Restart(m)
		case 10:
			copied = cmp.Or(copied, victim.Disk.AfterCrash(0))
		case 11:
			if copied != nil && s.Stats["disks lost"] == 0 {
				victim.ReplaceDisk(copied)
				victim.Start()
			}
		}
		s.Pass(s.UpTo(sim.Pick(s.Rand, 2*ms, 6*ms, 6*ms, 40*ms)))
	}
	s.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	s.LeaveTo(voters[0], voters[3:]...)
}
