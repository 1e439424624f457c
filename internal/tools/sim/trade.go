package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/outbound"
	"tagalong/internal/service"
)

// TradeFrom is the first of the seeds with traders (trader.go), whose requests and batches of messages meet the faults. Every function has a feed too.
const TradeFrom = 4 * TwoDisksFrom

// TicketsFrom is the first of those in which most requests go alone, once any upgrade is finished. Some have deadlines, and some of those never get through.
const TicketsFrom = 5 * TwoDisksFrom

// An operator now and then removes the second endpoint for a while.
const steadyEndpoint, fickleEndpoint = "store", "push"

// settledWithin allows for a queue of requests, which leave one at a time.
const settledWithin = 2 * time.Minute

// doomedTrader only receives, until it is deleted.
var doomedTrader = call.Group{Function: trader, Name: "doomed"}

func (p Plan) withTraders(rng *rand.Rand) Plan {
	p.trades, p.Fed, p.Kinds, p.Pause = true, true, p.Kinds[:rng.IntN(2)], max(p.Pause, 50*time.Millisecond)
	for range 1 + rng.IntN(3) {
		p.Kinds = append(p.Kinds, GroupKind{trader, Pick(rng, call.Strict, call.Strict, call.Bounded, call.Causal, call.Causal)})
	}
	return p
}

func (p Plan) withTickets(rng *rand.Rand) Plan {
	p.tickets = true
	if p.trades {
		return p
	}
	return p.withTraders(rng)
}

// trade plays the service that traders call, and the operator who meddles with them.
type trade struct {
	*Follower
	keys map[string]string // under which each parcel has come to the service
}

func (f *Follower) openTrade() *trade {
	t := &trade{Follower: f, keys: map[string]string{}}
	t.Service = t.serve
	t.Demand("name the endpoints", naming(steadyEndpoint, fickleEndpoint))
	t.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(doomedTrader, call.Strict, done) })
	t.sometime("delete a trader", func(at *node.Node, done func(*call.Error)) { at.Delete(doomedTrader, done) })
	for range t.Rand.IntN(3) {
		g := Pick(t.Rand, t.GroupsOf(trader)...)
		t.sometime("remove an endpoint", naming(steadyEndpoint))
		t.sometime("name it again", naming(steadyEndpoint, fickleEndpoint))
		t.sometime("retry what has failed", func(at *node.Node, done func(*call.Error)) {
			at.Review(g.Group, service.Review{Action: service.RetryFailed}, func(_ service.Reviewed, err *call.Error) { done(err) })
		})
	}
	return t
}

// sometime gives a command amid the faults.
func (t *trade) sometime(what string, command func(*node.Node, func(*call.Error))) {
	t.After(t.UpTo(t.Length), func() { t.Nemesis.Anywhere(what, command) })
}

func naming(endpoints ...string) func(*node.Node, func(*call.Error)) {
	table := outbound.ReadTable(nil)
	for _, name := range endpoints {
		table.Endpoints[name] = outbound.Endpoint{}
	}
	return func(at *node.Node, done func(*call.Error)) { at.SetSetting(outbound.Setting, Encode(table), done) }
}

// mend names both endpoints, once no removal is still on its way. After a longer absence, a request that fails again may rightly wait for minutes.
func (t *trade) mend() {
	t.Pass(call.DefaultTimeout)
	t.Demand("name the endpoints", naming(steadyEndpoint, fickleEndpoint))
}

func (t *trade) serve(r *outbound.Request) (outbound.Response, time.Duration) {
	var p parcel
	if err := json.Unmarshal(r.Body, &p); err != nil || len(r.Context) > 0 {
		t.Failf("the service gets %+v: %v", r, err)
	}
	t.admit(p, r.Key)
	response, wait := outbound.Response{Status: 200, Body: []byte(p.String())}, Between(t.Rand, time.Millisecond, 200*time.Millisecond)
	switch heard := r.Path != "/"; {
	case t.Post.refuses(p.String(), p.Failures):
		t.Stats["requests failed"]++
		response = Pick(t.Rand, outbound.Response{Status: 503}, outbound.Response{Status: 307}, outbound.Response{Status: 429, RetryAfter: 2 * time.Second},
			outbound.Response{Failure: "its answer broke off"}, outbound.Response{Failure: "no answer", TimedOut: t.Chance(0.2)})
		if response.TimedOut {
			wait = outbound.Timeout
		}
		if t.Post.failedAt == nil {
			t.Post.failedAt = map[string]time.Duration{}
		}
		t.Post.failedAt[string(r.Body)] = t.Now + wait
	case heard:
		response.Status = Pick[uint32](t.Rand, 200, 200, 404)
	default:
		t.Post.woke(p.Sender, strconv.Itoa(p.Tag))
	}
	return response, wait
}

// admit holds a request to what can be told as it leaves.
func (t *trade) admit(p parcel, key string) {
	first, repeats := t.keys[p.String()]
	disks := bits.OnesCount64(t.holders[p.Tag])
	switch {
	case disks < 2:
		t.Failf("the request %s leaves while its write is durable on %d disks", p, disks)
	case repeats && key != first:
		t.Failf("the request %s has left under two keys", p)
	case repeats:
		t.Stats["requests repeated"]++
	case p.Number > 1 && !p.Alone && p.Receiver == steadyEndpoint && t.keys[p.previous().String()] == "":
		t.Failf("the request %s leaves out of order", p)
	default:
		t.Stats["requests sent"]++
		t.keys[p.String()] = key
	}
}

// settle demands that just the requests which committed have left, and that each response and message has run once.
func (t *trade) settle() {
	t.Await(settledWithin, func() string {
		owed := t.owed(t.books())
		if owed != "" {
			t.Pass(time.Second)
		}
		return owed
	})
}

// books gives the values of all traders' keys, and the sums of their counts. Those of a deleted one are its last in the feed.
func (t *trade) books() (values map[string]string, counts map[string]int64) {
	doomed := t.dump(doomedTrader)
	keys := doomed.Keys
	if doomed.Deleted {
		keys = t.lastFed(doomedTrader)
	}
	for _, g := range t.GroupsOf(trader) {
		keys = append(keys, t.dump(g.Group).Keys...)
	}
	values, counts = map[string]string{}, map[string]int64{}
	for _, k := range keys {
		if values[string(k.Key)] = ""; k.Count != nil {
			counts[string(k.Key)] += *k.Count
		} else {
			values[string(k.Key)] = string(*k.Value)
		}
	}
	return values, counts
}

// owed says what has yet to happen. What can't come right any more ends the run.
func (t *trade) owed(values map[string]string, counts map[string]int64) (owed string) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		kind, p, _ := strings.Cut(key, "/")
		switch _, sent := values["sent/"+p]; {
		case kind == "wrong":
			t.Failf("at a trader, %s", p)
		case (kind == "answered" || kind == "ended") && counts[key] > 1:
			t.Failf("%s was %s %d times", p, kind, counts[key])
		case kind == "asked" && t.keys[p] == "" && counts["limited/"+p] == 0:
			owed = fmt.Sprintf("the request %s has committed, and not left", p)
		case kind == "responded" && t.keys[p] == "":
			t.Failf("the request %s has a response, and has not left", p)
		case kind == "awaited" && counts["answered/"+p] == 0:
			owed = fmt.Sprintf("the response to %s has not run", p)
		case kind == "sent" && counts["ended/"+p] == 0:
			owed = fmt.Sprintf("the message %s has neither run nor come back", p)
		case kind == "ended" && !sent:
			owed = fmt.Sprintf("the message %s has run, and not committed", p)
		}
	}
	for _, p := range slices.Sorted(maps.Keys(t.keys)) {
		if values["asked/"+p] != t.keys[p] {
			return fmt.Sprintf("the request %s has left, and not committed", p)
		}
	}
	return owed
}
