package operate

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

func TestAnUpgradeIsFinishedOnlyByWhatTheNodesSay(t *testing.T) {
	old, next := version.Range{Oldest: 5, Latest: 7}, version.Range{Oldest: 7, Latest: 8}
	running := func(says version.Range) *service.Status {
		return &service.Status{Ready: true, Version: 7, Release: says}
	}
	for name, test := range map[string]struct {
		edgeEntry      version.Range
		edge, regional *service.Status
		refusal        string
	}{
		"all are upgraded":                           {next, running(next), running(next), ""},
		"an edge has gone back, unknown to the root": {next, running(old), running(next), "upgrade them first: e1"},
		"the entry is old, and cut off":              {old, running(old), nil, "only 0 of 3 regionals"},
	} {
		var status client.ClusterStatus
		for _, name := range []string{"e1", "r1", "r2", "r3"} {
			var n client.NodeStatus
			if n.Name, n.Standing, n.Kind, n.Versions, n.Status = name, member.Active, member.Regional, next, test.regional; name == "e1" {
				n.Kind, n.Versions, n.Status = member.Edge, test.edgeEntry, test.edge
			}
			status.Nodes = append(status.Nodes, n)
		}
		entry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
		_, err := Connect([]string{entry.URL}, "token").FinishUpgrade(t.Context(), false)
		if entry.Close(); (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
