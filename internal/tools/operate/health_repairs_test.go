package operate

import (
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestAdviceOnRepairsNamesTheNodesThatTheyMayWaitFor(t *testing.T) {
	node := func(name string, standing member.Standing, status *service.Status) (n client.NodeStatus) {
		n.Name, n.Standing, n.Status = name, standing, status
		return n
	}
	for name, test := range map[string]struct {
		other *service.Status
		isOut bool
	}{
		"sound":     {&service.Status{Ready: true}, false},
		"silent":    {nil, true},
		"cut off":   {&service.Status{Isolated: true}, true},
		"hung disk": {&service.Status{DiskHung: true}, true},
		"held":      {&service.Status{Held: "its groups would be lost"}, true},
	} {
		h := Diagnose(client.ClusterStatus{Nodes: []client.NodeStatus{
			node("e1", member.Draining, &service.Status{Ready: true, Voters: 1, UnderStrength: 1}),
			node("e2", member.Active, test.other),
			node("e3", member.Removed, nil),
		}}, nil)
		remedies := map[string]string{}
		for _, p := range h.Problems {
			remedies[p.What] = p.Remedy
		}
		for what, usual := range map[string]string{"1 groups are under strength": "they are being repaired", "draining, and still holding replicas": "add a node"} {
			remedy := remedies[what]
			if strings.Contains(remedy, "e2") != test.isOut || strings.Contains(remedy, usual) == test.isOut || strings.Contains(remedy, "e3") {
				t.Errorf("beside a node that is %s, the advice for %q is %q", name, what, remedy)
			}
			if strings.Contains(remedy, "stopped") {
				t.Errorf("no group is known to be stopped beside a node that is %s, but the advice is %q", name, remedy)
			}
		}
	}
}
