package conformance

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
)

// stopping plays an entry that refuses repeats, and whose group takes in the stops of every write but "unheeded".
func stopping(level call.Level, refusal call.Code) func(*attempt) {
	return func(a *attempt) {
		switch {
		case a.is("refused") && !givenUp(a):
			a.refuse(refusal)
		case len(a.Order.After) > 0:
			a.refuse(call.OutOfTurn)
		case len(a.Order.Stops) == call.MaxStops:
			a.reply(call.Reply{Err: call.Errorf(call.OutOfTurn, "scripted"), Path: call.Stopped})
		case a.is("unheeded") || givenUp(a):
			a.answer(level, call.SavedYes)
		default:
			a.reply(call.Reply{Level: level, Saved: call.SavedYes, Path: call.Stopped})
		}
	}
}

func (e *entry) stopsOf(argument string) []string { return e.got(with(argument))[0].Order.Stops }

func unservedRepeat(s *stage) {
	for _, level := range []call.Level{call.Strict, call.Causal} {
		for _, knowsLevel := range []bool{true, false} {
			e := s.newEntry("a")
			e.plays(stopping(level, call.NoQuorum))
			p := s.attach(e)
			if knowsLevel {
				p.call(g, "put", "start")
			}
			p.startWith(g, "put", "refused", time.Second, "repeat").fails("no_quorum", "timeout")
			for _, write := range []string{"unheeded", "heeded", "later"} {
				p.call(g, "put", write)
				equal(s, "the "+write+" write stops the repeat", slices.Contains(e.stopsOf(write), "repeat"), write != "later")
			}
		}
	}
}

// To stop any ID turns back the writes of all the game's servers, so that is only for a long outage.
func manyFailedRepeats(s *stage) {
	const kept = 512
	s.a.plays(stopping(call.Strict, call.Forbidden))
	p := s.attach(s.a)
	for _, count := range []int{call.MaxStops, 3*call.MaxStops + 2, kept + 1, 1} {
		var ids, stops []string
		for i := range count {
			ids = append(ids, fmt.Sprint(i, "-of-", count))
			p.startWith(g, "put", "refused", timeout, ids[i]).fails("forbidden")
		}
		p.call(g, "put", fmt.Sprint(count))
		for _, a := range s.a.got(with(fmt.Sprint(count))) {
			stops = append(stops, a.Order.Stops...)
		}
		missed := slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(stops, id) })
		equal(s, "some are not named", len(missed) > 0, count > kept)
		equal(s, "any ID is stopped", slices.Contains(stops, call.AnyID), count > kept)
	}
}

func longFailedRepeat(s *stage) {
	s.a.plays(stopping(call.Strict, call.Forbidden))
	p := s.attach(s.a)
	p.startWith(g, "put", "refused", timeout, strings.Repeat("x", 2000)).fails("forbidden")
	p.call(g, "put", "next")
	equal(s, "any ID is stopped in its place", slices.Equal(s.a.stopsOf("next"), []string{call.AnyID}), true)
}
