package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

// plan is what a seed decides before its world begins. Most features are off in most plans:
// a few faults at a high rate find what all of them at a low rate never would.
type plan struct {
	city        *city.City
	policy      placement.Policy
	memoryBytes int64
	lanes       int           // that a node has at most
	turnLag     time.Duration // the longest that an event waits for its turn, while others join it
	paced       bool          // edges are told that they doze, and so cork their frames and ring each other
	syncTime    time.Duration
	loadTime    time.Duration
	readTime    time.Duration // the longest that a prefetch takes, or zero if the disk needs none
	slowCalls   float64       // the chance that Try gives up
	slowTime    time.Duration // the longest that such a call then runs
	maxSteps    uint64
	pursued     bool // an operator keeps trying to finish the upgrade
	keepsMemory bool // a crash ends only the process, unless the power is cut
	trustsDisks bool // as the operator says of all nodes, from their next start
	fed         bool // every function has a feed
	visited     bool // see SheetsFrom
	trades      bool // there are traders
	otherLevels bool // see LevelsFrom
	recovers    bool // see RecoveriesFrom
	twoBadDisks bool // at a time, and not one
	blind       bool // nodes ignore last seen counts, which would hide a fault in the rules for one old disk

	feedReaders    []string // which make every feed complete
	feedShardBytes uint64

	kinds      []groupKind
	players    int
	pause      time.Duration // the longest between a client's calls
	keys       int
	valueBytes int
	// Chances for each call.
	reads, roam, giveUp, twice, overlap, watch, forge float64

	length        time.Duration // of the time of faults
	weather       weather
	faults        []string
	faultGap      time.Duration // the longest between two faults
	faultLength   time.Duration // the longest that one lasts
	aim           float64       // the chance that a fault waits for a node to act, and hits that node
	wrongClocks   bool
	outageLingers time.Duration // after that
	outages       []string      // faults that follow the rest, one at a time, and last until every group has been served
}

type groupKind struct {
	function string
	level    call.Level
}

var groupKinds = []groupKind{
	{"kv", call.Strict}, {"kv", call.Strict}, {"inventory", call.Strict}, {"post", call.Strict},
	{"kv", call.Bounded}, {"score", call.Bounded},
	{"kv", call.Causal}, {"kv", call.Causal}, {"presence", call.Causal},
}

// calm is a plan with no clients and no faults.
func calm(c *city.City) plan {
	return plan{city: c, policy: placement.Follow, syncTime: time.Millisecond, loadTime: 2 * time.Millisecond, maxSteps: 5e6, keys: 1}
}

func drawPlan(rng *rand.Rand) plan {
	const ms = time.Millisecond
	// sometimes is zero in half of all plans.
	sometimes := func(most float64) float64 { return float64(rng.IntN(2)) * most * rng.Float64() }
	p := calm(smallCity(pick(rng, city.Near, city.Far), pick(rng, 1, 1, 2, 3), pick(rng, 3, 3, 3, 4), 1+rng.IntN(5), 1+rng.IntN(2)))
	p.policy = pick(rng, placement.Follow, placement.Follow, placement.Follow, placement.Greedy, placement.Greedy, placement.Static, placement.Regional)
	p.memoryBytes = pick[int64](rng, 0, 0, 1, 1+rng.Int64N(16<<10))
	p.turnLag = pick(rng, 0, 50*time.Microsecond, ms)
	p.syncTime = between(rng, 200*time.Microsecond, 40*ms)
	p.loadTime = between(rng, 2*ms, 300*ms)
	p.slowCalls, p.slowTime = sometimes(1)*sometimes(1), between(rng, ms, 200*ms)

	for range pick(rng, 1, 1, 2, 3, 5) {
		kind := pick(rng, groupKinds...)
		if p.kinds = append(p.kinds, kind); kind.function == "post" {
			p.kinds = append(p.kinds, kind)
		}
	}
	p.players, p.pause, p.keys = 2+rng.IntN(5), between(rng, 5*ms, 500*ms), 1+rng.IntN(3)
	if rng.IntN(25) == 0 {
		p.keys, p.valueBytes, p.pause = 24, 1<<(10+rng.IntN(7)), max(p.pause, 100*ms)
	}
	p.reads = 0.2 + 0.6*rng.Float64()
	p.roam, p.giveUp, p.twice, p.overlap = pick(rng, 0.02, 0.1, 0.5, 1), sometimes(0.5), sometimes(0.3), sometimes(0.3)
	p.watch, p.forge = sometimes(0.1)*float64(rng.IntN(2)), sometimes(0.2)*float64(rng.IntN(2))

	p.length = between(rng, 1500*ms, 8*time.Second)
	p.weather = weather{sometimes(0.2) * rng.Float64(), sometimes(0.2), sometimes(0.2) * rng.Float64(), between(rng, 10*ms, 3*time.Second), kindsOf(pick(rng, tender...))}
	p.weather.victims *= kinds(rng.IntN(2))
	for range 1 + rng.IntN(7) {
		p.faults = append(p.faults, pick(rng, faultNames...))
	}
	// Little happens in a group that stays with one owner.
	for _, name := range []string{"move", "depose", "usurp", "reseat"} {
		if rng.IntN(3) == 0 {
			p.faults = append(p.faults, name, name)
		}
	}
	p.faultGap, p.faultLength = between(rng, 30*ms, time.Second), between(rng, 30*ms, 4*time.Second)
	p.aim, p.wrongClocks = rng.Float64(), rng.IntN(3) == 0
	for range pick(rng, 0, 0, 1, 2) {
		p.outages = append(p.outages, pick(rng, "crash", "pause", "stall disk", "isolate", "mute", "deafen", "cut links", "cut links"))
	}
	if rng.IntN(25) == 0 {
		p.outageLingers = 40 * time.Second // long enough for its voters to be replaced
	}
	if p.players%2 == 0 {
		p.readTime = p.syncTime
	}
	p.paced = p.turnLag == ms && p.syncTime%2 == 1
	p.blind = p.keys%2 == 1
	p.keepsMemory = len(p.faults)%2 == 1
	return p
}

// smallCity deals regionals r1, r2... and domains of edges e1, e2... to its metros in turn.
func smallCity(delays city.RoundTrips, metros, regionals, edges, domainSize int) *city.City {
	c := &city.City{RoundTrips: delays}
	add := func(kind member.Kind, number, metro int, domain string) {
		cores, memory := city.DefaultBudget(kind)
		c.Nodes = append(c.Nodes, member.Profile{Name: fmt.Sprintf("%.1s%d", kind, number+1), Kind: kind, Metro: fmt.Sprint("m", metro), Domain: domain,
			Lat: 50 + float64(metro), Lon: 10 + 0.04*float64(number), Cores: cores, MemoryMiB: memory})
	}
	for i := range regionals {
		add(member.Regional, i, i%metros, fmt.Sprint("hall", i))
	}
	for i := range edges {
		add(member.Edge, i, i/domainSize%metros, fmt.Sprint("hub", i/domainSize))
	}
	return c
}
