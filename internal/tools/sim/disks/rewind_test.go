package disks

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// Claims, pledges and floors matter only while one group's few voters fail within a few round trips, and all else is quiet.
// A seed's faults are spread too widely for that, so these takes crowd them around one disk that goes back.
func TestADiskGoesBackAmidShortFaults(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]sim.GroupKind{"strict": stage.Strict, "bounded": stage.Bounded, "causal": stage.Causal} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *stage.FirstTake; seed < *stage.FirstTake+10**stage.Takes; seed++ {
				if failure := (stage.Story{Kind: kind, Play: rewind}).Take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}

func rewind(s *stage.Stage) {
	voters := []*sim.Machine{s.Owner, s.A, s.B}
	if s.Chance(0.2) {
		voters = append(voters, s.C, s.D)
		s.SettleOn(voters...)
	}
	victim, far := sim.Pick(s.Rand, s.Owner, s.A, s.A), s.ByName["r1"]
	if s.G.Level == call.Causal {
		s.UseCopy(far)
		s.UseCopy(victim)
	}
	voter := func() *sim.Machine { return sim.Pick(s.Rand, s.Owner, s.Owner, victim, sim.Pick(s.Rand, voters...)) }
	var lifts []func()
	send := func(r *sim.Request) {
		entry := sim.Pick(s.Rand, far, far, s.Owner, voter())
		s.Stranger().Attempt(r, entry, sim.Pick(s.Rand, 50*ms, time.Second), func(call.Reply) {})
	}
	fault := func() {
		m, kind := voter(), sim.Pick(s.Rand, wire.Update, wire.Ack, wire.Vouch, wire.Introduce, wire.Prepare, wire.Promise, wire.Offer, wire.Vote)
		switch s.Rand.IntN(14) {
		case 0, 1, 2:
			send(s.Put())
		case 3:
			send(s.Dump())
		case 4:
			lifts = append(lifts, s.Drop(m, sim.Pick(s.Rand, stage.Anyone, voter()), kind))
		case 5:
			lifts = append(lifts, s.Hold(m, sim.Pick(s.Rand, stage.Anyone, voter()), kind))
		case 6:
			lifts = append(lifts, s.Once(m.StallDisk()))
		case 7, 8:
			if len(lifts) > 0 {
				sim.Pick(s.Rand, lifts...)()
			}
		case 9, 10:
			m.Crash()
			m.Start()
		case 11:
			m.Campaign(s.G)
		case 12:
			m.Bid(s.G)
		case 13:
			s.Voter(s.G, append([]*sim.Machine{m}, slices.DeleteFunc(slices.Clone(voters), func(other *sim.Machine) bool { return other == m })...)...)
		}
		s.Pass(s.UpTo(sim.Pick(s.Rand, 2*ms, 20*ms, 20*ms, 150*ms)))
	}
	faults := func(most int) {
		for range s.Rand.IntN(most + 1) {
			fault()
		}
	}

	// Only a bare majority gets the writes, and the owner may never learn that.
	behind := voters[2 : 2+len(voters)/2]
	for _, m := range behind {
		s.Drop(stage.Anyone, m, wire.Update)
	}
	if s.Chance(0.5) {
		lifts = append(lifts, s.Drop(s.A, s.Owner, wire.Ack))
	}
	faults(2)
	copied := victim.Disk.AfterCrash(0)
	send(s.Put())
	s.Pass(s.UpTo(40 * ms))
	faults(3)
	if s.Chance(0.7) {
		s.Drop(stage.Anyone, victim, wire.Update)
	}
	if s.Chance(0.3) {
		lifts = append(lifts, s.Drop(stage.Anyone, victim, wire.Vouch))
	}
	victim.ReplaceDisk(copied)
	victim.Start()
	faults(10)
	for _, lift := range lifts {
		lift()
	}
	s.Pass(s.UpTo(300 * ms))

	// The majority that shares only the old copy with the first is then left to itself.
	rest := append([]*sim.Machine{victim}, behind...)
	victim.Campaign(s.G)
	s.Pass(s.UpTo(40 * ms))
	s.Heal()
	s.Isolate(slices.DeleteFunc(voters, func(m *sim.Machine) bool { return slices.Contains(rest, m) })...)
	s.Pass(500 * ms)
	s.Do(sim.Pick(s.Rand, rest...), s.Put())
	s.Do(sim.Pick(s.Rand, rest...), s.Dump())
}

// The same for a change of voters: whoever witnessed the victim's last votes may not be among the voters that its old copy names.
func TestADiskGoesBackAmidChangesOfVoters(t *testing.T) {
	t.Parallel()
	for seed := *stage.FirstTake; seed < *stage.FirstTake+10**stage.Takes; seed++ {
		if failure := (stage.Story{Kind: stage.Strict, Play: rewindAmidChanges}).Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func rewindAmidChanges(s *stage.Stage) {
	cast := []*sim.Machine{s.Owner, s.A, s.B, s.C, s.D, s.ByName["r1"]}
	anybody := func() *sim.Machine { return sim.Pick(s.Rand, cast...) }
	victim, copied := sim.Pick(s.Rand, s.A, s.B), sim.NewDisk()
	if s.Chance(0.5) { // so that the owner is no witness
		s.Drop(victim, stage.Anyone, wire.Ack)
	}
	steps := 1 + s.Rand.IntN(4)
	for step, copyAt := 0, sim.Pick(s.Rand, 0, s.Rand.IntN(steps)); step < steps; step++ {
		if step == copyAt {
			copied = victim.Disk.AfterCrash(0)
		}
		s.Drop(anybody(), sim.Pick(s.Rand, stage.Anyone, s.Owner, anybody()), sim.Pick(s.Rand, wire.Ack, wire.Ack, wire.Update, wire.Handoff))
		edges, regional := []*sim.Machine{s.Owner, s.A, s.C, s.D}, sim.Pick(s.Rand, s.B, s.ByName["r1"])
		s.Rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
		s.Voter(s.G, append(edges[:sim.Pick(s.Rand, 2, 2, 4)], regional)...)
		// The last change is often cut short just as a config is written.
		number := func() uint64 { return cmp.Or(s.Owner.Disk.VoterOf(s.G.Group), &core.Voter{}).Header.Config.Number }
		goal := number() + sim.Pick[uint64](s.Rand, 1, 2, 2, 9)
		s.Within(s.UpTo(1500*ms), func() bool { return step == steps-1 && number() >= goal })
	}
	s.Pass(sim.Pick(s.Rand, 0, s.UpTo(150*ms)))
	last := anybody()
	deposed := sim.Pick(s.Rand, s.Owner, s.Owner, anybody())
	s.Heal()
	s.Isolate(deposed)
	s.Drop(last, stage.Anyone, wire.Handoff)
	last.Campaign(s.G)
	s.Begin(last, s.Put())
	s.Pass(s.UpTo(300 * ms))

	victim.ReplaceDisk(copied)
	s.Heal()
	s.Isolate(last)
	for _, m := range cast {
		if m != victim && m != deposed {
			s.Drop(m, deposed, sim.Pick(s.Rand, nil, []wire.Kind{wire.Prepare, wire.Update})...)
			s.Drop(m, victim, wire.Prepare, wire.Update)
		}
	}
	s.Pass(time.Second)
	anybody().Campaign(s.G)
	s.Do(deposed, s.Put())
	s.Do(victim, s.Dump())
}
