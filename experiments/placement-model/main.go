// Command placement-model plays replay's own players and outages against real Planners, with arithmetic in place of nodes.
// A five-minute town takes seconds. README.md says what it assumes.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/trace"
)

var (
	cityName = flag.String("city", "far-town", "a built-in city")
	scenario = flag.String("scenario", "commute", "commute, flaky or dither")
	policies = flag.String("policies", "follow", "a list of follow, static, regional, greedy and oracle")
	tracks   = flag.String("trace", "", "a file of recorded movement, played in a minute by players who call five times a second")
	seed     = flag.Uint64("seed", 1, "the first seed")
	seeds    = flag.Int("seeds", 4, "how many seeds to pool")
	minutes  = flag.Int("minutes", 0, "replaces the length of a run")
	players  = flag.Int("players", 20_000, "a sample of the city's players; counts are scaled up to all of them")
	mixed    = flag.Bool("mixed", false, "edges of mixed sizes")
	toRegion = flag.Float64("edge-to-regional", 0, "replaces the city's round trip, in ms")
	perSec   = flag.Float64("rate", 0.15, "calls a second by a mean player")
	outShare = flag.Float64("out", 0.02, "the share of edges out in commute")
	domains  = flag.Bool("domains", false, "half of the downtime takes whole domains")
	syncTime = flag.Float64("sync", 0.9, "of a sync, in ms")
	detect   = flag.Duration("detect", 100*time.Millisecond, "how long an outage goes unnoticed")
	noise    = flag.Float64("noise", 0.3, "the mean of an exponential delay added to each call, in ms")
	queues   = flag.Float64("queues", 0, "the same, added only to the pings that planners go by")
	standby  = flag.String("standby", "nearest", "a client's second entry: nearest (by round trip), other (nearest in another domain), or any (one of its domain, by player)")
	takeover = flag.String("takeover", "bid", "eager (every group of a silent owner); or, only for those called, lazy (two rounds) or bid")
	giveBack = flag.Bool("give-back", true, "hand a group back to its owner after an outage")
	near     = flag.Float64("near", 5, "repeated approaches are not passed on to an owner within this round trip, in ms")
	approach = flag.String("approach", "all", "the groups that a client announces itself to: all, inventory (and shared groups), or none")
	sweep    = flag.Bool("sweep", true, "a second into an outage, owners call Decide on their busy groups")
	feeder   = flag.Bool("feeder", false, "a team's write is acknowledged by its entry and a buddy")
	stale    = flag.Bool("stale-routes", false, "a client learns of a move only from its next reply")
	verbose  = flag.Bool("v", false, "list the causes of misses and moves")
)

func main() {
	flag.Parse()
	spec, ok := city.Named(*cityName)
	if !ok {
		log.Fatalf("unknown city %q", *cityName)
	}
	spec.Mixed = *mixed
	if *toRegion > 0 {
		spec.RoundTrips.EdgeToRegional = *toRegion
	}
	c, err := spec.Generate()
	if err != nil {
		log.Fatal(err)
	}
	cfg, everyone := game.Config{Players: *players, Duration: 5 * time.Minute, Commuters: 0.2, Speedup: 6}, 100_000
	if spec.Edges >= 1200 {
		cfg.Duration, cfg.Commuters, cfg.Speedup, everyone = 10*time.Minute, 0.05, 3, 4_000_000
	}
	if *minutes > 0 {
		cfg.Duration = time.Duration(*minutes) * time.Minute
	}
	if *scenario == "flaky" {
		cfg.Commuters = 0
	}
	cfg.Rate = *perSec * float64(cfg.Players)
	if *tracks != "" {
		cfg, everyone = recorded(c), *players
	}
	for name := range strings.SplitSeq(*policies, ",") {
		scores := make([]score, *seeds)
		var runs sync.WaitGroup
		for i := range scores {
			cfg := cfg
			cfg.Seed = *seed + uint64(i)
			runs.Go(func() { scores[i] = run(c, cfg, name) })
		}
		runs.Wait()
		for _, s := range scores[1:] {
			scores[0].merge(s)
		}
		fmt.Printf("%-8s %s\n", name, scores[0].summary(float64(everyone)/float64(cfg.Players)))
	}
}

func recorded(c *city.City) game.Config {
	t, err := trace.Load([]string{*tracks}, trace.Options{})
	if err != nil {
		log.Fatal(err)
	}
	metros, err := game.Metros(c.Nodes)
	if err != nil {
		log.Fatal(err)
	}
	cfg := game.Config{Players: *players, Rate: 5 * float64(*players), Duration: time.Minute, Movement: game.Recorded}
	cfg.Speedup = max(t.Span().Minutes(), 1)
	cfg.Tracks, _ = game.Fit(t, metros, cfg.Speedup)
	return cfg
}

func run(c *city.City, cfg game.Config, name string) score {
	var faults outage.Plan
	if *scenario == "dither" {
		cfg.Movement = game.Dithering
	} else if *outShare > 0 {
		plan := outage.Flaky
		if *domains {
			plan = outage.Domains
		}
		faults = plan(rand.New(rand.NewPCG(cfg.Seed, 7)), c.Nodes, *outShare, time.Second, 30*time.Second, cfg.Duration)
	}
	world, err := game.NewWorld(cfg, c)
	if err != nil {
		log.Fatal(err)
	}
	policy, err := placement.ParsePolicy(strings.Replace(name, "oracle", "static", 1))
	if err != nil {
		log.Fatal(err)
	}
	m := newModel(newNetwork(c, faults, policy, cfg.Seed), world, name == "oracle")
	m.play()
	return m.score
}
