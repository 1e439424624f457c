package replay

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/replay/report"
)

// scenario is a workload and the faults that it meets.
type scenario struct {
	name, about    string
	minAnswered    float64
	movement       game.Movement
	commute        bool
	flaky          bool                // it takes Config.Outages
	cast           func(*run) workload // nil for the game
	twist          func(*run) workload // plays the game in a way of its own
	faults         func(*run, *rand.Rand) outage.Plan
	movesPerMinute float64
	resize         func(*size)
}

// workload is what the players do.
type workload interface {
	groups() int
	// setup gives the calls to make before the clock starts. Each stage ends before the next begins.
	setup() []iter.Seq[*step]
	// play sends the timed calls, through run.playUntil and run.send.
	play()
	// forcedMove picks a group and a new owner for it. It may be called while play runs.
	forcedMove(r *rand.Rand, at time.Duration) (group call.Group, to int)
}

// preparer is a workload with something to do before its setup.
type preparer interface{ prepare() error }

// observer is a workload that is told of each call that is counted, under the ledger's lock.
type observer interface{ observe(*report.Outcome) }

// concluder is a workload with findings of its own, which it adds to the tally once all calls are counted.
type concluder interface{ conclude() }

var scenarios = []*scenario{
	{name: "steady", about: "the game, with no faults", minAnswered: 0.99},
	{name: "flaky", about: "the game, while 2% of edges are paused or cut off", minAnswered: 0.95, flaky: true, faults: flaky},
	{name: "commute", about: "flaky, while commuters cross their metro", minAnswered: 0.95, flaky: true, faults: flaky, commute: true},
	{name: "day", about: "flaky, from cold: apps open and close at home, at work and at a stadium", minAnswered: 0.95, flaky: true, faults: flaky, movement: game.Daily},
	{name: "dither", about: "players flip between two sites; then half leave for good", minAnswered: 0.99, movement: game.Dithering},
	{name: "surge", about: "steady, while groups of 1 MiB are moved across their metro", minAnswered: 0.99, twist: newSurge, movesPerMinute: 240},
	{
		name: overloadScenario, about: "up to five times the calls that the cluster can take, a spike, and noisy neighbours", minAnswered: 0.1, twist: newOverload,
		resize: func(s *size) { s.players = max(s.players/4, 4000); s.rate = 5 * float64(s.players) },
	},
	{
		name: "hotspot", about: "50,000 groups are all called through one edge", minAnswered: 0.99, cast: newHotspot,
		resize: func(s *size) { s.players, s.rate, s.duration = 50_000, 5000, time.Minute },
	},
	{
		name: "park", about: "20,000 players arrive within two minutes and raid, while an edge is always out", minAnswered: 0.95,
		flaky: true, faults: flaky, movement: game.Gathering, twist: newPark,
		resize: func(s *size) { s.players, s.rate, s.duration = 20_000, 20_000, 3*time.Minute },
	},
	{
		name: "blackout", about: "a domain, a regional and the link between two metros fail in turn", minAnswered: 0.9,
		faults: func(r *run, random *rand.Rand) outage.Plan { return outage.Blackout(random, r.city.Nodes, r.Duration) },
	},
	{
		name: "chaos", about: "kills, pauses, partitions, wiped disks and forced moves, with retries and duplicates", minAnswered: 0.9,
		cast: newChaos, movesPerMinute: 240,
		faults: func(r *run, random *rand.Rand) outage.Plan { return outage.Chaos(random, r.city.Nodes, r.Duration) },
		resize: func(s *size) { s.players, s.rate, s.duration = 48, 400, 5*time.Minute },
	},
	{
		name: "handoff", about: "times forced moves of a group that is called every millisecond", minAnswered: 1, cast: newHandoff,
		resize: func(s *size) { s.players, s.rate, s.duration = 1, 1000, time.Minute },
	},
	{
		name: "failover", about: "times how soon an edge's groups answer again after it goes out", minAnswered: 0.99, cast: newFailover,
		faults: func(r *run, _ *rand.Rand) outage.Plan {
			return outage.InTurn(r.work.(*failover).victims(), 2*time.Second, 2*time.Second, r.Duration)
		},
		resize: func(s *size) { s.players, s.rate, s.duration = 24, 2400, 2*time.Minute },
	},
}

// Scenarios gives each scenario's name and what happens in it.
func Scenarios() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, s := range scenarios {
			if !yield(s.name, s.about) {
				return
			}
		}
	}
}

func findScenario(name string) (*scenario, error) {
	var names []string
	for _, s := range scenarios {
		if s.name == name {
			return s, nil
		}
		names = append(names, s.name)
	}
	return nil, fmt.Errorf("unknown scenario %q: use one of %s", name, strings.Join(names, ", "))
}
