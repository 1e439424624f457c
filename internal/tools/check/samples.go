package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/segmentio/encoding/json"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// key is a counter or a register.
type key struct {
	counter bool
	name    string
}

// cell is a key's value. The zero cell is an absent key, and so a counter at zero.
type cell struct {
	n    int64
	text string
	set  bool
}

func (k key) show(c cell) string {
	switch {
	case k.counter:
		return fmt.Sprintf("%q = %d", k.name, c.n)
	case c.set:
		return fmt.Sprintf("%q = %q", k.name, c.text)
	}
	return fmt.Sprintf("%q absent", k.name)
}

func register(text *string) cell {
	if text == nil {
		return cell{}
	}
	return cell{text: *text, set: true}
}

type verb uint8

const (
	unmodelled verb = iota
	flush
	get
	getAll
	put // of the zero cell, to delete
	cas
	add
	spend // an add of a negative n that is refused below zero
	take  // a delete of a counter, which shows it first
)

// action is what a call asks for.
type action struct {
	verb     verb
	key      key
	n        int64 // the sum to add, or the most that a getAll shows
	old, new cell
	at       *circle // around an update's position, or that in which a read looks for the nearest players
}

func (a action) writes() bool { return a.verb >= put }

// outcome is what a call's answer reveals.
type outcome struct {
	seen    cell // by a get or a take, or after an add
	refused bool // a spend or cas changed nothing
	all     map[key]cell
	partial bool   // all may have left keys out
	covered circle // but no player in here
}

// sample models one function.
type sample struct {
	level     call.Level
	verbs     map[string]verb
	lasts     history.Time // if not zero, a key may expire this long after its write began, and an initial key at any time
	localKeys *string      // their prefix, if it has any
}

// presenceLasts is the sample's ten minutes, less a margin for the nodes' wall clocks.
const presenceLasts = history.Time(9 * time.Minute)

var samples = map[string]sample{
	"inventory": {call.Strict, map[string]verb{"grant": add, "spend": spend, "list": getAll}, 0, nil},
	"score":     {call.Bounded, map[string]verb{"add": add, "get": get}, 0, nil},
	"presence":  {call.Causal, map[string]verb{"update": put, "leave": put, "nearby": getAll}, presenceLasts, new("")},
	"kv":        {call.Strict, map[string]verb{"put": put, "delete": put, "get": get, "add": add, "count": get, "take": take, "cas": cas, "dump": getAll}, 0, new("local/")},
}

// argument and result have the fields of all the samples' methods.
type argument struct {
	position
	Item   string  `json:"item"`
	Key    string  `json:"key"`
	N      int64   `json:"n"`
	Limit  *int64  `json:"limit"`
	Metres float64 `json:"metres"`
	Value  *string `json:"value"`
	Old    *string `json:"old"`
	New    *string `json:"new"`
}

type result struct {
	Count   *int64            `json:"count"`
	Total   *int64            `json:"total"`
	Value   *string           `json:"value"`
	Swapped *bool             `json:"swapped"`
	Items   map[string]int64  `json:"items"`
	Counts  map[string]int64  `json:"counts"`
	Values  map[string]string `json:"values"`
	Players []json.RawMessage `json:"players"`
}

func decode(text []byte, into any) error {
	_, err := json.Parse(text, into, json.ZeroCopy)
	return err
}

// action interprets a call. One whose argument makes no sense is unmodelled.
func (s sample) action(method string, text []byte) action {
	if method == call.FlushMethod {
		return action{verb: flush}
	}
	var arg argument
	verb := s.verbs[method]
	if verb == unmodelled || len(text) > 0 && decode(text, &arg) != nil {
		return action{}
	}
	a := action{verb: verb, key: key{name: cmp.Or(arg.Key, arg.Item, arg.Player)}}
	switch method {
	case "grant", "add":
		a.key.counter, a.n = true, arg.N
	case "spend":
		a.key.counter, a.n = true, -arg.N
	case "take":
		a.key.counter = true
	case "count", "get":
		a.key.counter = method == "count" || s.verbs["put"] == unmodelled
	case "put":
		a.new = register(arg.Value)
	case "update":
		a.new, a.at = arg.cell(), &circle{centre: arg.position}
	case "cas":
		a.old, a.new = register(arg.Old), register(arg.New)
	case "list", "dump", "nearby":
		a.n = *cmp.Or(arg.Limit, new(int64(math.MaxInt64)))
		if arg.Metres > 0 {
			a.at = new(circleAround(arg.position, arg.Metres))
		}
	}
	return a
}

// outcome interprets the result of a call to one key that succeeded.
func (a action) outcome(text []byte) (o outcome, err error) {
	if a.verb == unmodelled || a.verb == put {
		return o, nil
	}
	var r result
	if err := decode(text, &r); err != nil {
		return o, err
	}
	switch {
	case a.verb == cas && r.Swapped != nil:
		o.refused = !*r.Swapped
	case a.verb == get && !a.key.counter:
		o.seen = register(r.Value)
	case a.key.counter && (r.Count != nil || r.Total != nil):
		o.seen.n = *cmp.Or(r.Count, r.Total)
	default:
		return o, errors.New("a field is missing")
	}
	return o, nil
}

// survey interprets the result of a getAll.
func (g *group) survey(a action, text []byte) (o outcome, err error) {
	var r result
	if err := decode(text, &r); err != nil {
		return o, err
	}
	all := make(map[key]cell, len(r.Items)+len(r.Counts)+len(r.Values)+len(r.Players))
	for _, counters := range []map[string]int64{r.Items, r.Counts} {
		for name, n := range counters {
			all[key{true, name}] = cell{n: n}
		}
	}
	if r.Total != nil {
		all[key{counter: true}] = cell{n: *r.Total}
	}
	for name, text := range r.Values {
		all[key{name: name}] = register(&text)
	}
	if g.listings == nil && len(r.Players) > 0 {
		g.listings = listings{}
	}
	farthest := 0.0
	for _, text := range r.Players {
		l, err := g.listings.decode(text)
		if err != nil {
			return o, err
		}
		if all[key{name: l.Player}] = l.value; a.at != nil {
			farthest = max(farthest, a.at.distance(l.position))
		}
	}
	full := int64(len(r.Players)) >= a.n
	if a.at != nil {
		if o.covered = *a.at; full {
			o.covered.metres = min(farthest, a.at.metres)
		}
	}
	o.all, o.partial = all, full || a.at != nil
	return o, nil
}

func (g *group) readInitial() *Finding {
	if len(g.Initial) == 0 {
		return nil
	}
	o, err := g.survey(action{}, g.Initial)
	if err != nil {
		return violation(WellFormed, "its initial state can't be read: "+err.Error())
	}
	g.initial = o.all
	return nil
}

// eachSeen visits what a getAll reveals of the written keys, and holds the other keys to their initial values.
func eachSeen[T any](g *group, r *request, written map[key]T, visit func(key, T, cell)) (outcome, *Finding) {
	o, err := g.survey(r.action, r.answer.Result)
	if err != nil {
		return o, malformed(r.answer, err)
	}
	// Of several strays the first by name is reported, so that a report doesn't vary.
	var stray *key
	compare := func(k key) {
		if _, ok := written[k]; !ok && o.all[k] != g.initial[k] && (stray == nil || k.name < stray.name) {
			stray = new(k)
		}
	}
	for k, seen := range o.all {
		if t, ok := written[k]; ok {
			visit(k, t, seen)
		} else {
			compare(k)
		}
	}
	if !o.partial {
		for k, t := range written {
			if _, ok := o.all[k]; !ok {
				visit(k, t, cell{})
			}
		}
	}
	if !o.partial && g.sample.lasts == 0 {
		for k := range g.initial {
			compare(k)
		}
	}
	if stray != nil {
		return o, violation(Durable, fmt.Sprintf("a read saw %s, though nobody changed %s", stray.show(o.all[*stray]), stray.show(g.initial[*stray])), r.answer)
	}
	return o, nil
}
