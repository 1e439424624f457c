package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

type share struct{ calls, late int }

func (s *share) add(late bool) {
	s.calls++
	if late {
		s.late++
	}
}

func (s *share) percent() float64 { return 100 - 100*float64(s.late)/float64(s.calls) }

type score struct {
	all, strict, team, inCell   share
	windows                     []share // of ten seconds
	answered                    int
	totalMs                     float64
	misses                      map[[2]string]int
	moves                       map[string]int
	handoffs, copies, takeovers int
	earlyMoves                  int // in the first half, before any ditherer leaves
	forwarded, approaches       int
	minutes                     float64
}

func newScore(d time.Duration) score {
	return score{windows: make([]share, d/(10*time.Second)), misses: map[[2]string]int{}, moves: map[string]int{}, minutes: d.Minutes()}
}

func (s *score) count(at time.Duration, kind, cause string, ms float64) {
	late := ms > deadline
	s.all.add(late)
	s.windows[at/(10*time.Second)].add(late)
	switch kind {
	case "inventory", "rare":
		s.strict.add(late)
	case "team":
		s.team.add(late)
	}
	if late {
		s.misses[[2]string{kind, cause}]++
	}
	if ms < lost {
		s.answered++
		s.totalMs += ms
	}
}

func (s *score) summary(scale float64) string {
	worst, moves := 100.0, 0
	for _, w := range s.windows {
		worst = min(worst, w.percent())
	}
	for _, n := range s.moves {
		moves += n
	}
	perMinute := func(n int) float64 { return float64(n) * scale / s.minutes }
	text := fmt.Sprintf("on time %.3f%%  personal %.3f%%  team writes %.2f%%  cells out %.2f%%  worst 10 s %.2f%%  mean %.2f ms  a minute: %.0f moves (%.0f without a copy), %.0f copies, %.0f takeovers",
		s.all.percent(), s.strict.percent(), s.team.percent(), s.inCell.percent(), worst, s.totalMs/float64(s.answered), perMinute(moves), perMinute(s.handoffs), perMinute(s.copies), perMinute(s.takeovers))
	text += fmt.Sprintf("  personal calls forwarded %.1f%%  approaches sent %.2f a call", 100*float64(s.forwarded)/float64(s.strict.calls), float64(s.approaches)/float64(s.all.calls))
	if *scenario == "dither" {
		text += fmt.Sprintf("; before anyone leaves: %.0f moves", 2*perMinute(s.earlyMoves))
	}
	if *verbose {
		for _, key := range slices.SortedFunc(maps.Keys(s.misses), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
			text += fmt.Sprintf("\n    late  %-10s %-17s %.4f%% of all calls", key[0], key[1], 100*float64(s.misses[key])/float64(s.all.calls))
		}
		for _, key := range slices.Sorted(maps.Keys(s.moves)) {
			text += fmt.Sprintf("\n    moves %-28s %.0f a minute", key, perMinute(s.moves[key]))
		}
	}
	return text
}

func (s *score) merge(other score) {
	for to, from := range map[*share]share{&s.all: other.all, &s.strict: other.strict, &s.team: other.team, &s.inCell: other.inCell} {
		to.calls, to.late = to.calls+from.calls, to.late+from.late
	}
	for key, n := range other.misses {
		s.misses[key] += n
	}
	for key, n := range other.moves {
		s.moves[key] += n
	}
	s.windows = append(s.windows, other.windows...)
	s.answered, s.totalMs, s.minutes = s.answered+other.answered, s.totalMs+other.totalMs, s.minutes+other.minutes
	s.handoffs, s.earlyMoves = s.handoffs+other.handoffs, s.earlyMoves+other.earlyMoves
	s.forwarded, s.approaches = s.forwarded+other.forwarded, s.approaches+other.approaches
	s.copies, s.takeovers = s.copies+other.copies, s.takeovers+other.takeovers
}
