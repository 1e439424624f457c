package outages

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAClusterCalmsThoughItsStrainsGoOn(t *testing.T) {
	t.Parallel()
	for strains, eachNode := range map[string]float64{ // messages a second that they may add
		"cut pairs, hosts stall": 2, "nodes flap, nodes flap": 2, "a node is gone, a link flaps": 2, "the directory is gone": sim.CalmMessages,
	} {
		t.Run(strains, func(t *testing.T) {
			t.Parallel()
			w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), stage.TraceOf(1))
			if failure := w.Try(func() {
				w.Found()
				if added := w.PlayStrain(strings.Split(strains, ", ")...); added > eachNode*float64(len(w.Machines)) {
					w.Failf("the strains add %.0f messages a second", added)
				}
			}); failure != "" {
				t.Error(failure)
			}
		})
	}
}

func TestAClusterWithAFeedCalmsWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 5, 1)), rand.New(rand.NewPCG(1, 1)), stage.TraceOf(1))
	w.StrainsAFeed = true
	var added float64
	failure := w.Try(func() {
		w.Found()
		added = w.PlayStrain("the directory is gone")
	})
	if failure != "" && !strings.Contains(failure, "after the last call") {
		t.Fatal(failure)
	}
	knownbug.Shows(t, "work-goes-on-without-the-directory", func() error {
		if failure == "" && added <= sim.CalmMessages*float64(len(w.Machines)) {
			return nil
		}
		return fmt.Errorf("the strain adds %.0f messages a second. %s", added, failure)
	})
}

const groupsOfACell = 40

// inTown plays a scene among twelve edges that each own some groups.
func inTown(t *testing.T, play func(town *stage.Town, edges []*sim.Machine, players [][]*stage.Player)) {
	t.Parallel()
	town := stage.NewTown(12, 1)
	if failure := town.Try(func() {
		town.Open()
		edges := (&stage.Stage{World: town.World}).AllOf(member.Edge)
		var players [][]*stage.Player
		for _, edge := range edges {
			players = append(players, nil)
			for range groupsOfACell {
				town.Born++
				p := &stage.Player{Group: stage.Named("kv", edge.Name+strings.Repeat("x", len(players[len(players)-1])))}
				town.Call(p, edge, "add", func(time.Duration) {})
				players[len(players)-1] = append(players[len(players)-1], p)
				town.Pass(2 * ms)
			}
		}
		town.Pass(10 * time.Second)
		play(town, edges, players)
	}); failure != "" {
		t.Error(failure)
	}
}

func cutPair(w *sim.World, a, b *sim.Machine) {
	w.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from == a && to == b || from == b && to == a }})
}

func takeoversAndRepairs(w *sim.World) (n uint64) {
	for _, m := range w.Machines {
		counters := stage.Status(m).Counters
		n += counters.Takeovers + counters.Repairs
	}
	return n
}

func TestABrokenLinkCostsNoGroupItsOwnerOrAVoter(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, _ [][]*stage.Player) {
		before := takeoversAndRepairs(town.World)
		cutPair(town.World, edges[0], town.Standby(edges[0]))
		town.Pass(80 * time.Second)
		if changes := takeoversAndRepairs(town.World) - before; changes > 0 {
			town.Failf("%d takeovers and repairs", changes)
		}
		if weakness := town.Weakness(); weakness != "" {
			town.Failf("%s", weakness)
		}
	})
}

// Those behind the broken links have missed the node for long, and may be the first to say so.
func TestAShortOutageBesideTwoBrokenLinksIsNoLoss(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, _ [][]*stage.Player) {
		out, before := edges[0], takeoversAndRepairs(town.World)
		abroad := slices.DeleteFunc(slices.Clone(edges), func(m *sim.Machine) bool { return m.Domain == out.Domain })
		slices.SortStableFunc(abroad, func(a, b *sim.Machine) int {
			return cmp.Compare(town.City.RoundTrip(out.Profile, a.Profile), town.City.RoundTrip(out.Profile, b.Profile))
		})
		cutPair(town.World, out, abroad[0])
		cutPair(town.World, out, abroad[1])
		town.Pass(time.Minute)
		town.Net.Lag = func(from, _ *sim.Machine, _ int) time.Duration {
			if slices.Contains(abroad[:2], from) {
				return 0
			}
			return 30 * ms
		}
		town.After(8*time.Second, out.Pause())
		town.Pass(15 * time.Second)
		if changes := takeoversAndRepairs(town.World) - before; changes > 0 {
			town.Failf("%d takeovers and repairs", changes)
		}
	})
}

var _ = Stories.Tell(stage.Story{Name: "an owner with a timer loses its link to its successor", Kind: stage.Posting, Play: func(s *stage.Stage) {
	s.Write(s.G.Group, "arm", sim.Argument{Key: "soon", N: 8, Lat: 1000})
	before := takeoversAndRepairs(s.World)
	s.Drop(s.Owner, s.A)
	s.Drop(s.A, s.Owner)
	s.Pass(15 * time.Second)
	if after := takeoversAndRepairs(s.World); after > before {
		s.Failf("the group was taken over %d times, with no call", after-before)
	}
}})

func TestADomainsReturnAuditsNoOtherNode(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, _ [][]*stage.Player) {
		away := slices.DeleteFunc(slices.Clone(edges), func(m *sim.Machine) bool { return m.Domain != edges[0].Domain })
		returns := (&stage.Stage{World: town.World}).Isolate(away...)
		town.Pass(50 * time.Second)
		returns()
		const span = 20 * time.Second
		if _, kinds := town.Chatter(span); kinds["call"]*span.Seconds() > float64(groupsOfACell*len(edges)) {
			town.Failf("the messages of a second are %v", kinds)
		}
	})
}

func TestGroupsAreNotCheckedAgainWhileEdgesFlap(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, players [][]*stage.Player) {
		town.Flap(edges[:4], 4*time.Second, 3*time.Second, 4*time.Second, (*sim.Machine).Pause)
		for i, edge := range edges {
			for _, p := range players[i] {
				town.Send(edge, call.Request{Group: p.Group, Method: "add", Argument: sim.Encode(sim.Argument{Key: "n", N: 1})}, func(call.Reply) {})
				town.Pass(20 * ms)
			}
		}
		town.Pass(30 * time.Second)
		if _, kinds := town.Chatter(30 * time.Second); kinds["lagcheck"] > 0 {
			town.Failf("%.1f checks a second, long after the last write", kinds["lagcheck"])
		}
	})
}

func TestAClusterOnHostsThatStallRestsAgain(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, players [][]*stage.Player) {
		town.Flap(edges, 5*time.Second, 60*ms, 250*ms, (*sim.Machine).Pause)
		frames := func() int64 {
			before := stage.WorkDone(town.World)
			town.Pass(20 * time.Second)
			return stage.WorkDone(town.World).Minus(before).Frames
		}
		resting := frames()
		for range 10 {
			for i, edge := range edges {
				town.Call(players[i][0], edge, "get", func(time.Duration) {})
			}
			town.Pass(300 * ms)
		}
		town.Pass(15 * time.Second)
		if after := frames(); after > resting*3/2 {
			town.Failf("%d frames, and %d under the same stalls before the calls", after, resting)
		}
	})
}

func TestNoOutageOfARegionalHasTheTableOfOwnersCopied(t *testing.T) {
	inTown(t, func(town *stage.Town, edges []*sim.Machine, _ [][]*stage.Player) {
		const usualBytes = 100
		copies := 0
		town.Net.Posted = func(from, _ *sim.Machine, m wire.Message, _ bool) {
			if m.Kind() == wire.Owners && len(wire.Encode(m)) > usualBytes {
				copies++
			}
		}
		regionals := (&stage.Stage{World: town.World}).AllOf(member.Regional)
		town.Pass(5 * time.Second)
		for _, pause := range []time.Duration{900 * ms, 6 * time.Second} {
			for _, m := range regionals {
				town.After(pause, m.Pause())
				town.Pass(pause + 3*time.Second)
			}
		}
		if copies > 0 {
			town.Failf("%d pages were sent, though no group has moved", copies)
		}
		town.Populate(edges[0], groupsOfACell)
		if copies < len(edges) {
			town.Failf("only %d edges hear of new groups", copies)
		}
	})
}
