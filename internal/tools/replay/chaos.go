package replay

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
)

const (
	chaosKeys      = 3
	hopShare       = 0.03 // of calls come from a new cell
	duplicateShare = 0.05 // of writes are sent again, at once or up to latestDuplicate later
	singleShare    = 0.03 // of calls get one attempt, which leaves outcomes unknown
	tradeShare     = 0.02 // of calls open a trade

	latestDuplicate = 20 * time.Second
	duplicatesSent  = "duplicates sent"
)

// chaosGroups says how many groups of each kind there are. They are few, so that calls collide.
var chaosGroups = []struct {
	function string
	level    call.Level
	count    int
}{
	{"kv", call.Strict, 16}, {"kv", call.Bounded, 16}, {"kv", call.Causal, 16},
	{"inventory", call.Strict, 8}, {"score", call.Bounded, 4}, {"presence", call.Causal, 4},
}

// chaos is players who call any group with any method, from any node.
type chaos struct {
	run     *run
	random  *rand.Rand
	phones  []*phone
	targets []target
	later   []scheduled // in time order
	market  *market
	written int // makes each value unique
	// lastPut is a guess at a key's value, so that a cas succeeds now and then.
	lastPut map[string]string
}

type target struct {
	call.Group
	level call.Level
}

type scheduled struct {
	at   time.Duration
	step *step
}

func newChaos(r *run) workload {
	c := &chaos{run: r, random: r.random(workStream), lastPut: map[string]string{}, market: newMarket(r)}
	for range r.Players {
		c.phones = append(c.phones, r.newPhone(c.random.IntN(len(r.net.nodes))))
	}
	for _, kind := range chaosGroups {
		for i := range kind.count {
			c.targets = append(c.targets, target{r.group(kind.function, kind.level.String(), i), kind.level})
		}
	}
	return c
}

func (c *chaos) groups() int { return len(c.targets) + traders }

func (c *chaos) setup() []iter.Seq[*step] {
	return append(c.market.stock(c.phones[0]), oneStage(len(c.targets), func(i int) *step {
		t := c.targets[i]
		s := newStep(c.phones[i%len(c.phones)], t.Group, samples[t.Function].readAll, "%s", samples[t.Function].withAll)
		s.level = t.level
		return s
	})...)
}

func (c *chaos) play() {
	r := c.random
	for at := range game.Poisson(r, c.run.Rate, c.run.Duration) {
		for len(c.later) > 0 && c.later[0].at <= at && c.run.playUntil(c.later[0].at) {
			c.run.send(c.later[0].at, c.later[0].step)
			c.later = c.later[1:]
		}
		if !c.run.playUntil(at) {
			return
		}
		p := c.phones[r.IntN(len(c.phones))]
		if r.Float64() < hopShare {
			p.attach(r.IntN(len(c.run.net.nodes)))
		}
		if r.Float64() < tradeShare {
			calls := c.market.open(r, at, p, c.phones[r.IntN(len(c.phones))])
			c.run.send(at, calls[0].step)
			c.schedule(calls[1:]...)
			continue
		}
		s := c.draw(p, c.targets[r.IntN(len(c.targets))])
		s.once = r.Float64() < singleShare
		if !isRead(s.method) && r.Float64() < duplicateShare {
			c.duplicate(at, s)
		}
		c.run.send(at, s)
	}
}

// duplicate has any player send a write again under its ID.
func (c *chaos) duplicate(at time.Duration, s *step) {
	s.id = uuid.Must(uuid.NewV7()).String()
	again := *s
	again.phone, again.timing = c.phones[c.random.IntN(len(c.phones))], duplicatesSent
	at += time.Duration(game.LogUniform(c.random, float64(100*time.Microsecond), float64(latestDuplicate)))
	c.schedule(scheduled{at, &again})
}

func (c *chaos) schedule(calls ...scheduled) {
	for _, call := range calls {
		place, _ := slices.BinarySearchFunc(c.later, call, func(a, b scheduled) int { return cmp.Compare(a.at, b.at) })
		c.later = slices.Insert(c.later, place, call)
	}
}

func (c *chaos) draw(p *phone, t target) *step {
	r := c.random
	c.written++
	key, n, value := fmt.Sprint("k", r.IntN(chaosKeys)), 1+r.IntN(1000), fmt.Sprintf(`"v%d"`, c.written)
	// Each method of each function, with its weight.
	type choice struct {
		weight           int
		method, argument string
	}
	var choices []choice
	switch t.Function {
	case "inventory":
		amount := fmt.Sprintf(`{"item":%q,"n":%d}`, key, n)
		choices = []choice{{3, "grant", amount}, {3, "spend", amount}, {4, "list", `{}`}}
	case "score":
		choices = []choice{{1, "add", fmt.Sprintf(`{"n":%d}`, n)}, {1, "get", `{}`}}
	case "presence":
		update := fmt.Sprintf(`{"player":%q,"lat":%.7f,"lon":%d}`, key, float64(c.written)/1e7, n%180)
		choices = []choice{{4, "update", update}, {1, "leave", fmt.Sprintf(`{"player":%q}`, key)}, {5, "nearby", samples["presence"].withAll}}
	default:
		if key != "k0" { // a cut-off site takes puts of these
			key = "local/" + key
		}
		only, old := fmt.Sprintf(`{"key":%q}`, key), cmp.Or(c.lastPut[t.Name+key], "null")
		choices = []choice{
			{4, "put", fmt.Sprintf(`{"key":%q,"value":%s}`, key, value)}, {2, "cas", fmt.Sprintf(`{"key":%q,"old":%s,"new":%s}`, key, old, value)},
			{1, "delete", only}, {4, "add", fmt.Sprintf(`{"key":%q,"n":%d}`, key, n)}, {4, "get", only}, {3, "count", only}, {2, "dump", `{}`},
		}
	}
	total := 0
	for _, option := range choices {
		total += option.weight
	}
	for left := r.IntN(total); left >= choices[0].weight; choices = choices[1:] {
		left -= choices[0].weight
	}
	switch choices[0].method {
	case "put", "cas":
		c.lastPut[t.Name+key] = value
	case "delete":
		delete(c.lastPut, t.Name+key)
	}
	s := newStep(p, t.Group, choices[0].method, "%s", choices[0].argument)
	s.level, s.mayRefuse = t.level, s.method == "spend"
	return s
}

func (c *chaos) forcedMove(r *rand.Rand, _ time.Duration) (call.Group, int) {
	i, to := r.IntN(c.groups()), r.IntN(len(c.run.net.nodes))
	if i < traders {
		return c.market.inventory(i), to
	}
	return c.targets[i-traders].Group, to
}

// conclude audits the trades, and wants proof, from the nodes' own counters too, that the run was not a quiet one.
func (c *chaos) conclude() {
	if err := c.market.audit(); err != nil {
		c.run.ledger.problem("the audit of the trades failed: %v", err)
	}
	t := c.run.ledger.tally
	for _, proof := range []struct {
		of    string
		count uint64
	}{
		{"fault", uint64(len(t.Faults))}, {"forced move", uint64(t.Events[movesForced])}, {"handoff", t.Cluster.Moves},
		{"takeover", t.Cluster.Takeovers}, {"answered duplicate", uint64(t.Timing(duplicatesSent).Count)},
		{"audited trade", uint64(t.Events[tradesDone])},
	} {
		if proof.count == 0 {
			c.run.ledger.problem("the run saw no %s, so it proves too little", proof.of)
		}
	}
}
