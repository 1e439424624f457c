package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestABusyGroupAnswersRepeatsForAMinuteAndKeepsLittleMore(t *testing.T) {
	t.Parallel()
	const writes, every, add = 600, 300 * ms, `{"key":"n","n":1}`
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
			case s.now-sent[i] < time.Minute:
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
