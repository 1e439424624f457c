package placement_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func TestBirthPicksTheSetThatSuitsTheCity(t *testing.T) {
	for _, c := range []struct {
		name             string
		trips            city.RoundTrips
		policy           placement.Policy
		edges, regionals int
	}{
		{"far", city.Far, placement.Follow, 4, 1},
		{"no delay", noDelay, placement.Follow, 2, 1},
		{"regional", city.Far, placement.Regional, 0, 3},
	} {
		w := newWorld(t, c.trips, 96, c.policy)
		for _, edge := range w.edgesFrom(home) {
			voters := w.planner(edge).Birth()
			if w.count(voters, member.Edge) != c.edges || w.count(voters, member.Regional) != c.regionals {
				t.Errorf("%s: born at %s with %d edges of %d voters", c.name, w.member(edge).Name, w.count(voters, member.Edge), len(voters))
			}
		}
	}
}

func TestFollowsAFarCallerWithinAFewCalls(t *testing.T) {
	for _, trips := range []city.RoundTrips{city.Near, city.Far} {
		for _, level := range []call.Level{call.Strict, call.Bounded, call.Causal} {
			for _, gap := range []time.Duration{100 * time.Millisecond, time.Minute} {
				w := newWorld(t, trips, 96, placement.Follow)
				g := w.born(home, level)
				for range 30 {
					g.call(home, gap)
				}
				for range 5 {
					g.call(abroad, gap)
				}
				if g.delay(abroad) > onTime || g.moves != 1 {
					t.Errorf("%v, a call each %v: %v away after %d moves", level, gap, g.delay(abroad), g.moves)
				}
			}
		}
	}
}

func TestATravellersIdleGroupKeepsUp(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	path := w.edgesFrom(member.IDOf("n-e001"))
	g := w.born(path[0], call.Strict)
	for _, entry := range []member.ID{path[20], path[100], path[200], path[300], path[399]} {
		g.approach(entry, 30*time.Second)
		if g.delay(entry) > onTime {
			t.Errorf("%v away from %s", g.delay(entry), w.member(entry).Name)
		}
	}
}

func TestNothingMovesWithoutGain(t *testing.T) {
	w := newWorld(t, noDelay, 12, placement.Follow)
	g := w.born(home, call.Strict)
	for range 200 {
		entry := w.members[w.random.IntN(len(w.members))].ID
		for range 1 + w.random.IntN(30) {
			g.call(entry, 3*time.Second)
		}
	}
	if g.moves != 0 || len(g.Voters) != 3 {
		t.Errorf("%d moves, %d voters", g.moves, len(g.Voters))
	}
}

func TestCallersEverywhereDoNotDragAGroupAbout(t *testing.T) {
	for _, trips := range []city.RoundTrips{city.Near, city.Far} {
		w := newWorld(t, trips, 12, placement.Follow)
		g := w.born(home, call.Strict)
		for range 3000 {
			g.call(w.members[w.random.IntN(len(w.members))].ID, 100*time.Millisecond)
		}
		if g.moves > 3 {
			t.Errorf("%d moves in five minutes", g.moves)
		}
	}
}

func TestDitherIsIgnored(t *testing.T) {
	moves := map[placement.Policy]int{}
	for _, policy := range []placement.Policy{placement.Follow, placement.Greedy} {
		w := newWorld(t, city.Far, 96, policy)
		for _, edge := range w.edgesFrom(home) {
			sites := []member.ID{edge, w.edgesFrom(edge)[4]} // the nearest in another domain
			g := w.born(edge, call.Strict)
			for flip := range 40 {
				g.approach(sites[flip%2], 0)
				for range 1 + w.random.IntN(30) {
					g.call(sites[flip%2], time.Second)
				}
			}
			moves[policy] += g.moves
		}
	}
	if moves[placement.Follow]*20 > moves[placement.Greedy] {
		t.Errorf("moves: %v", moves)
	}
}

func TestPingPongSlowsDown(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	g := w.born(home, call.Strict)
	for flip := range 100 {
		for range 30 {
			g.call([]member.ID{abroad, home}[flip%2], 100*time.Millisecond)
		}
	}
	if g.moves == 0 || g.moves > 12 {
		t.Errorf("%d moves for 100 flips", g.moves)
	}
}

func TestBaselines(t *testing.T) {
	for policy, want := range map[placement.Policy]func(w *world, owner member.ID) bool{
		placement.Static: func(_ *world, owner member.ID) bool { return owner == home },
		placement.Greedy: func(_ *world, owner member.ID) bool { return owner == abroad },
		placement.Regional: func(w *world, owner member.ID) bool {
			return w.member(owner).Kind == member.Regional && w.member(owner).Metro == "south"
		},
	} {
		w := newWorld(t, city.Far, 96, policy)
		g := w.born(home, call.Strict)
		for range 5 {
			g.call(abroad, time.Second)
		}
		if !want(w, g.owner()) {
			t.Errorf("%s: owned by %s", policy, w.member(g.owner()).Name)
		}
		if got := w.planner(home).KeepsCopies(); got == (policy == placement.Regional) {
			t.Errorf("%s: an edge keeps copies: %v", policy, got)
		}
	}
}

func TestAForcedMoveIsLeftAloneForAWhile(t *testing.T) {
	for _, policy := range []placement.Policy{placement.Follow, placement.Greedy} {
		w := newWorld(t, city.Far, 96, policy)
		g := w.born(home, call.Strict)
		g.Voters = w.planner(g.owner()).Voter(abroad, g.Group)
		g.Tally.Pin(w.now)
		for range 50 {
			g.call(home, time.Second)
		}
		if g.owner() != abroad {
			t.Errorf("%s: moved while pinned", policy)
		}
		for range 20 {
			g.call(home, time.Second)
		}
		if g.delay(home) > onTime {
			t.Errorf("%s: never came back", policy)
		}
	}
}

func TestRepairReplacesOnlyTheLostVoter(t *testing.T) {
	for _, policy := range policies {
		for voter := 1; voter < 3; voter++ {
			w := newWorld(t, city.Far, 96, policy)
			g := w.born(home, call.Strict)
			before := g.Voters
			w.lost[before[voter]] = true
			g.Tally.Pin(w.now)
			plan, _ := g.decide()
			kept := slices.DeleteFunc(slices.Clone(g.Voters), func(id member.ID) bool { return !slices.Contains(before, id) })
			if plan.Reason != placement.ReasonRepair || len(g.Voters) != len(before) || len(kept) != len(before)-1 {
				t.Errorf("%s: %v became %v", policy, before, plan)
			}
		}
	}
}

func TestASystemGroupGrowsWithTheCluster(t *testing.T) {
	w := newWorld(t, city.Near, 12, placement.Follow)
	first := w.members[0].ID
	p := placement.NewPlanner(placement.Follow, first, w)
	g := placement.Group{System: true, Voters: []member.ID{first}}
	p.SetMembers(slices.Delete(slices.Clone(w.members), 1, 2))
	if plan, ok := p.Decide(g, 0); ok || p.SystemVoters(1, 3) != nil {
		t.Errorf("two regionals voter a system group: %v", plan)
	}
	p.SetMembers(w.members)
	plan, _ := p.Decide(g, 0)
	if w.count(plan.Voters, member.Regional) != 3 || plan.Voters[0] != first {
		t.Fatalf("planned %v", plan)
	}
	g.Voters, g.Dead = plan.Voters, plan.Voters[1:2]
	if plan, _ := p.Decide(g, 0); !slices.Contains(plan.Voters, g.Dead[0]) {
		t.Errorf("a wiped regional is not used again: %v", plan)
	}
}

func TestAFullNodeShedsWithinItsBudget(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	voters := w.planner(home).Voter(home, placement.Group{})
	w.full[home] = true
	for _, bytes := range []int64{100, 1 << 20} {
		shed, copied := 0, int64(0)
		for range 10_000 {
			w.now += time.Millisecond
			g := &group{world: w, Group: placement.Group{Level: call.Strict, Voters: voters, Bytes: bytes, Tally: &placement.Tally{}}}
			if g.call(home, 0); g.moves > 0 {
				t.Fatal("shed for a single call")
			}
			if g.call(home, 0); g.moves > 0 {
				shed++
				copied += bytes
				if slices.Contains(g.Voters, home) || g.delay(home) > onTime {
					t.Fatalf("shed to %v, %v away", g.Voters, g.delay(home))
				}
			}
		}
		if shed == 0 || shed > 2200 || copied > 48<<20 {
			t.Errorf("%d groups of %d bytes shed in 10 s", shed, bytes)
		}
	}
}

func BenchmarkBirth(b *testing.B) {
	w, home := newWorld(b, city.Far, 1200, placement.Follow), member.IDOf("n-e200")
	for _, name := range []string{"well", "full"} {
		b.Run(name, func(b *testing.B) {
			p := w.planner(home)
			for w.full[home] = name == "full"; b.Loop(); {
				p.Birth()
			}
		})
	}
}

func BenchmarkDecide(b *testing.B) {
	w := newWorld(b, city.Far, 1200, placement.Follow)
	edges := w.edgesFrom(member.IDOf("n-e200"))
	for _, c := range []struct {
		name    string
		entries []member.ID
		moves   bool
	}{{"one caller stays", edges[:1], false}, {"a crowd stays", edges[:30], false}, {"move", edges[399:], true}} {
		b.Run(c.name, func(b *testing.B) {
			g := w.born(edges[0], call.Strict)
			p := w.planner(g.owner())
			for i := 0; b.Loop(); i++ {
				w.now += 100 * time.Millisecond
				if c.moves {
					*g.Tally = placement.Tally{}
					g.Tally.Approach(c.entries[0], w.now)
				}
				g.Tally.Note(c.entries[i%len(c.entries)], w.now)
				p.Decide(g.Group, w.now)
			}
		})
	}
}

func TestSidestepsAnOutageOnlyIfCallsAreLate(t *testing.T) {
	for down, want := range map[int]int{1: 0, 2: 1} {
		w := newWorld(t, city.Far, 1200, placement.Follow)
		entry := member.IDOf("n-e200")
		g := w.born(entry, call.Strict)
		owner, silent := g.owner(), g.Voters[1:1+down]
		for _, id := range silent {
			w.down[id] = true
		}
		for range 5 {
			g.call(entry, time.Second)
		}
		if g.moves != want || g.owner() != owner || slices.Contains(g.Voters, silent[0]) == (want == 1) {
			t.Errorf("%d partners down: %d moves, to %v", down, g.moves, g.Voters)
		}
	}
}

func TestAnOwnerWithAQueueSidestepsNoOutageUntilThatIsOver(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	g := w.born(downtown, call.Strict)
	w.down[g.Voters[1]], w.down[g.Voters[2]] = true, true
	for want, wait := range []time.Duration{4 * time.Millisecond, 0} {
		for range 20 {
			w.planner(g.owner()).Feel(wait, 0, w.now)
		}
		for range 5 {
			g.call(downtown, time.Second)
		}
		if g.moves != want {
			t.Errorf("%d moves while calls wait for %v", g.moves, wait)
		}
	}
}

func TestManyWatchersAreNotMistakenForATraveller(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	edges := w.edgesFrom(member.IDOf("n-e200"))
	g := w.born(edges[0], call.Strict)
	for range 600 {
		g.approach(edges[w.random.IntN(len(edges))], time.Second)
	}
	if g.moves > 6 {
		t.Errorf("%d moves in ten minutes", g.moves)
	}
}

func TestAGroupFollowsItsCallerNextDoorOnlyIfThatPays(t *testing.T) {
	for _, c := range []struct {
		name  string
		calls int
		moves int
	}{{"idle", 1, 0}, {"busy", 60, 1}} {
		w := newWorld(t, city.Far, 96, placement.Follow)
		g := w.born(home, call.Strict)
		for range c.calls {
			g.call(home, time.Second)
		}
		entry := w.edgesFrom(home)[4]
		before := g.delay(entry)
		if g.approach(entry, time.Second); g.moves != c.moves || (g.delay(entry) < before) != (c.moves > 0) {
			t.Errorf("%s: %d moves, from %v to %v away", c.name, g.moves, before, g.delay(entry))
		}
	}
}

func TestACallerWhoWaversIsFollowedForItsCallsOnly(t *testing.T) {
	for calls, wait := range map[int]int{0: 5, 10: 0} {
		w := newWorld(t, city.Far, 96, placement.Follow)
		g := w.born(home, call.Strict)
		sites := []member.ID{home, w.edgesFrom(home)[4]}
		for flip := range 10 {
			if g.approach(sites[flip%2], 10*time.Second); flip == 8 {
				for range calls {
					g.call(home, time.Second)
				}
			}
		}
		g.approach(abroad, 10*time.Second)
		waited := 0
		for ; g.delay(abroad) > onTime && waited < 100; waited++ {
			g.call(abroad, 10*time.Second)
		}
		if waited != wait || g.moves != 1 {
			t.Errorf("after %d calls at home: %d moves, and %d calls from afar", calls, g.moves, waited)
		}
	}
}

func TestQueuesCauseFewMoves(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	w.queues = 30 * time.Millisecond
	moves := 0
	for _, edge := range w.edgesFrom(home) {
		g := w.born(edge, call.Strict)
		next := w.edgesFrom(edge)[4]
		if g.delay(next) < 13*time.Millisecond {
			g.approach(next, time.Second)
		}
		moves += g.moves
	}
	if moves > 4 { // of 32; it is 20 if the gauges are believed
		t.Errorf("%d idle groups moved, though their callers were in reach", moves)
	}
}

func TestNothingFollowsWhileAllAreStrained(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	g := w.born(home, call.Strict)
	for _, w.strain = range []time.Duration{100 * time.Millisecond, 0} {
		for range 20 {
			w.planner(g.owner()).Feel(w.strain, 0, w.now)
			g.call(w.edgesFrom(home)[20], time.Second)
		}
		if (g.moves == 0) != (w.strain > 0) {
			t.Errorf("%d moves at a strain of %v", g.moves, w.strain)
		}
	}
}

func TestOnlyALastingAndLonelyStrainIsPressure(t *testing.T) {
	const ms = time.Millisecond
	w := newWorld(t, city.Far, 96, placement.Follow)
	for i, step := range []struct {
		own, others time.Duration
		seconds     int
		pressed     bool
	}{
		{ms, ms, 5, false},
		{time.Second, ms, 1, false}, // a hiccup
		{ms, ms, 3, false},
		{80 * ms, 50 * ms, 10, false}, // all are overloaded
		{8 * ms, ms, 10, false},
		{20 * ms, ms, 5, true},
		{8 * ms, ms, 10, true},
		{4 * ms, ms, 3, false},
	} {
		w.strain = step.others
		var pressed, ever bool
		for range 40 * step.seconds {
			w.now += 25 * ms
			_, pressed = w.planner(home).Feel(step.own, 0, w.now)
			ever = ever || pressed
		}
		if pressed != step.pressed || ever && i < 5 {
			t.Errorf("step %d: pressed %v, at some time %v", i, pressed, ever)
		}
	}
}

func TestABusyCallerIsFollowedToAnyCell(t *testing.T) {
	for _, trips := range []city.RoundTrips{city.Near, city.Far} {
		w := newWorld(t, trips, 96, placement.Follow)
		for _, entry := range w.edgesFrom(home) {
			g := w.born(home, call.Strict)
			for range 100 {
				g.call(entry, 100*time.Millisecond)
			}
			if w.member(g.owner()).Domain != w.member(entry).Domain || g.moves > 2 {
				t.Errorf("called at %s: on %s after %d moves", w.member(entry).Name, w.member(g.owner()).Name, g.moves)
			}
		}
	}
}

func TestACellsSuccessorIsNextToItsStandby(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	for _, edge := range w.edgesFrom(home) {
		if successor := w.member(w.born(edge, call.Strict).Voters[1]); successor.Domain != w.member(edge).Domain {
			t.Errorf("%s is succeeded by %s", w.member(edge).Name, successor.Name)
		}
	}
}

func TestCallsThroughAStandbyDrawNoGroup(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	g := w.born(home, call.Strict)
	standby := w.edgesFrom(home)[slices.IndexFunc(w.edgesFrom(home), func(id member.ID) bool { return !slices.Contains(g.Voters, id) })]
	g.Voters[0], g.Voters[1] = g.Voters[1], g.Voters[0]
	w.down[home] = true
	successor := g.owner()
	for range 50 {
		g.call(standby, 100*time.Millisecond)
	}
	if g.owner() != successor {
		t.Errorf("moved to %s", w.member(g.owner()).Name)
	}
}

func TestAGroupIsBornAtItsEntry(t *testing.T) {
	for _, trips := range []city.RoundTrips{city.Near, city.Far} {
		w := newWorld(t, trips, 96, placement.Follow)
		for _, edge := range w.edgesFrom(home) {
			if owner := w.born(edge, call.Strict).owner(); owner != edge {
				t.Errorf("called at %s, born at %s", w.member(edge).Name, w.member(owner).Name)
			}
		}
	}
}

// Round trips within a domain are all alike, so noise in the gauges could voter any twin as the successor.
func TestANewGroupHasTheBestSuccessorForItsCallersStandby(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	for _, cell := range w.members {
		voters := w.planner(cell.ID).Birth()
		if cell.Kind != member.Edge || voters[0] != cell.ID {
			continue
		}
		twins := slices.DeleteFunc(slices.Clone(w.members), func(m member.Member) bool { return m.Domain != cell.Domain || m.ID == cell.ID })
		km := func(m member.Member) float64 { return member.Kilometres(cell.Lat, cell.Lon, m.Lat, m.Lon) }
		standby := slices.MinFunc(twins, func(a, b member.Member) int { return cmp.Compare(km(a), km(b)) })
		// The owner is out, so its successor needs two of the other three.
		inherited := func(successor member.ID) time.Duration {
			var trips []time.Duration
			for _, voter := range voters[2:] {
				trips = append(trips, w.roundTrip(successor, voter))
			}
			slices.Sort(trips)
			return w.roundTrip(standby.ID, successor) + trips[1]
		}
		if lost := inherited(voters[1]) - inherited(standby.ID); lost > time.Millisecond/2 {
			t.Errorf("born at %s with the heir %s, which is %v slower than its standby, %s", cell.Name, w.member(voters[1]).Name, lost, standby.Name)
		}
	}
}
