package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
)

var _ = deploysStories.tell(story{"an edge tells one neighbour who calls it", strict, func(s *stage) {
	var reported []call.PlayerHash
	for _, m := range s.machines {
		m.onCallers = func(peer string, players []call.PlayerHash) {
			if peer == s.c.Name {
				reported = append(reported, players...)
			}
		}
	}
	for _, caller := range []call.Caller{playerNumber(1), {}, playerNumber(1)} {
		s.send(s.c, call.Request{Group: named("kv", "p1"), Method: "dump", Argument: []byte("{}"), Caller: caller}, func(call.Reply) {})
	}
	if s.pass(3 * time.Second); !slices.Equal(reported, []call.PlayerHash{call.HashPlayer("p1"), call.HashPlayer("p1")}) {
		s.failf("its neighbours hear of the callers %v", reported)
	}
}, nil})

func TestClientsHearOfAMissedPulseBeforeItsVerdict(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		cell := l.standby(l.edges[0])
		var suspected, found time.Duration
		l.standby(cell).onSuspect = func(string, bool) { suspected = l.now }
		l.standby(cell).onHealth = func(string, bool) { found = l.now }
		cell.onSuspect = func(peer string, _ bool) { l.failf("the edge that is cut off accuses %s", peer) }
		defer l.offer(l.edges, 500, func(*machine, time.Duration) {})()
		l.pass(500 * ms)
		(&stage{world: l.world}).isolate(cell)
		if l.pass(200 * ms); suspected == 0 || found-suspected < 3*ms {
			l.failf("the standby suspects at %v, and has a verdict at %v", suspected, found)
		}
	})
}

func TestAFalseSuspicionIsWithdrawnAndNotSoonRepeated(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		cell, s := l.edges[0], &stage{world: l.world}
		var told []bool
		l.standby(cell).onSuspect = func(_ string, silent bool) { told = append(told, silent) }
		defer l.offer([]*machine{cell}, 500, func(*machine, time.Duration) {})()
		for range 3 {
			l.pass(500 * ms)
			l.after(25*ms, s.isolate(cell))
		}
		if l.pass(500 * ms); !slices.Equal(told, []bool{true, false}) {
			l.failf("clients are told that the edge is silent: %v", told)
		}
	})
}
