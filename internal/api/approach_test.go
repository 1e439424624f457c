package api

import (
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestAGroupThatIsRemindedAllTheTimeIsNewEveryOtherGeneration(t *testing.T) {
	var recent recentGroups
	began := time.Now()
	for tenths := range time.Duration(100) {
		if got := recent.add(call.Group{Function: "f", Name: "g"}, began.Add(tenths*approachGeneration/10)); got != (tenths%20 == 0) {
			t.Errorf("after %d tenths of a generation, new is %v", tenths, got)
		}
	}
}
