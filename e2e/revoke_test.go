package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// The last edge stays a member, since the group would lose its majority.
func TestARevokedEdgeThatStaysAMemberIsNotScraped(t *testing.T) {
	c := up(t)
	c.Must("credentials", "add", "server_shop")
	c.MustCall("e1", "inventory/ann", "grant", `{"item":"gem","n":1}`)
	var stolen []string
	localtest.Eventually(t, func() error {
		var info struct{ Replicas []string }
		_ = json.Unmarshal([]byte(c.Must("inspect", "inventory/ann", "--json")), &info)
		if stolen = info.Replicas[:len(info.Replicas)/2+1]; slices.ContainsFunc(stolen, func(node string) bool { return !slices.Contains(edges, node) }) {
			return fmt.Errorf("the group is on %v", info.Replicas)
		}
		return nil
	})
	last := stolen[len(stolen)-1]
	c.Fault("kill", stolen...)
	for _, edge := range stolen {
		if r := c.Run("revoke", edge); !strings.Contains(r.Stdout, "rotate server_shop") {
			t.Errorf("revoking %s names no token: %v", edge, r)
		}
	}
	localtest.Eventually(t, func() error {
		if targets := c.Do("r1", "GET", "/v1/targets", "").Body; strings.Contains(targets, `"`+last+`"`) || !strings.Contains(targets, `"r1"`) {
			return fmt.Errorf("the targets are %s", targets)
		}
		return nil
	})
	if status := c.Run("status").Stdout; !strings.Contains(status, last+": revoked") {
		t.Errorf("status says:\n%s", status)
	}
}
