package sim

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// leftLate plays in a cluster of the second release's making, which migrated groups beside their open streams. There e1 was cut off
// with writes to two groups when "fussy kv" was deployed. One of them ran again under the new code, and the migration fails on the other group's.
func leftLate(play func(s *stage, back func())) func(*stage) { return leftLateWith("late", play) }

// leftLateWith has e1's late put store another word of four bytes.
func leftLateWith(word string, play func(s *stage, back func())) func(*stage) {
	return func(outer *stage) {
		stored, err := loadStored("testdata/late-writes.gob.gz")
		if err != nil {
			outer.failf("%v", err)
		}
		s := storedWorld()
		failure := s.try(func() {
			s.now, s.owner, s.b, s.c = stored.At+time.Second, s.byName["e4"], s.byName["r3"], s.byName["e1"]
			back := s.isolate(s.c)
			for _, m := range s.machines {
				for key, value := range stored.Disks[m.Name] {
					if key[0] == byte(keyspace.Effect) {
						value = bytes.Replace(value, []byte("word\x04late"), []byte("word\x04"+word), 1)
					}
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

var _ = copiesStories.tell(
	story{"writes that the second release left late arrive", causal, leftLate(func(s *stage, back func()) {
		back()
		s.awaitFailedCount(1)
		s.expectLateWrites()
		dump := invoking(named("kv", "stalled"), "dump", `{}`, "")
		if reply := s.callAt(s.c, dump); reply.Node == s.c.Name {
			s.failf("the site shows %s, as if that held its writes", reply.Result)
		}
		rejoin := s.isolate(s.c)
		s.pass(2 * time.Second)
		if reply := s.callAt(s.c, dump); reply.Err == nil {
			s.failf("once it is cut off, the site shows %s", reply.Result)
		}
		rejoin()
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
		s.deployExport("putting kv")
		back()
		s.pass(10 * time.Second)
		s.expectLateWrites()
	}), nil},

	story{"the second release's late writes would change a message that a migration has sent", causal, leftLate(func(s *stage, back func()) {
		g := aside{s, named("kv", "late")}
		s.deployExport("handing kv")
		back()
		g.retry(g.awaitKept(3, "a message or a timer")...)
		g.awaitKept(1, "a message or a timer")
		if changes := g.mustReview(service.Review{}).Failed[0].Changes; !strings.Contains(changes, `c/n" 2`) {
			s.failf("the add of 2 is listed as %q", changes)
		}
		s.deployExport("putting kv")
		s.pass(time.Minute)
		g.retry(g.awaitKept(1, "")...)
		g.awaitKept(0, "")
		s.expectLateWrites()
		s.expect("e4", invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":11}`)
		s.await(progressWithin, s.formerValues)
	}), []string{"late writes are merged whatever the migration does"}},

	story{"the second release's late writes meet a migration that asks for the time", causal, leftLate(func(s *stage, back func()) {
		s.deployExport("dating kv")
		back()
		aside{s, named("kv", "late")}.awaitKept(3, "asks for the time")
	}), nil},

	story{"the second release has left late a put of a number", causal, leftLateWith("1234", func(s *stage, back func()) {
		g := aside{s, named("kv", "late")}
		back()
		g.await(progressWithin, func() string {
			listed := g.mustReview(service.Review{}).Failed
			if len(listed) == 0 || !strings.Contains(listed[0].Changes, `word" "1234"`) || !strings.Contains(listed[0].Cause, "changes a number") {
				return "the group lists " + string(encode(listed))
			}
			return ""
		})
	}), []string{"late put of a number is merged by difference"}},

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

// The migration of "putting kv" moves counters by puts. That of "handing kv" also sends the count of kv/late to kv/bank,
// and that of "dating kv" asks for the time.
func init() {
	for _, export := range []string{"putting kv", "handing kv", "dating kv"} {
		f := functions["kv"]
		f.methods = maps.Clone(functions["moving kv"].methods)
		f.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
			for key, n := range collect(c, "", function.Counter) {
				if export == "handing kv" && strings.HasSuffix(key, ":c/n") && c.Group.Name == "late" {
					c.emit(function.Effect{Op: function.Send, To: named("kv", "bank"), Method: "add", Value: encode(argument{Key: "n", N: n})})
				}
			}
			if c.Seed = 1; export == "dating kv" {
				c.now()
			}
			return moveKeys(c)
		}}
		functions[export] = f
	}
}
