package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func (w *world) checkVoters(t *testing.T, voters, before []member.ID) {
	t.Helper()
	domains := map[string]int{}
	for i, id := range voters {
		m := w.member(id)
		if domains[m.Domain]++; m.Standing != member.Active || domains[m.Domain] > len(voters)/2 || slices.Index(voters, id) != i {
			t.Fatalf("%s, %s, in %s, has a voter among %v", m.Name, m.Standing, m.Domain, voters)
		}
		if before != nil && (w.lost[id] || w.down[id] && !slices.Contains(before, id)) {
			t.Fatalf("%s is down and was given a voter", m.Name)
		}
	}
	regionals := w.count(voters, member.Regional)
	if len(voters) != 3 && len(voters) != 5 || regionals == 0 || w.policy == placement.Regional && regionals != len(voters) {
		t.Fatalf("%d voters, %d of them regionals", len(voters), regionals)
	}
}

// wander plays random calls and faults against one group, checks each plan, and gives them all.
func wander(t *testing.T, seed uint64, shuffle bool) (plans []placement.Plan) {
	r := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(t, []city.RoundTrips{city.Near, city.Far, noDelay}[seed%3], []int{9, 12, 40, 96}[r.IntN(4)], policies[r.IntN(4)])
	var ids []member.ID
	for _, m := range w.members {
		ids = append(ids, m.ID)
	}
	if shuffle {
		slices.Reverse(w.members)
	}
	pick := func() member.ID { return ids[r.IntN(len(ids))] }
	g := w.born(pick(), call.Level(1+r.IntN(3)))
	w.checkVoters(t, g.Voters, nil)
	entry := pick()
	for range 300 {
		voter := g.Voters[r.IntN(len(g.Voters))]
		victim := []member.ID{voter, pick()}[r.IntN(2)]
		switch r.IntN(40) {
		case 0:
			w.down[victim] = victim != g.owner()
		case 1:
			w.lost[victim] = victim != g.owner()
		case 2:
			w.full[victim] = true
		case 3:
			if voter != g.owner() {
				g.Dead = []member.ID{voter}
			}
		case 4:
			if w.member(victim).Kind == member.Edge {
				w.member(victim).Standing = member.Draining
				if victim != g.owner() && r.IntN(2) == 0 {
					w.member(victim).Standing = member.Removed
				}
				clear(w.planners)
			}
		case 5, 6, 7:
			clear(w.down)
			clear(w.lost)
			clear(w.full)
		case 8, 9, 10, 11, 12:
			entry = pick()
			g.Tally.Approach(entry, w.now)
		}
		w.now += time.Duration(r.IntN(5000)) * time.Millisecond
		g.Tally.Note(entry, w.now)
		before := g.Voters
		if plan, ok := g.decide(); ok {
			w.checkVoters(t, plan.Voters, before)
			plans = append(plans, plan)
		}
		if len(w.down)+len(w.lost) == 0 {
			w.checkVoters(t, g.Voters, nil)
			if g.Dead != nil {
				t.Fatalf("a dead voter among %v was not repaired", g.Voters)
			}
		}
	}
	return plans
}

func TestEveryPlanIsSoundAndDeterministic(t *testing.T) {
	reasons := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			plans := wander(t, seed, false)
			if fmt.Sprint(plans) != fmt.Sprint(wander(t, seed, true)) {
				t.Error("the order of members changes the plans")
			}
			for _, plan := range plans {
				reasons[plan.Reason]++
			}
		})
	}
	if len(reasons) < 6 {
		t.Errorf("not every kind of plan was reached: %v", reasons)
	}
}

func TestSmallClustersVoterAGroupIfAnyCan(t *testing.T) {
	for _, c := range []struct {
		nodes  string // kind and domain of each; the first is asked
		voters int
	}{
		{"r1r2r3", 3}, {"r1r1r1", 3}, {"e1e1r2", 3}, {"e1e1e1r1r1r1", 3}, {"e1r1r2r3", 3}, {"r1e2e3", 3},
		{"e1e2e3", 0}, {"r1r2", 0}, {"r1", 0},
	} {
		w := &world{}
		for i := 0; i < len(c.nodes); i += 2 {
			kind := map[byte]member.Kind{'e': member.Edge, 'r': member.Regional}[c.nodes[i]]
			w.members = append(w.members, member.Member{
				ID: member.ID(i + 1), DiskID: 1, Standing: member.Active, Profile: member.Profile{Kind: kind, Domain: c.nodes[i+1 : i+2]},
			})
		}
		p := placement.NewPlanner(placement.Follow, 1, w)
		p.SetMembers(w.members)
		if voters := p.Birth(); len(voters) != c.voters {
			t.Errorf("%s: voters %v", c.nodes, voters)
		}
	}
}

func TestBirthGoesOnUnderPressureAndWithARegionalDown(t *testing.T) {
	for _, policy := range policies {
		w := newWorld(t, city.Far, 12, policy)
		w.down[member.IDOf("n-r1")] = true
		for _, m := range w.members {
			w.full[m.ID] = true
		}
		w.checkVoters(t, w.planner(home).Birth(), nil)
	}
}

func TestARemovedNodeCanStillBeAnEntry(t *testing.T) {
	w := newWorld(t, city.Far, 12, placement.Follow)
	w.member(home).Standing = member.Removed
	w.checkVoters(t, w.planner(home).Birth(), nil)
}

func TestNodesAgreeOnWatchersAndSystemVoters(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	one := w.planner(home)
	slices.Reverse(w.members)
	for i, m := range w.members {
		watchers := one.Watchers(m.ID)
		if len(watchers) != 2 {
			t.Fatalf("%s has watchers %v", m.Name, watchers)
		}
		for _, id := range watchers {
			if !slices.Contains(w.planner(id).Watched(), m.ID) || w.member(id).Domain == m.Domain {
				t.Errorf("%s is no watcher of %s", w.member(id).Name, m.Name)
			}
		}
		for _, id := range w.planner(m.ID).Birth() {
			if id != m.ID && !slices.Contains(one.Audience(m.ID), id) {
				t.Errorf("%s works with %s and would not be warned", w.member(id).Name, m.Name)
			}
		}
		voters, metros := one.SystemVoters(uint64(i), 3), map[string]bool{}
		for _, id := range voters {
			metros[w.member(id).Metro] = true
		}
		if !slices.Equal(voters, w.planner(m.ID).SystemVoters(uint64(i), 3)) || len(metros) != 3 || w.count(voters, member.Regional) != 3 {
			t.Errorf("system voters %v", voters)
		}
	}
}

func TestPredictsRoundTripsThatItCannotMeasure(t *testing.T) {
	for _, trips := range []city.RoundTrips{city.Near, city.Far, noDelay} {
		w := newWorld(t, trips, 1200, placement.Follow)
		p := w.planner(member.IDOf("n-e200"))
		if n := len(p.Neighbours()); n > 48 {
			t.Errorf("%d neighbours", n)
		}
		for range 2000 {
			a, b := w.members[w.random.IntN(len(w.members))].ID, w.members[w.random.IntN(len(w.members))].ID
			want := w.roundTrip(a, b)
			if got := p.RoundTrip(a, b); (got - want).Abs() > time.Millisecond+want/10 {
				t.Fatalf("%s to %s: predicted %v, not %v", w.member(a).Name, w.member(b).Name, got, want)
			}
		}
	}
}

func TestQueuesDoNotLengthenAPathButANewRouteDoes(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	p, peer := w.planner(home), w.edgesFrom(home)[5]
	quiet := p.RoundTrip(home, peer)
	for range 300 {
		p.Observe(peer, quiet+time.Duration((2+30*w.random.ExpFloat64())*float64(time.Millisecond)), 0)
		if got := p.RoundTrip(home, peer); (got - quiet).Abs() > quiet/100 {
			t.Fatalf("under load, %v became %v", quiet, got)
		}
	}
	for _, path := range []time.Duration{40 * time.Millisecond, 2 * time.Millisecond} {
		for range 8 {
			p.Observe(peer, path+time.Duration(w.random.Int64N(int64(time.Millisecond))), 0)
		}
		if got := p.RoundTrip(home, peer); got < path || got > path+time.Millisecond {
			t.Errorf("a path of %v is taken for %v", path, got)
		}
	}
}

func TestAStandingQueueDoesNotLengthenAPath(t *testing.T) {
	const strain, wait = 6 * time.Millisecond, 15 * time.Millisecond
	w := newWorld(t, city.Far, 96, placement.Follow)
	p, peer := w.planner(home), w.edgesFrom(home)[5]
	quiet := p.RoundTrip(home, peer)
	for range 1000 {
		p.Observe(peer, quiet+wait, strain)
	}
	if got := p.RoundTrip(home, peer); (got - quiet).Abs() > quiet/100 {
		t.Errorf("%v became %v", quiet, got)
	}
}

func TestATallyIsSmall(t *testing.T) {
	if size := unsafe.Sizeof(placement.Tally{}); size > 120 {
		t.Errorf("%d bytes", size)
	}
}

func FuzzReadTally(f *testing.F) {
	var tally placement.Tally
	tally.Approach(abroad, time.Second)
	tally.Note(abroad, time.Minute)
	f.Add(tally.Append(nil, time.Hour))
	f.Add([]byte{1, 2, 3})
	f.Add(append([]byte{1}, slices.Repeat([]byte{0xff}, 200)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		w := newWorld(t, city.Far, 40, placement.Follow)
		g := w.born(home, call.Strict)
		*g.Tally = placement.ReadTally(b, 0)
		sent := g.Tally.Append(nil, 0)
		if again := placement.ReadTally(sent, time.Hour); !slices.Equal(again.Append(nil, time.Hour), sent) {
			t.Error("a tally depends on its reader's clock")
		}
		for range 40 {
			g.call(abroad, time.Minute)
		}
		if g.delay(abroad) > onTime {
			t.Error("a garbled tally strands its group")
		}
	})
}
