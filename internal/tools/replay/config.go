package replay

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/report"
	"tagalong/internal/tools/trace"
)

// Bounds on a Config, which keep a slip of the finger from filling the machine's memory.
const (
	maxPlayers  = 20_000_000
	maxRate     = 10_000_000
	maxDuration = 24 * time.Hour
)

// Config describes a run. A zero field takes the value that suits the scenario and the size of the city.
type Config struct {
	Scenario string
	Seed     uint64
	Size     string // demo, town or lanternfield
	Players  int
	Rate     float64 // calls a second
	Capacity float64 // of the cluster in calls a second, so that overload need not search for it
	Duration time.Duration
	Speedup  float64
	Trace    *trace.Trace // replaces the scenario's own movement

	Functions      string // "go" or "ts" plays the game on a studio's backend, in place of the samples
	Unbounded      bool   // its players ask for everyone around them, in place of the nearest
	GroupBytes     int    // in place of the usual 0.5 to 8 KB
	MovesPerMinute float64

	Radio, RadioP99               time.Duration // a P99 above Radio gives it a log-normal tail
	OutageShare                   float64       // of edges
	ShortestOutage, LongestOutage time.Duration
	Outages                       string // of single "edges", half of whole "domains", or of the "busiest" cell

	HTTP        bool    // plain HTTP calls in place of sockets with a standby
	OwnSockets  int     // so many of each part's players have their own sockets and tokens, or AllSockets
	Warm        bool    // a day starts without waiting for its groups to leave memory
	MinAnswered float64 // of each level's calls

	Part       game.Part
	ByMachine  bool          // each part plays those who start at one machine's edges, and not every N-th
	Name       string        // of the run; parts that share one start when all are seeded
	Start      time.Time     // when the clock starts, if the parts are to be told
	ClockError time.Duration // between the parts' machines
	Sample     float64       // the share of groups whose whole history is kept

	OutsideFaults bool          // something else puts nodes out, perhaps for good
	RepairWait    time.Duration // after the end, for full strength

	GiveUpBelow float64 // a share on time; the run ends early if it stays below

	Draft    string            // the file in which a part keeps its report up to date, until the caller saves the last
	History  string            // the file to keep it in
	Progress func(line string) // is told what is going on, about once a second
}

// size is a city's usual game.
type size struct {
	name      string
	edges     int
	players   int
	rate      float64
	duration  time.Duration
	speedup   float64
	commuters float64
}

var sizes = []size{
	{"demo", 12, 600, 500, 30 * time.Second, 30, 0.2},
	{"town", 96, 100_000, 15_000, 5 * time.Minute, 6, 0.2},
	{"lanternfield", 1200, 4_000_000, 600_000, 10 * time.Minute, 3, 0.05},
}

// sizeFor finds a size by name or else takes the one nearest to the city's, at the same load for each edge.
func sizeFor(name string, edges int) (size, error) {
	off := func(s size) float64 { return math.Abs(math.Log(float64(edges) / float64(s.edges))) }
	nearest := sizes[0]
	for _, s := range sizes {
		if s.name == name {
			return s, nil
		}
		if off(s) < off(nearest) {
			nearest = s
		}
	}
	if name != "" {
		return size{}, fmt.Errorf("unknown size %q: use demo, town or lanternfield", name)
	}
	nearest.players = nearest.players * edges / nearest.edges
	nearest.rate = math.Round(nearest.rate * float64(edges) / float64(nearest.edges))
	return nearest, nil
}

// Validate refuses a Config that no city could play.
func (c *Config) Validate() error {
	s, err := findScenario(c.Scenario)
	if err != nil {
		return err
	}
	_, err = sizeFor(c.Size, 1)
	problems := []error{err}
	require := func(ok bool, problem string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(problem, args...))
		}
	}
	within := func(name string, value, most float64) {
		require(value >= 0 && value <= most, "%s must be between 0 and %.0f, not %v", name, most, value)
	}
	within("the number of players", float64(c.Players), maxPlayers)
	within("the rate", c.Rate, maxRate)
	within("the capacity", c.Capacity, maxRate)
	within("the speedup", c.Speedup, 1e6)
	within("the bytes of a group", float64(c.GroupBytes), maxPadBytes)
	within("the moves a minute", c.MovesPerMinute, maxRate)
	within("the share of edges out", c.OutageShare, 1)
	within("the share to answer", c.MinAnswered, 1)
	within("the share to give up below", c.GiveUpBelow, 1)
	within("the share to check", c.Sample, 1)
	require(c.Duration == 0 || c.Duration >= time.Second && c.Duration <= maxDuration, "the duration must be between 1s and %v, not %v", maxDuration, c.Duration)
	require(min(c.Radio, c.RadioP99, c.ShortestOutage, c.LongestOutage, c.ClockError, c.RepairWait) >= 0, "a length of time can't be negative")
	require(c.ShortestOutage == 0 || c.ShortestOutage >= 10*time.Millisecond, "an outage lasts 10ms at least")
	require(c.LongestOutage == 0 || c.LongestOutage >= max(c.ShortestOutage, 10*time.Millisecond), "the longest outage must be no shorter than the shortest, or than 10ms")
	require(c.Trace == nil || s.movement == game.Everyday && s.cast == nil, "%s has movement of its own: play a trace with steady, flaky, commute or blackout", s.name)
	require(c.Sample == 0 || c.Sample == 1 || s.cast == nil, "%s always checks every group", s.name)
	require(slices.Contains([]string{"", edgeOutages, domainOutages, busiestOutages}, c.Outages), "unknown outages %q: use edges, domains or busiest", c.Outages)
	require(c.Outages == "" || s.flaky, "%s has no outages to choose: use flaky, commute, day or park", s.name)
	require(c.Outages != busiestOutages || c.Duration == 0 || c.Duration >= busiestBack+busiestOut, "an outage of the busiest cell needs a run of %v at least", busiestBack+busiestOut)
	require(c.Capacity == 0 || s.name == overloadScenario, "only overload takes a capacity")
	require(c.Rate == 0 || s.name != overloadScenario, "overload chooses its own rates: give --capacity in place of --rate")
	require(c.OwnSockets >= AllSockets, "the number of players with their own sockets can't be negative")
	require(c.OwnSockets == 0 || s.cast == nil, "the players of %s call methods that only a server may, so they have no sockets of their own", s.name)
	require(!c.Unbounded || c.Functions != "", "only a studio's backend has an unbounded read: add --functions go or ts")
	if c.Functions != "" {
		require(scaffolds[c.Functions] != nil, "unknown functions %q: use go or ts", c.Functions)
		require(s.cast == nil, "%s plays only the samples", s.name)
		require(c.Sample == 0 || c.Sample == 1, "a run on a studio's functions checks every group")
	}
	require(len(c.Name) <= 64 && !strings.Contains(c.Name, "/"), "a run's name has up to 64 bytes, and no slash")
	if c.Part.Of > 1 {
		require(s.cast == nil && s.name != overloadScenario, "%s is played by one generator", s.name)
		require(!c.Start.IsZero() || c.Name != "", "the parts of a run need a common name or start time")
		require(c.History != "", "a part needs a history file, to be checked together with the others")
	}
	require(c.Start.IsZero() || time.Until(c.Start) > 0, "the start time, %s, has passed", c.Start.Format(time.RFC3339))
	return errors.Join(problems...)
}

// complete fills in the defaults, and gives the share of players who commute.
func (c *Config) complete(s *scenario, place *city.City) (commuters float64, err error) {
	edges := len(place.OfKind(member.Edge))
	if edges == 0 {
		return 0, errors.New("the city has no edge for players to attach to")
	}
	usual, err := sizeFor(c.Size, edges)
	if err != nil {
		return 0, err
	}
	if s.resize != nil {
		s.resize(&usual)
	}
	if s.name == overloadScenario {
		usual.duration = overloadLasts(c.Capacity == 0)
	}
	if !s.commute {
		usual.speedup, usual.commuters = 1, 0
	}
	if c.Trace != nil {
		usual = c.sizeOfTrace(usual)
	}
	c.Players = cmp.Or(c.Players, usual.players)
	c.Rate = cmp.Or(c.Rate, usual.rate*float64(c.Players)/float64(usual.players))
	c.Duration = cmp.Or(c.Duration, usual.duration)
	if s.movement == game.Daily { // a session is a sixth of the run, but not so short that its calls crowd
		usual.speedup = float64(game.SessionLasts) / float64(min(max(c.Duration/6, 20*time.Second), c.Duration/3, game.SessionLasts))
	}
	if s.movement == game.Gathering {
		c.Warm, c.OwnSockets = true, cmp.Or(c.OwnSockets, AllSockets)
	}
	c.Speedup = cmp.Or(c.Speedup, usual.speedup)
	c.MovesPerMinute = cmp.Or(c.MovesPerMinute, s.movesPerMinute)
	c.Radio = cmp.Or(c.Radio, place.Radio())
	c.RadioP99 = cmp.Or(c.RadioP99, c.Radio)
	c.OutageShare = cmp.Or(c.OutageShare, 0.02)
	c.LongestOutage = cmp.Or(c.LongestOutage, max(30*time.Second, c.ShortestOutage))
	c.ShortestOutage = cmp.Or(c.ShortestOutage, min(time.Second, c.LongestOutage))
	c.MinAnswered = cmp.Or(c.MinAnswered, s.minAnswered)
	c.RepairWait = cmp.Or(c.RepairWait, 40*time.Second)
	c.Sample = cmp.Or(c.Sample, 1)
	c.Part.Of = max(c.Part.Of, 1)
	if c.Progress == nil {
		c.Progress = func(string) {}
	}
	switch {
	case c.RadioP99 < c.Radio:
		return 0, fmt.Errorf("the radio's p99, %v, is below its median, %v", c.RadioP99, c.Radio)
	case c.Players < c.Part.Of:
		return 0, fmt.Errorf("%d players are too few for %d parts", c.Players, c.Part.Of)
	}
	return usual.commuters, nil
}

// sizeOfTrace gives each track a player. A trace plays to its end: in real time if it is short, or else faster.
func (c *Config) sizeOfTrace(usual size) size {
	const callsPerPlayer, shortest = 5, 5 * time.Second
	span := c.Trace.Span().Seconds()
	usual.players = cmp.Or(c.Players, len(c.Trace.Tracks))
	usual.rate = min(usual.rate, callsPerPlayer*float64(usual.players))
	if c.Speedup > 0 {
		usual.duration = maxDuration
	}
	played := min(math.Ceil(span/cmp.Or(c.Speedup, 1)), usual.duration.Seconds())
	usual.duration = max(time.Duration(played)*time.Second, shortest)
	usual.speedup = max(math.Ceil(10*span/cmp.Or(c.Duration, usual.duration).Seconds())/10, 1)
	return usual
}

func (r *run) describe() report.Run {
	edges := len(r.city.OfKind(member.Edge))
	run := report.Run{
		Scenario: r.Scenario, ID: r.id, Seed: r.Seed, Placement: r.cluster.Placement, Client: "WebSocket",
		Edges: edges, Regionals: len(r.city.Nodes) - edges, Players: r.Players, Groups: r.work.groups(),
		Rate: r.Rate, Seconds: r.Duration.Seconds(), Speedup: r.Speedup, MinAnswered: r.MinAnswered, Outages: r.Outages, Sync: report.Millis(r.city.SyncMs), Parts: r.Part.Of,
		Radio: report.MillisOf(r.Radio), RadioP99: report.MillisOf(r.RadioP99), EdgeToRegional: report.Millis(r.city.RoundTrips.EdgeToRegional),
	}
	if r.game != nil {
		run.Grid = report.MillisOf(r.game.world.Grid)
	}
	if r.HTTP {
		run.Client = "HTTP"
	}
	if strings.HasPrefix(r.cluster.Nodes[0].URL, "https:") {
		run.Client = "TLS " + run.Client
	}
	if r.Part.Of > 1 {
		run.Part = r.Part.Index + 1
	}
	return run
}
