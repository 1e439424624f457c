package operate

import (
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestANodesOwnTroubleIsBlamedOnIt(t *testing.T) {
	for what, test := range map[string]struct {
		status service.Status
		down   []string
	}{
		"hung disk":     {service.Status{Ready: true, DiskHung: true, SyncMicros: 20e6}, []string{"b"}},
		"no space left": {service.Status{Ready: true, Unloadable: []service.LoadFailure{{Function: "kv", Cause: "no space left"}}}, nil},
	} {
		var status client.ClusterStatus
		for _, name := range []string{"a", "b", "c"} {
			var n client.NodeStatus
			n.Name, n.Kind, n.Standing, n.Status = name, member.Regional, member.Active, &service.Status{Ready: true, Down: test.down}
			if name == "b" {
				n.Status = &test.status
			}
			status.Nodes = append(status.Nodes, n)
		}
		h := Diagnose(status, nil)
		if h.Healthy || len(h.Problems) != 1 || !slices.Equal(h.Problems[0].Nodes, []string{"b"}) || !strings.Contains(h.Problems[0].What, what) {
			t.Errorf("%s: healthy: %v, with %+v", what, h.Healthy, h.Problems)
		}
	}
}
