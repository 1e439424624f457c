package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A writer is one of the product's clients. It roams, sends bursts of numbered writes without waiting, and watches the other's.
type writer struct {
	*client
	driver   *driver
	language string
	notes    map[string][]int // the tags of its writes, by group
	watches  map[string]int
}

func (r *run) hireWriters() (writers []*writer, err error) {
	for i, language := range languages {
		w := &writer{client: r.newClient(""), language: language, notes: map[string][]int{}, watches: map[string]int{}}
		if w.driver, err = r.cluster.drive(language, r.cluster.running.Load().Token, r.everyone...); err != nil {
			return writers, err
		}
		for _, function := range ledgers {
			group := function + "/" + languages[1-i]
			w.watches[group] = w.driver.start("watch", group, "show", struct{}{})
		}
		writers = append(writers, w)
	}
	return writers, nil
}

func (w *writer) work() {
	for ; !w.over.Load(); time.Sleep(time.Duration(w.random.IntN(300)) * time.Millisecond) {
		group := pick(w.random, ledgers) + "/" + w.language
		for range 1 + w.random.IntN(6) {
			if w.random.IntN(20) == 0 {
				first := w.random.IntN(len(w.everyone))
				w.driver.enter(slices.Concat(w.everyone[first:], w.everyone)[:3]...)
			}
			w.notes[group] = append(w.notes[group], w.driver.start("call", group, "note", order{Who: w.language, N: len(w.notes[group]) + 1}))
		}
	}
}

func (w *writer) check() {
	for group, tags := range w.notes {
		w.driver.await(tags[len(tags)-1], 15*time.Second)
		last := w.driver.call(group, "note", order{Who: w.language, N: len(tags) + 1}) // it settles those in doubt
		w.try(answers, last.Code == "", "%s, with every fault healed: %v", group, last)
		var shown page
		w.eventually(converges, 30*time.Second, group, func() error {
			if shown = w.cluster.page(pick(w.random, w.everyone), group); !slices.Contains(shown.log(w.language), len(tags)+1) {
				return fmt.Errorf("the last write is missing")
			}
			return nil
		})
		w.examine(shown, "%s at the end", group)
		log, answered := shown.log(w.language), 0
		for i, tag := range tags {
			switch o, ran := w.driver.await(tag, time.Second), slices.Contains(log, i+1); {
			case o.Code == "":
				answered++
				w.try(converges, ran, "write %d to %s is missing: %v", i+1, group, o)
				w.try(localWrites, !o.Local, "write %d to %s: %v", i+1, group, o)
			case !slices.Contains([]string{"overloaded", "no_quorum", "session_behind", "timeout", "unavailable"}, o.Code):
				w.try(validRequest, false, "write %d to %s: %v", i+1, group, o)
			default:
				w.try(notApplied, o.MaybeApplied || !ran, "write %d to %s ran: %v", i+1, group, o)
			}
		}
		w.try(answers, 2*answered > len(tags), "%d of %d writes to %s were answered", answered, len(tags), group)
	}
	for group, tag := range w.watches {
		total := 0
		for _, o := range w.driver.heard(tag) {
			shown := pageOf(o.Result)
			w.examine(shown, "a watch of %s", group)
			w.try(watches, o.Code == "" && (shown.number("total") >= total || o.SessionLost), "a watch of %s went from %d to %d: %v", group, total, shown.number("total"), o)
			total = shown.number("total")
		}
	}
	w.checkWatches("at the end")
}

func (w *writer) checkWatches(when string) {
	for group, tag := range w.watches {
		w.eventually(watches, 30*time.Second, fmt.Sprint(when, ", ", w.language, " watching ", group), func() error {
			want, got := w.cluster.page(w.everyone[0], group), w.driver.await(tag, time.Second)
			if delete(want, "now"); want == nil || !maps.Equal(pageOf(got.Result), want) {
				return fmt.Errorf("it shows a total of %s, not %s: %v", pageOf(got.Result)["total"], want["total"], got)
			}
			return nil
		})
	}
}
