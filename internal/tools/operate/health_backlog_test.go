package operate

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestOnlyMessagesThatHaveWaitedLongAreAProblem(t *testing.T) {
	for oldest, want := range map[int64]string{900: "", 42_000: `12 messages are waiting, and one from "raid/1" to "log/1" has for 42s`} {
		var status client.ClusterStatus
		for i, b := range []*service.Backlog{nil, {Messages: 7, OldestMs: oldest, From: "raid/1", To: "log/1"}, {Messages: 5, OldestMs: 20}} {
			var n client.NodeStatus
			n.Name, n.Kind, n.Standing, n.Status = fmt.Sprint(i), member.Regional, member.Active, &service.Status{Ready: true, Waiting: b}
			status.Nodes = append(status.Nodes, n)
		}
		var said []string
		for _, p := range Diagnose(status, nil).Problems {
			said = append(said, p.What)
		}
		if got := strings.Join(said, "; "); got != want {
			t.Errorf("after %d ms: %q", oldest, got)
		}
	}
}
