package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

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
