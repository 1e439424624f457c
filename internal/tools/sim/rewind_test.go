package sim

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/wire"
)

var firstTake = flag.Uint64("sim.first", 1, "the first take of the random stories")

// Claims, pledges and floors matter only while one group's few voters fail within a few round trips, and all else is quiet.
// A seed's faults are spread too widely for that, so these takes crowd them around one disk that goes back.
func TestADiskGoesBackAmidShortFaults(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]groupKind{"strict": strict, "bounded": bounded, "causal": causal} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstTake; seed < *firstTake+10**takes; seed++ {
				if failure := (story{kind: kind, play: rewind}).take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}

func rewind(s *stage) {
	voters := []*machine{s.owner, s.a, s.b}
	if s.chance(0.2) {
		voters = append(voters, s.c, s.d)
		s.settleOn(voters...)
	}
	victim, far := pick(s.rand, s.owner, s.a, s.a), s.byName["r1"]
	if s.g.level == call.Causal {
		s.useCopy(far)
		s.useCopy(victim)
	}
	voter := func() *machine { return pick(s.rand, s.owner, s.owner, victim, pick(s.rand, voters...)) }
	var lifts []func()
	send := func(r *request) {
		entry := pick(s.rand, far, far, s.owner, voter())
		s.stranger().attempt(r, entry, pick(s.rand, 50*ms, time.Second), func(call.Reply) {})
	}
	fault := func() {
		m, kind := voter(), pick(s.rand, wire.Update, wire.Ack, wire.Vouch, wire.Introduce, wire.Prepare, wire.Promise, wire.Offer, wire.Vote)
		switch s.rand.IntN(14) {
		case 0, 1, 2:
			send(s.put())
		case 3:
			send(s.dump())
		case 4:
			lifts = append(lifts, s.drop(m, pick(s.rand, anyone, voter()), kind))
		case 5:
			lifts = append(lifts, s.hold(m, pick(s.rand, anyone, voter()), kind))
		case 6:
			lifts = append(lifts, s.once(m.stallDisk()))
		case 7, 8:
			if len(lifts) > 0 {
				pick(s.rand, lifts...)()
			}
		case 9, 10:
			m.crash()
			m.start()
		case 11:
			m.campaign(s.g)
		case 12:
			m.bid(s.g)
		case 13:
			s.voter(s.g, append([]*machine{m}, slices.DeleteFunc(slices.Clone(voters), func(other *machine) bool { return other == m })...)...)
		}
		s.pass(s.upTo(pick(s.rand, 2*ms, 20*ms, 20*ms, 150*ms)))
	}
	faults := func(most int) {
		for range s.rand.IntN(most + 1) {
			fault()
		}
	}

	// Only a bare majority gets the writes, and the owner may never learn that.
	behind := voters[2 : 2+len(voters)/2]
	for _, m := range behind {
		s.drop(anyone, m, wire.Update)
	}
	if s.chance(0.5) {
		lifts = append(lifts, s.drop(s.a, s.owner, wire.Ack))
	}
	faults(2)
	copied := victim.disk.afterCrash(0)
	send(s.put())
	s.pass(s.upTo(40 * ms))
	faults(3)
	if s.chance(0.7) {
		s.drop(anyone, victim, wire.Update)
	}
	if s.chance(0.3) {
		lifts = append(lifts, s.drop(anyone, victim, wire.Vouch))
	}
	victim.replaceDisk(copied)
	victim.start()
	faults(10)
	for _, lift := range lifts {
		lift()
	}
	s.pass(s.upTo(300 * ms))

	// The majority that shares only the old copy with the first is then left to itself.
	rest := append([]*machine{victim}, behind...)
	victim.campaign(s.g)
	s.pass(s.upTo(40 * ms))
	s.heal()
	s.isolate(slices.DeleteFunc(voters, func(m *machine) bool { return slices.Contains(rest, m) })...)
	s.pass(500 * ms)
	s.do(pick(s.rand, rest...), s.put())
	s.do(pick(s.rand, rest...), s.dump())
}

// The same for a change of voters: whoever witnessed the victim's last votes may not be among the voters that its old copy names.
func TestADiskGoesBackAmidChangesOfVoters(t *testing.T) {
	t.Parallel()
	for seed := *firstTake; seed < *firstTake+10**takes; seed++ {
		if failure := (story{kind: strict, play: rewindAmidChanges}).take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func rewindAmidChanges(s *stage) {
	cast := []*machine{s.owner, s.a, s.b, s.c, s.d, s.byName["r1"]}
	anybody := func() *machine { return pick(s.rand, cast...) }
	victim, copied := pick(s.rand, s.a, s.b), newDisk()
	if s.chance(0.5) { // so that the owner is no witness
		s.drop(victim, anyone, wire.Ack)
	}
	steps := 1 + s.rand.IntN(4)
	for step, copyAt := 0, pick(s.rand, 0, s.rand.IntN(steps)); step < steps; step++ {
		if step == copyAt {
			copied = victim.disk.afterCrash(0)
		}
		s.drop(anybody(), pick(s.rand, anyone, s.owner, anybody()), pick(s.rand, wire.Ack, wire.Ack, wire.Update, wire.Handoff))
		edges, regional := []*machine{s.owner, s.a, s.c, s.d}, pick(s.rand, s.b, s.byName["r1"])
		s.rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
		s.voter(s.g, append(edges[:pick(s.rand, 2, 2, 4)], regional)...)
		// The last change is often cut short just as a config is written.
		number := func() uint64 { return cmp.Or(s.owner.disk.voterOf(s.g.Group), &core.Voter{}).Header.Config.Number }
		goal := number() + pick[uint64](s.rand, 1, 2, 2, 9)
		s.within(s.upTo(1500*ms), func() bool { return step == steps-1 && number() >= goal })
	}
	s.pass(pick(s.rand, 0, s.upTo(150*ms)))
	last := anybody()
	deposed := pick(s.rand, s.owner, s.owner, anybody())
	s.heal()
	s.isolate(deposed)
	s.drop(last, anyone, wire.Handoff)
	last.campaign(s.g)
	s.begin(last, s.put())
	s.pass(s.upTo(300 * ms))

	victim.replaceDisk(copied)
	s.heal()
	s.isolate(last)
	for _, m := range cast {
		if m != victim && m != deposed {
			s.drop(m, deposed, pick(s.rand, nil, []wire.Kind{wire.Prepare, wire.Update})...)
			s.drop(m, victim, wire.Prepare, wire.Update)
		}
	}
	s.pass(time.Second)
	anybody().campaign(s.g)
	s.do(deposed, s.put())
	s.do(victim, s.dump())
}
