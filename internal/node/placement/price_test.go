package placement_test

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

var downtown, farSouth = member.IDOf("n-e200"), member.IDOf("s-e200")

func TestAGroupWithAFewCallsStaysNextDoor(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	for _, c := range []struct{ calls, moves int }{{15, 0}, {60, 1}} {
		g := w.born(downtown, call.Strict)
		for range c.calls {
			g.call(downtown, time.Second)
		}
		if g.approach(g.Voters[1], time.Second); g.moves != c.moves {
			t.Errorf("%d moves, and not %+v", g.moves, c)
		}
	}
}

func TestALargeBusyGroupKeepsItsVotersUnlessCallsAreLate(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	edges, copies := w.edgesFrom(downtown), map[int64]int{}
	for _, bytes := range []int64{4 << 10, 400 << 10} {
		g := w.born(downtown, call.Causal)
		g.Bytes = bytes
		for i := range 12_000 {
			before := g.Voters
			g.call(edges[i/600+w.random.IntN(3)], 50*time.Millisecond)
			copies[bytes] += len(slices.DeleteFunc(slices.Clone(g.Voters), func(id member.ID) bool { return slices.Contains(before, id) }))
		}
		for range 30 {
			g.call(farSouth, 30*time.Second)
		}
		if g.delay(farSouth) > onTime {
			t.Errorf("a group of %d bytes stays %v away", bytes, g.delay(farSouth))
		}
	}
	if copies[4<<10] == 0 || copies[400<<10] > 0 {
		t.Errorf("new voters, by size: %v", copies)
	}
}

func TestALargeGroupSidestepsAnOutageOnlyIfItIsBusy(t *testing.T) {
	for calls, want := range map[int]int{5: 0, 100: 1} {
		w := newWorld(t, city.Far, 1200, placement.Follow)
		g := w.born(downtown, call.Strict)
		g.Bytes, w.down[g.Voters[1]], w.down[g.Voters[2]] = 1<<20, true, true
		for range calls {
			g.call(downtown, 100*time.Millisecond)
		}
		if g.moves != want {
			t.Errorf("%d moves for %d calls", g.moves, calls)
		}
	}
}

func TestAnIdleGroupKeepsNearerWhereCallsWaitLonger(t *testing.T) {
	const sync, waits = 3400 * time.Microsecond, 6 * time.Millisecond
	w := newWorld(t, city.Far, 1200, placement.Follow)
	for range 1000 {
		w.planner(downtown).NoteSync(sync)
	}
	for _, entry := range w.edgesFrom(downtown) {
		g := w.born(downtown, call.Strict)
		if g.approach(entry, time.Second); g.delay(entry)+waits > call.UsualAllowance {
			t.Fatalf("it stays %v away from %s", g.delay(entry), w.member(entry).Name)
		}
	}
}

func TestSyncsThatALoadHasSlowedMoveNoGroup(t *testing.T) {
	moves := func(loaded time.Duration) (moves int) {
		w := newWorld(t, city.Far, 1200, placement.Follow)
		for _, sync := range []time.Duration{time.Millisecond, loaded} {
			for range 1000 {
				w.planner(downtown).NoteSync(sync)
			}
		}
		for _, entry := range w.edgesFrom(downtown)[:100] {
			g := w.born(downtown, call.Strict)
			g.approach(entry, time.Second)
			moves += g.moves
		}
		return moves
	}
	if usual, loaded := moves(time.Millisecond), moves(4*time.Millisecond); loaded != usual {
		t.Errorf("%d groups move, and %d with the same disk and no load", loaded, usual)
	}
}

func TestACallerWhoseReturnsGoUnannouncedIsNoCrowd(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	g := w.born(home, call.Strict)
	sites := []member.ID{home, g.Voters[1]}
	for flip := range 12 {
		entry := sites[flip%2]
		if g.now += 3 * time.Second; flip < 2 {
			g.approach(entry, 0)
		}
		w.planner(g.owner()).NoteReturn(g.Tally, entry, g.now)
		g.call(entry, 0)
	}
	if g.approach(abroad, 3*time.Second); g.delay(abroad) > onTime {
		t.Errorf("its group stays %v away", g.delay(abroad))
	}
}

func TestOnNoisyHostsAnIdleGroupFollowsAPlayerWhoTurnsUpButNoTraveller(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	edges := w.edgesFrom(downtown)
	far := edges[len(edges)-1]
	beside := w.edgesFrom(far)[1]
	for _, c := range []struct {
		noise        float64
		from         member.ID
		calls, moves int
	}{{0, beside, 0, 1}, {1, beside, 0, 0}, {1, beside, 3, 1}, {1, downtown, 0, 1}, {1, 0, 0, 1}} {
		g := w.born(downtown, call.Strict)
		g.Noise = c.noise
		g.Tally.Approach(c.from, g.now)
		g.approach(far, time.Minute)
		for range c.calls {
			g.call(far, time.Second)
		}
		if g.moves != c.moves {
			t.Errorf("%d moves, and not %+v", g.moves, c)
		}
	}
}

func TestOnlyAGroupThatIsCalledIsEscorted(t *testing.T) {
	w := newWorld(t, city.Far, 1200, placement.Follow)
	edges := w.edgesFrom(downtown)
	far := edges[len(edges)-1]
	line := w.edgesFrom(far)
	for _, called := range []bool{false, true} {
		g := w.born(downtown, call.Strict)
		for _, entry := range []member.ID{line[150], line[70], line[20], far} {
			if g.now += time.Minute; called {
				g.Tally.Note(entry, g.now)
			} else {
				g.Tally.Approach(entry, g.now)
			}
		}
		if _, escorted := w.planner(downtown).Escort(g.Group, g.now); escorted != called {
			t.Errorf("called: %v, escorted: %v", called, escorted)
		}
	}
}
