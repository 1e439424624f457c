package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestABusyGroupAnswersRepeatsForTenMinutesAndKeepsLittleMore(t *testing.T) {
	t.Parallel()
	const writes, every, add = 600, 3 * time.Second, `{"key":"n","n":1}`
	playOnce(t, causal, func(s *stage) {
		g := s.asideAt(s.c)
		var ids []string
		var first []call.Reply
		var sent []time.Duration
		for i := range writes {
			ids, sent = append(ids, g.timedID(0)), append(sent, s.now)
			first = append(first, g.callWith("", g.owner, "add", add, ids[i]))
			s.mustWork(first[i].Err)
			s.pass(every)
		}
		remembered := 0
		for i, id := range ids {
			switch again := g.callWith("", g.owner, "add", add, id); {
			case again.Err == nil && string(again.Result) == string(first[i].Result):
				remembered++
			case s.now-sent[i] < 10*time.Minute:
				s.failf("after %v a repeat gets %s, %v", s.now-sent[i], again.Result, again.Err)
			default:
				s.mustGet(call.RequestExpired, again)
			}
		}
		if remembered > writes*2/3 {
			s.failf("%d of %d writes are remembered", remembered, writes)
		}
		if count := g.callWith("", g.owner, "count", `{"key":"n"}`, ""); !strings.Contains(string(count.Result), `"count":601,`) { // the first is the aside's own
			s.failf("%d writes add up to %s, %v", writes, count.Result, count.Err)
		}
	})
}

// As that of a call which has waited out a tunnel, or of a phone whose clock is slow.
func TestABusyGroupRunsAFirstAttemptWhoseIDIsMinutesOld(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		g := s.asideAt()
		id := g.timedID(0)
		g.othersWrite(9 * time.Minute)
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":1}`, id).Err)
	})
}

func (g aside) othersWrite(span time.Duration) {
	for end := g.now + span; g.now < end; g.pass(time.Second) {
		g.mustWork(g.callWith("", g.owner, "put", `{"key":"k","value":"v"}`, g.timedID(0)).Err)
	}
}
