package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/env"
)

// The second release migrated groups beside their open streams. In this cluster of its making, e1 was cut off with writes to two groups
// when "fussy kv" was deployed. One of those writes ran again under the new code, and the migration fails on the other group's.
func TestWritesThatTheSecondReleaseLeftLateArrive(t *testing.T) {
	stored, s := loadStored(t, "testdata/late-writes.gob.gz"), storedWorld()
	failure := s.try(func() {
		s.now, s.owner = stored.At+time.Second, s.byName["e4"]
		for _, m := range s.machines {
			for key, value := range stored.Disks[m.Name] {
				m.disk.keys.Set(key, value)
			}
			m.start()
		}
		s.awaitFailedCount(1)
		s.pass(5 * time.Second)
		s.expect("e3", invoking(named("kv", "late"), "dump", `{}`, ""), `{"counts":{"n":13},"values":{"word":"late"}}`)
		s.demand("deploy", s.movingDeployment("kv"))
		s.awaitFailedCount(0)
		s.pass(5 * time.Second)
		s.expect("e3", invoking(named("kv", "stalled"), "dump", `{}`, ""), `{"counts":{"late":4,"n":11},"values":{}}`)
		s.await(progressWithin, func() string {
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
		})
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
