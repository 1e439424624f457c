package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

// leftLate plays in a cluster of the second release's making, which migrated groups beside their open streams. There e1 was cut off
// with writes to two groups when "fussy kv" was deployed. One of them ran again under the new code, and the migration fails on the other group's.
func leftLate(play func(s *stage, back func())) func(*stage) {
	return func(outer *stage) {
		stored, err := loadStored("testdata/late-writes.gob.gz")
		if err != nil {
			outer.failf("%v", err)
		}
		s := storedWorld()
		failure := s.try(func() {
			s.now, s.owner, s.c = stored.At+time.Second, s.byName["e4"], s.byName["e1"]
			back := s.isolate(s.c)
			for _, m := range s.machines {
				for key, value := range stored.Disks[m.Name] {
					m.disk.keys.Set(key, value)
				}
				m.start()
			}
			play(s, back)
		})
		if failure != "" {
			outer.failf("%s", failure)
		}
	}
}

func (s *stage) expectLateWrites() {
	s.pass(5 * time.Second)
	s.expect("e3", invoking(named("kv", "late"), "dump", `{}`, ""), `{"counts":{"n":13},"values":{"word":"late"}}`)
}

func (s *stage) formerValues() string {
	kept := 0
	s.owner.disk.keys.Scan(func(key string, _ []byte) bool {
		if key[0] == env.SlotSpace && strings.HasPrefix(key[env.SlotPrefixBytes:], "sv") {
			kept++
		}
		return true
	})
	if kept > 0 {
		return fmt.Sprint(kept, " former values are still kept")
	}
	return ""
}

var _ = tell(
	story{"writes that the second release left late arrive", causal, leftLate(func(s *stage, back func()) {
		back()
		s.awaitFailedCount(1)
		s.expectLateWrites()
		dump := invoking(named("kv", "stalled"), "dump", `{}`, "")
		if reply := s.callAt(s.c, dump); reply.Node == s.c.Name {
			s.failf("the site shows %s, as if that held its writes", reply.Result)
		}
		s.demand("deploy", s.movingDeployment("kv"))
		s.awaitFailedCount(0)
		s.pass(5 * time.Second)
		s.expect("e3", dump, `{"counts":{"late":4,"n":11},"values":{}}`)
		s.await(progressWithin, s.formerValues)
	}), []string{
		"old code's write merges as it is", "late write doesn't see the repeat before it", "stalled stream goes unlisted",
		"site lays old code's writes over migrated state",
	}},

	story{"a count is taken before the second release's late adds to it arrive", causal, leftLate(func(s *stage, back func()) {
		late := named("kv", "late")
		lift := s.drop(s.c, anyone, wire.Call)
		back()
		s.expect("e4", invoking(late, "take", `{"key":"n"}`, ""), `{"count":11}`)
		s.pass(time.Second)
		lift()
		s.pass(10 * time.Second)
		s.expect("e3", invoking(late, "count", `{"key":"n"}`, ""), `{"count":2}`)
	}), nil},

	story{"a count is moved by a put before the second release's late adds to it arrive", causal, leftLate(func(s *stage, back func()) {
		s.deployExport("handing kv")
		back()
		s.pass(10 * time.Second)
		s.expectLateWrites()
	}), nil},

	story{"a deploy drops the migration that the second release's late writes need", causal, leftLate(func(s *stage, back func()) {
		code := function.Code{Module: "fussy", Export: "settled kv"}
		s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("kv", code, functions[code.Export].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		})
		back()
		s.pass(5 * time.Second)
		s.expectLateWrites()
	}), []string{"only the current code translates"}},
)

// The migration of "handing kv" also sends the count of kv/late to kv/bank.
func init() {
	handing := functions["kv"]
	handing.methods = maps.Clone(functions["moving kv"].methods)
	handing.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		for key, n := range collect(c, "", function.Counter) {
			if strings.HasSuffix(key, ":c/n") && c.Group.Name == "late" {
				c.emit(function.Effect{Op: function.Send, To: named("kv", "bank"), Method: "add", Value: encode(argument{Key: "n", N: n})})
			}
		}
		c.Seed = 1 // so that counters are moved by puts
		return moveKeys(c)
	}}
	functions["handing kv"] = handing
}

func TestTheSecondReleasesLateWritesRepeatNoMessageOfAMigration(t *testing.T) {
	t.Parallel()
	shows(t, "stored-late-writes-merge-wrongly", func(outer *stage) (broken error) {
		leftLate(func(s *stage, back func()) {
			s.deployExport("handing kv")
			back()
			s.pass(10 * time.Second)
			s.expectLateWrites()
			reply := s.callAt(s.owner, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""))
			s.mustWork(reply.Err)
			if paid := noise.ReplaceAllString(string(reply.Result), ""); paid != `{"count":13}` {
				broken = fmt.Errorf("a pot of 13 is paid as %s", paid)
			}
		})(outer)
		return broken
	})
}
