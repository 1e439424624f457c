package operate

import (
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestDiagnoseNamesWhatNoRepairCanMend(t *testing.T) {
	var status client.ClusterStatus
	for name, domain := range map[string]string{"r1": "a", "r2": "a", "r3": "b"} {
		var n client.NodeStatus
		n.Name, n.Domain, n.Kind, n.Standing = name, domain, member.Regional, member.Active
		n.Status = &service.Status{Ready: true, Stranded: 1, SomeStranded: []string{"kv/lost"}}
		status.Nodes = append(status.Nodes, n)
	}
	h := Diagnose(status, nil)
	if !h.Healthy || len(h.Problems) != 2 || !strings.HasSuffix(h.Problems[0].What, "answer: kv/lost") || !strings.Contains(h.Problems[1].What, "only 2 domains") {
		t.Errorf("healthy: %v, with %+v", h.Healthy, h.Problems)
	}
}
