package operate

import (
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/service"
)

func TestOnlyMessagesThatHaveWaitedLongAreAProblem(t *testing.T) {
	for oldest, want := range map[int64]string{900: "", 42_000: `12 messages are waiting, and one from "raid/1" to "log/1" has for 42s`} {
		var h Health
		for _, b := range []*service.Backlog{nil, {Messages: 7, OldestMs: oldest, From: "raid/1", To: "log/1"}, {Messages: 5, OldestMs: 20}} {
			var n client.NodeStatus
			n.Status = &service.Status{Waiting: b}
			h.Nodes = append(h.Nodes, n)
		}
		h.noteBacklog()
		var said []string
		for _, p := range h.Problems {
			said = append(said, p.What)
		}
		if got := strings.Join(said, "; "); got != want {
			t.Errorf("after %d ms: %q", oldest, got)
		}
	}
}
