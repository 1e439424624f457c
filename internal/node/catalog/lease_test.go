package catalog

import (
	"testing"
	"time"

	"tagalong/internal/function"
)

func TestARepeatedDeployChecksEveryRuleThatANodeMayStillHave(t *testing.T) {
	hours := func(n int64) int64 { return n * time.Hour.Milliseconds() }
	var versions []function.Deployment
	for i, access := range []function.Access{function.AnyPlayer, function.NoPlayers, function.NoPlayers} {
		methods := map[string]function.Method{"grant": {Access: access}}
		versions = append(versions, function.Deployment{DeployedAt: hours(int64(i)), Manifest: function.Manifest{Methods: methods}})
	}
	for sentAt, want := range map[int64]bool{hours(2): false, hours(3): true, hours(26): false} {
		if got := narrows(&versions[2].Manifest, versions, sentAt); got != want {
			t.Errorf("a deploy after %d ms is checked: %v", sentAt, got)
		}
	}
}
