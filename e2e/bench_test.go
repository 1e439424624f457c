package e2e

import (
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestBenchChecksItsAnswersThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cases := []string{"counter/skewed", "counter/at-500/socket", "level/causal/socket", "change/move-8KB", "idle", "go/one", "excess", "crowd"}
	r := localtest.Run(t, append([]string{"bench", "--groups", "100", "--callers", "9", "--duration", "200ms", "--cores", "64", "--in", t.TempDir()}, cases...)...)
	if r.Code != 0 || strings.Count(r.Stdout, "\n") != 12 {
		t.Errorf("want a line for each of 12 cases: %v", r)
	}
	wantFailure(t, localtest.Run(t, "bench", "counter/hottest"), "--list")
}
