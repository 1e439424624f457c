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

// Plan is what a seed decides before its world begins. Most features are off in most plans:
// a few faults at a high rate find what all of them at a low rate never would.
type Plan struct {
	City           *city.City
	leastRegionals int // in a city that a feature draws anew
	Policy         placement.Policy
	MemoryBytes    int64
	Lanes          int           // that a node has at most
	TurnLag        time.Duration // the longest that an event waits for its turn, while others join it
	LaneLag        time.Duration // the longest that some detached turns take
	SyncTime       time.Duration
	LoadTime       time.Duration
	ReadTime       time.Duration // the longest that a prefetch takes, or zero if the disk needs none
	SlowCalls      float64       // the chance that Try gives up
	SlowTime       time.Duration // the longest that such a call then runs
	MaxSteps       uint64
	pursued        bool // an operator keeps trying to finish the upgrade
	KeepsMemory    bool // a crash ends only the process, unless the power is cut
	TrustsDisks    bool // as the operator says of all nodes, from their next start
	Fed            bool // every function has a feed
	meddles        bool // an operator imports, patches and deletes groups that have one
	mints          bool // the groups' names, where their levels allow
	freezes        bool // see ClocksFrom
	visited        bool // see SheetsFrom
	trades         bool // there are traders
	tickets        bool // see TicketsFrom
	otherLevels    bool // see LevelsFrom
	recovers       bool // see RecoveriesFrom
	backstops      bool
	twoBadDisks    bool // at a time, and not one
	Blind          bool // nodes ignore last seen counts, which would hide a fault in the rules for one old disk

	FeedReaders    []string // which make every feed complete
	FeedShardBytes uint64

	Kinds      []GroupKind
	Players    int
	Pause      time.Duration // the longest between a client's calls
	Keys       int
	ValueBytes int
	// Chances for each call.
	Reads, Roam, giveUp, twice, overlap, watch, forge float64

	Length        time.Duration // of the time of faults
	weather       weather
	Faults        []string
	FaultGap      time.Duration // the longest between two faults
	FaultLength   time.Duration // the longest that one lasts
	Aim           float64       // the chance that a fault waits for a node to act, and hits that node
	WrongClocks   bool
	outageLingers time.Duration // after that
	outages       []string      // faults that follow the rest, one at a time, and last until every group has been served
}

type GroupKind struct {
	Function string
	Level    call.Level
}

var groupKinds = []GroupKind{
	{"kv", call.Strict}, {"kv", call.Strict}, {"inventory", call.Strict}, {"post", call.Strict},
	{"kv", call.Bounded}, {"score", call.Bounded},
	{"kv", call.Causal}, {"kv", call.Causal}, {"presence", call.Causal},
}

// Calm is a plan with no clients and no faults.
func Calm(c *city.City) Plan {
	return Plan{City: c, Policy: placement.Follow, SyncTime: time.Millisecond, LoadTime: 2 * time.Millisecond, MaxSteps: 5e6, Keys: 1}
}

func DrawPlan(rng *rand.Rand) Plan {
	const ms = time.Millisecond
	// sometimes is zero in half of all plans.
	sometimes := func(most float64) float64 { return float64(rng.IntN(2)) * most * rng.Float64() }
	p := Calm(SmallCity(Pick(rng, city.Near, city.Far), Pick(rng, 1, 1, 2, 3), Pick(rng, 3, 3, 3, 4), 1+rng.IntN(5), 1+rng.IntN(2)))
	p.Policy = Pick(rng, placement.Follow, placement.Follow, placement.Follow, placement.Greedy, placement.Greedy, placement.Static, placement.Regional)
	p.MemoryBytes = Pick[int64](rng, 0, 0, 1, 1+rng.Int64N(16<<10))
	p.TurnLag = Pick(rng, 0, 50*time.Microsecond, ms)
	p.SyncTime = Between(rng, 200*time.Microsecond, 40*ms)
	p.LoadTime = Between(rng, 2*ms, 300*ms)
	p.SlowCalls, p.SlowTime = sometimes(1)*sometimes(1), Between(rng, ms, 200*ms)

	for range Pick(rng, 1, 1, 2, 3, 5) {
		kind := Pick(rng, groupKinds...)
		if p.Kinds = append(p.Kinds, kind); kind.Function == "post" {
			p.Kinds = append(p.Kinds, kind)
		}
	}
	p.Players, p.Pause, p.Keys = 2+rng.IntN(5), Between(rng, 5*ms, 500*ms), 1+rng.IntN(3)
	if rng.IntN(25) == 0 {
		p.Keys, p.ValueBytes, p.Pause = 24, 1<<(10+rng.IntN(7)), max(p.Pause, 100*ms)
	}
	p.Reads = 0.2 + 0.6*rng.Float64()
	p.Roam, p.giveUp, p.twice, p.overlap = Pick(rng, 0.02, 0.1, 0.5, 1), sometimes(0.5), sometimes(0.3), sometimes(0.3)
	p.watch, p.forge = sometimes(0.1)*float64(rng.IntN(2)), sometimes(0.2)*float64(rng.IntN(2))

	p.Length = Between(rng, 1500*ms, 8*time.Second)
	p.weather = weather{sometimes(0.2) * rng.Float64(), sometimes(0.2), sometimes(0.2) * rng.Float64(), Between(rng, 10*ms, 3*time.Second), KindsOf(Pick(rng, tender...))}
	p.weather.victims *= kinds(rng.IntN(2))
	for range 1 + rng.IntN(7) {
		p.Faults = append(p.Faults, Pick(rng, faultNames...))
	}
	// Little happens in a group that stays with one owner.
	for _, name := range []string{"move", "depose", "usurp", "reseat"} {
		if rng.IntN(3) == 0 {
			p.Faults = append(p.Faults, name, name)
		}
	}
	p.FaultGap, p.FaultLength = Between(rng, 30*ms, time.Second), Between(rng, 30*ms, 4*time.Second)
	p.Aim, p.WrongClocks = rng.Float64(), rng.IntN(3) == 0
	for range Pick(rng, 0, 0, 1, 2) {
		p.outages = append(p.outages, Pick(rng, "crash", "pause", "stall disk", "isolate", "mute", "deafen", "cut links", "cut links"))
	}
	if rng.IntN(25) == 0 {
		p.outageLingers = 40 * time.Second // long enough for its voters to be replaced
	}
	if p.Players%2 == 0 {
		p.ReadTime = p.SyncTime
	}
	p.LaneLag = min(p.SyncTime*(p.LoadTime%4), 10*ms)
	p.Blind = p.Keys%2 == 1
	p.KeepsMemory = len(p.Faults)%2 == 1
	return p
}

// SmallCity deals regionals r1, r2... and domains of edges e1, e2... to its metros in turn.
func SmallCity(delays city.RoundTrips, metros, regionals, edges, domainSize int) *city.City {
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
