package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

// No fix is possible for these. The journal has a proof for each, under the same name.

// mustShow plays a story whose check ends it with a failure that has the given words. Any other is one of its set-up.
func mustShow(t *testing.T, name, words string, s story) {
	t.Helper()
	failure := s.take(1)
	if failure != "" && !strings.Contains(failure, words) {
		t.Fatal(failure)
	}
	knownbug.Shows(t, name, func() error {
		if failure == "" {
			return nil
		}
		return errors.New(failure)
	})
}

const isLost = "the write is lost"

func (s *stage) mustHold(entry *machine, put *request) {
	if reply := s.replyTo(entry, s.dump()); reply.Err == nil && !strings.Contains(string(reply.Result), `"`+put.arg.Key+`":`) {
		s.failf("%s: a read gives %s", isLost, reply.Result)
	}
}

func TestAMachineThatGoesBackWithItsMemoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	mustShow(t, "machine-put-back-with-its-memory", isLost, story{kind: strict, play: func(s *stage) {
		put := s.put()
		// The simulator can't copy a process, so this one is killed first. Its watermark is what goes back.
		s.goBackWithMemory(func() { s.stranger().must(put, s.owner, failOverWithin) })
		s.startAndUrge(s.b, 6*time.Second)
		s.mustHold(s.b, put)
	}})
}

func TestLocalWritesOutliveASecondBoxUnderTheirName(t *testing.T) {
	t.Parallel()
	mustShow(t, "second-box-takes-a-cut-off-name", isLost, story{kind: causal, play: func(s *stage) {
		s.useCopy(s.c)
		s.do(s.c, s.put())
		back, put := s.isolate(s.c), s.put()
		s.pass(2 * time.Second)
		if reply := s.replyTo(s.c, put); reply.Saved != call.SavedLocal {
			s.failf("the cut-off site answers %+v", reply)
		}
		s.c.crash()
		first := s.c.disk
		back()
		s.loseInTurn(s.c)
		s.putBack(s.c, first) // which is then back in reach
		s.await(repairWithin, s.weakness)
		s.mustHold(s.owner, put)
	}})
}

func TestAMachineCrashBesideAnOutageStopsNoGroup(t *testing.T) {
	t.Parallel()
	mustShow(t, "machine-crash-beside-outage-stops-births", "stuck: after 6s, put", story{kind: strict, play: func(s *stage) {
		s.owner.crash()
		s.pass(time.Second)
		s.keepsMemory = false
		s.restart(s.a)
		s.mustWriteAt(s.b, failOverWithin)
	}})
}
