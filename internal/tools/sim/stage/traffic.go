package stage

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

// Traffic says what a cluster's frames are for. A frame is shared among its urgent messages, or among the lazy ones if it has no others.
type Traffic struct {
	messages, frames map[purpose]float64
	queued           map[[2]*sim.Machine][]purpose
}

type purpose struct {
	message  reflect.Type
	function string
	detail   string
	lazy     bool
}

func (p purpose) String() string {
	if p.message == nil {
		return "beat"
	}
	return strings.Join(strings.Fields(fmt.Sprint(map[bool]string{true: "lazy "}[p.lazy], p.function, " ", strings.ToLower(p.message.Name()), " ", p.detail)), " ")
}

var opNames = map[route.Op]string{route.Approach: "approach", route.Subscribe: "renewal", route.Touch: "touch"}

func purposeOf(m wire.Message, lazy bool) purpose {
	v := reflect.Indirect(reflect.ValueOf(m))
	p := purpose{message: v.Type(), lazy: lazy}
	switch m.Kind() {
	case wire.Call:
		p.function, p.detail = m.(*route.Call).Group.Public().Function, opNames[m.(*route.Call).Op]
	case wire.Update, wire.Ack:
		address := v.Field(0)
		for address.Field(0).Kind() != reflect.String {
			address = address.Field(0)
		}
		p.function = state.Group(address.Field(0).String()).Public().Function
		if ^uint32(address.Field(1).FieldByName("Serial").Uint()) == 0 {
			p.detail = "of a copy"
		}
	}
	return p
}

// CountTraffic begins to count. It takes the network's tap.
func CountTraffic(w *sim.World) *Traffic {
	t := &Traffic{map[purpose]float64{}, map[purpose]float64{}, map[[2]*sim.Machine][]purpose{}}
	w.Net.Posted = func(from, to *sim.Machine, m wire.Message, lazy bool) {
		if p, link := purposeOf(m, lazy), [2]*sim.Machine{from, to}; from != to {
			t.messages[p]++
			t.queued[link] = append(t.queued[link], p)
		}
	}
	w.Net.Tap = func(from, to *sim.Machine, _ []byte) {
		link := [2]*sim.Machine{from, to}
		causes := t.queued[link]
		t.queued[link] = causes[:0]
		if slices.ContainsFunc(causes, func(p purpose) bool { return !p.lazy }) {
			causes = slices.DeleteFunc(causes, func(p purpose) bool { return p.lazy })
		} else if len(causes) == 0 {
			causes = append(causes, purpose{})
		}
		for _, p := range causes {
			t.frames[p] += 1 / float64(len(causes))
		}
	}
	return t
}

// Print lists the frames and messages for each of so many calls, and starts afresh.
func (t *Traffic) Print(calls int) {
	for _, p := range slices.SortedFunc(maps.Keys(t.frames), func(a, b purpose) int { return cmp.Compare(t.frames[b], t.frames[a]) }) {
		if frames, messages := t.frames[p]/float64(calls), t.messages[p]/float64(calls); frames > 0.002 || messages > 0.01 {
			fmt.Printf("  %-36s %.3f frames %.3f messages\n", p, frames, messages)
		}
	}
	clear(t.frames)
	clear(t.messages)
}
