package guesttest

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/guest"
)

// Change is one write, as its function's feed reports it.
type Change struct {
	Group           string // without the function
	Version         uint64
	Time            time.Time
	Method          string // or "$expire", "$migrate" or "$delete"
	Caller          guest.Caller
	FunctionVersion uint64
	Set             map[string]string // the new values, as Get shows them
	Deleted         []string
}

// Changes lists the writes that a function has made while it declared a feed, oldest first.
func (w *World) Changes(function string) []Change {
	for _, name := range slices.Sorted(maps.Keys(w.groups)) {
		w.expire(name)
	}
	return slices.Clone(w.changes[function])
}

// ErrFeedFull is the error of a write that a full feed holds up. A cluster answers it with 429.
var ErrFeedFull = errors.New("the function's complete feed has yet to take the group's earlier changes")

// FillFeed acts as if a function's readers had stayed away until its feed was full, and gives the way to bring them back.
// If the feed is complete, its groups meanwhile refuse writes, and their timers and messages wait. Any other feed holds up nothing.
func (w *World) FillFeed(function string) (drain func()) {
	w.fullFeeds[function] = true
	return func() {
		delete(w.fullFeeds, function)
		w.Advance(0)
	}
}

func (w *World) feedIsFull(group string) bool {
	function, _, _ := strings.Cut(group, "/")
	return w.fullFeeds[function] && len(w.functions[function].FeedReaders) > 0
}

// expire removes a group's keys that have ended, in a write of its own.
func (w *World) expire(name string) {
	var ended []string
	for key, e := range w.groups[name].keys {
		if e.Ended(w.now.UnixMilli()) {
			ended = append(ended, key)
			delete(w.groups[name].keys, key)
		}
	}
	if ended != nil {
		w.report(request{group: name, method: "$expire"}, ended)
	}
}

// report counts a write that has left its mark on some keys.
func (w *World) report(r request, keys []string) {
	function, name, _ := strings.Cut(r.group, "/")
	g := w.groups[r.group]
	if g.writes++; !w.functions[function].Feed {
		return
	}
	change := Change{Group: name, Version: g.writes, Time: w.now, Method: r.method, Caller: r.caller, FunctionVersion: g.version, Set: map[string]string{}}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if e, ok := g.keys[key]; ok {
			change.Set[key] = string(e.AppendValue(nil))
		} else {
			change.Deleted = append(change.Deleted, key)
		}
	}
	w.changes[function] = append(w.changes[function], change)
}
