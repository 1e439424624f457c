package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/client"
)

// A history is what one client did to one group of kv, which no other writes, and what it was told.
// Its writes add 1 to a count, or put their own number in the history as a value. Its reads and its watch show both.
type history struct {
	level client.Level
	calls []event // in the order that they were started; the last two are a put and a read that the story has waited for
	shown []state // by the watch
}

type event struct {
	method        string
	began, ended  time.Time
	code, applied string
	state         state // of an add, only the count
}

type state struct{ count, value int }

func parseState(t testing.TB, text string) state {
	var dump struct {
		Count  int
		Counts struct{ K int }
		Values struct{ K string }
	}
	if err := json.Unmarshal([]byte(text), &dump); err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	value, _ := strconv.Atoi(dump.Values.K) // 0 before the first put
	return state{dump.Count + dump.Counts.K, value}
}

func (s state) before(other state) bool { return s.count < other.count || s.value < other.value }

// check holds a history to the promises of docs/guide/clients.md and docs/guide/guarantees.md.
func (h history) check() error {
	return errors.Join(h.checkErrors(), h.checkOrder(), h.checkReads(), h.checkWatch())
}

// No fault makes a valid call invalid.
func (h history) checkErrors() error {
	for i, e := range h.calls {
		if !slices.Contains([]string{"", "timeout", "unavailable", "no_quorum", "stale", "session_behind", "overloaded"}, e.code) {
			return fmt.Errorf("call %d failed with %s", i, e.code)
		}
	}
	return nil
}

// An add counts once and in its turn: if its outcome is unknown, before the next or never; if it was not applied, never.
func (h history) checkOrder() error {
	least, most := 0, 0
	for i, e := range h.calls {
		switch {
		case e.method != "add" || e.applied == "no":
		case e.code != "":
			most++
		case h.level == client.Causal: // a site's result need not be the group's
			least, most = least+1, most+1
		case e.state.count <= least || e.state.count > most+1:
			return fmt.Errorf("call %d made the count %d, which was between %d and %d before", i, e.state.count, least, most)
		default:
			least, most = e.state.count, e.state.count
		}
	}
	if last := len(h.calls) - 1; h.calls[last].state.count < least || h.calls[last].state.count > most || h.calls[last].state.value != last-1 {
		return fmt.Errorf("the group ends at %+v, not at a count from %d to %d and the value %d", h.calls[last].state, least, most, last-1)
	}
	return nil
}

// Unless it is bounded, a read shows every write that was answered, and all that was read, before it began.
func (h history) checkReads() error {
	for i, read := range h.calls {
		if read.method != "dump" || read.code != "" {
			continue
		}
		if err := h.checkShown(read.state); err != nil {
			return fmt.Errorf("call %d %w", i, err)
		}
		var written, seen state
		for j, e := range h.calls[:i] {
			if e.code != "" || !e.ended.Before(read.began) || h.level == client.Bounded {
				continue
			}
			switch e.method {
			case "add":
				written.count++
			case "put":
				written.value = j
			default:
				seen = state{max(seen.count, e.state.count), max(seen.value, e.state.value)}
			}
		}
		if read.state.before(written) || read.state.before(seen) {
			return fmt.Errorf("call %d read %+v, after %+v was written and %+v was read", i, read.state, written, seen)
		}
	}
	return nil
}

// A watch repeats nothing, and never steps back.
func (h history) checkWatch() error {
	for i, s := range h.shown {
		if err := h.checkShown(s); err != nil {
			return fmt.Errorf("the watch %w", err)
		}
		if i > 0 && (s == h.shown[i-1] || s.before(h.shown[i-1])) {
			return fmt.Errorf("the watch showed %+v after %+v", s, h.shown[i-1])
		}
	}
	return nil
}

func (h history) checkShown(s state) error {
	if s.value > 0 && h.calls[s.value].applied == "no" {
		return fmt.Errorf("showed the value of call %d, which was said not to be applied", s.value)
	}
	return nil
}

func TestTheCheckFindsBrokenPromises(t *testing.T) {
	sound := func() history {
		h := history{level: client.Strict, shown: []state{{1, 0}, {3, 7}}, calls: []event{
			{method: "add", state: state{count: 1}},
			{method: "add", code: "timeout", applied: "unknown"},
			{method: "put", code: "no_quorum", applied: "no"},
			{method: "put"},
			{method: "dump", state: state{2, 3}},
			{method: "dump", state: state{2, 3}},
			{method: "add", state: state{count: 3}},
			{method: "put"},
			{method: "dump", state: state{3, 7}},
		}}
		for i := range h.calls {
			h.calls[i].began, h.calls[i].ended = time.Unix(int64(i), 0), time.Unix(int64(i), 1)
		}
		return h
	}
	equal(t, "the sound history", sound().check(), nil)
	for name, spoil := range map[string]func(*history){
		"an invalid request":           func(h *history) { h.calls[1].code = "request_expired" },
		"a write that counts twice":    func(h *history) { h.calls[0].state.count = 2 },
		"a write that is overtaken":    func(h *history) { h.calls[6].state.count = 1 },
		"a wrong word on applied":      func(h *history) { h.calls[1].applied = "no" },
		"a write that lands last":      func(h *history) { h.calls[8].state.count = 4 },
		"a read that lacks a write":    func(h *history) { h.calls[4].state.value = 0 },
		"a read that goes back":        func(h *history) { h.calls[5].state.count = 1 },
		"a watch that repeats":         func(h *history) { h.shown[0] = h.shown[1] },
		"a watch that steps back":      func(h *history) { slices.Reverse(h.shown) },
		"a write that wasn't is shown": func(h *history) { h.shown[0].value = 2 },
	} {
		h := sound()
		if spoil(&h); h.check() == nil {
			t.Errorf("%s has passed", name)
		}
	}
}
