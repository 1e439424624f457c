package operate

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestADrainEndsWhenOnlyRemnantsOfLostGroupsAreLeft(t *testing.T) {
	var n client.NodeStatus
	n.Name, n.Kind, n.Standing = "e1", member.Edge, member.Draining
	n.Status = &service.Status{Draining: true, Voters: 5, Streams: 1, Remnants: 2}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			n.Status.Voters = max(n.Status.Voters-1, 1)
			_ = json.NewEncoder(w).Encode(client.ClusterStatus{Nodes: []client.NodeStatus{n}})
		}
	}))
	defer node.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := Connect([]string{node.URL}, "token").Remove(ctx, "e1", func(int64) {})
	if err == nil || !strings.Contains(err.Error(), "remove --dead --lose-groups e1") || n.Status.Voters != 1 {
		t.Errorf("with %d voters left: %v", n.Status.Voters, err)
	}
}
