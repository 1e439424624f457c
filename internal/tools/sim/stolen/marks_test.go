package stolen

import (
	"testing"

	"tagalong/internal/tools/sim/stage"
)

func TestTheClustersOfEarlierReleasesWithstandAStolenEdge(t *testing.T) {
	t.Parallel()
	for format := 1; format <= 4; format++ {
		stored, err := stage.LoadStored(stage.StoredPath(format))
		if err != nil {
			t.Fatal(err)
		}
		s := stage.StoredWorld()
		failure := s.Try(func() {
			s.ReadStored(stored)
			idle(s, afterSummons)
			s.C = s.ByName["e1"]
			tellAll(s, rootCall(s, "setting", fields{"Name": "forged", "Value": []byte("yes")}))
			for _, m := range s.Machines {
				if m != s.C {
					slander(s, s.C, m)
					say(s, s.C, m, falsePage(s, m, nil))
					mustNotBeFooled(s, m)
				}
			}
		})
		if failure != "" {
			t.Errorf("format %d: %s", format, failure)
		}
	}
}
