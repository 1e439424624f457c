package overload

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

func TestABusyGroupAnswersRepeatsForTenMinutesAndKeepsLittleMore(t *testing.T) {
	t.Parallel()
	const writes, every, add = 600, 3 * time.Second, `{"key":"n","n":1}`
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		var ids []string
		var first []call.Reply
		var sent []time.Duration
		for i := range writes {
			ids, sent = append(ids, g.TimedID(0)), append(sent, s.Now)
			first = append(first, g.CallWith("", g.Owner, "add", add, ids[i]))
			s.MustWork(first[i].Err)
			s.Pass(every)
		}
		remembered := 0
		for i, id := range ids {
			switch again := g.CallWith("", g.Owner, "add", add, id); {
			case again.Err == nil && string(again.Result) == string(first[i].Result):
				remembered++
			case s.Now-sent[i] < 10*time.Minute:
				s.Failf("after %v a repeat gets %s, %v", s.Now-sent[i], again.Result, again.Err)
			default:
				s.MustGet(call.RequestExpired, again)
			}
		}
		if remembered > writes*2/3 {
			s.Failf("%d of %d writes are remembered", remembered, writes)
		}
		if count := g.CallWith("", g.Owner, "count", `{"key":"n"}`, ""); !strings.Contains(string(count.Result), `"count":601,`) { // the first is the aside's own
			s.Failf("%d writes add up to %s, %v", writes, count.Result, count.Err)
		}
	})
}

// As that of a call which has waited out a tunnel, or of a phone whose clock is slow.
func TestABusyGroupRunsAFirstAttemptWhoseIDIsMinutesOld(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		g := s.AsideAt()
		id := g.TimedID(0)
		othersWrite(g, 9*time.Minute)
		s.MustWork(g.CallWith("", s.Owner, "add", `{"key":"n","n":1}`, id).Err)
	})
}

func othersWrite(g stage.Aside, span time.Duration) {
	for end := g.Now + span; g.Now < end; g.Pass(time.Second) {
		g.MustWork(g.CallWith("", g.Owner, "put", `{"key":"k","value":"v"}`, g.TimedID(0)).Err)
	}
}
