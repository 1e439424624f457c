package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Three of five voters hold a write, and no other node has heard from them since. Two are put back, and the third stays down.
func TestTwoFoldersThatGoBackLoseNothing(t *testing.T) {
	c := up(t)
	const group = "kv/twice"
	c.MustCall("e1", group, "add", addOne)
	voters := c.Inspect("e1", group).Replicas
	if len(voters) != 5 {
		t.Fatalf("the group is on %v", voters)
	}
	holders, restored, copies := voters[:3], voters[1:3], t.TempDir()
	c.Fault("partition", strings.Join(holders, ","))
	c.Fault("pause", restored...)
	for _, name := range restored {
		if err := os.CopyFS(filepath.Join(copies, name), os.DirFS(c.Node(name).DataDir)); err != nil {
			t.Fatal(err)
		}
	}
	c.Fault("resume", restored...)
	wantJSON(t, c.MustCall(holders[0], group, "add", addOne), `{"count":2}`)

	c.Fault("kill", holders...)
	c.Fault("wipe", restored...)
	for _, name := range restored {
		if err := os.Rename(filepath.Join(copies, name), c.Node(name).DataDir); err != nil {
			t.Fatal(err)
		}
	}
	c.Fault("heal")
	c.Fault("start", restored...)
	wantUnavailable(t, c.Call(voters[3], group, "count", countIt, within(5000)...))
	c.Fault("start", holders[0])
	wantJSON(t, c.MustCall(voters[3], group, "count", countIt), `{"count":2}`)
}
