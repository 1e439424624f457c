package sim

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/keyspace"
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
