package disks

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAReplicaThatLostAKeyUnderTheFirstReleaseIsNotServed(t *testing.T) {
	t.Parallel()
	stored, err := stage.LoadStored(stage.StoredPath(2))
	if err != nil {
		t.Fatal(err)
	}
	s, lost := stage.StoredWorld(), 0
	failure := s.Try(func() {
		s.Now = stored.At + time.Second
		for _, m := range s.Machines {
			for key, value := range stored.Disks[m.Name] {
				if m.Name == "e4" && keyspace.Space(key[0]) == keyspace.Data && strings.HasSuffix(key, "word") {
					lost++
				} else {
					m.Disk.Keys.Set(key, value)
				}
			}
			m.Start()
		}
		s.Await(sim.ProgressWithin, s.Weakness)
		s.Demand("move", stage.Moving(stage.StrictGroup, s.ByName["e4"]))
		s.Expect("e4", stage.Invoking(stage.StrictGroup, "dump", `{}`, ""), `{"counts":{"n":3},"values":{"word":"灯"}}`)
	})
	if failure != "" || lost == 0 {
		t.Fatalf("with %d keys lost: %s", lost, failure)
	}
}
