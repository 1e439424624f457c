package guesttest

import (
	"maps"
	"math"
	"slices"
	"strings"
)

// endGroups deletes those whose life span is over, and that have no work left. It gives the time at which the next one's is over.
func (w *World) endGroups() (next int64) {
	next = math.MaxInt64
	for _, name := range slices.Sorted(maps.Keys(w.began)) {
		function, _, _ := strings.Cut(name, "/")
		span := w.functions[function].Lifespan
		switch end := w.began[name] + span.Milliseconds(); {
		case span == 0 || w.deleted[name]:
		case end > w.now.UnixMilli():
			next = min(next, end)
		case !w.hasWork(name):
			w.Delete(name)
			delete(w.began, name)
		}
	}
	return next
}

func (w *World) hasWork(group string) bool {
	for _, t := range w.groups[group].timers {
		if t.period == 0 || t.failures > 0 {
			return true
		}
	}
	return slices.ContainsFunc(w.messages, func(m *chore) bool { return m.caller.ID == group })
}
