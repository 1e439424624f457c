package operate

import (
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func soundCluster(names ...string) (status client.ClusterStatus) {
	for _, name := range names {
		var n client.NodeStatus
		n.Name, n.ID, n.Metro, n.Domain, n.Standing, n.Kind = name, member.IDOf(name), "north", name, member.Active, member.Edge
		if n.URL = "https://" + name + ".example"; name[0] == 'r' {
			n.Kind = member.Regional
		}
		n.Status = &service.Status{Ready: true, Nearest: service.Distance{Km: 2, RoundTripMs: 3}}
		n.Process.DiskBytes, n.Process.DiskFreeBytes, n.Process.FileLimit, n.Process.ClientFiles = 100<<30, 6<<30, 8192, 4000
		status.Nodes = append(status.Nodes, n)
	}
	return status
}

func TestAHalfBrokenSiteIsNamedAndHoldsNothingUp(t *testing.T) {
	type node = *client.NodeStatus
	for says, harm := range map[string]func(e1, e2 node){
		"":                     func(_, _ node) {},
		"has no regional":      func(e1, _ node) { e1.Metro = "North" },
		"share the URL":        func(e1, e2 node) { e1.URL = strings.ToUpper(e2.URL) + "/" },
		"client's own machine": func(e1, _ node) { e1.URL = "http://127.0.0.1:7480" },
		"can't be dialled":     func(_, e2 node) { e2.Status.Undialable = []string{"e1"} },
		"faster than light":    func(e1, _ node) { e1.Status.Nearest.Km = 5000 },
		"where 3 is usual":     func(e1, _ node) { e1.Status.Nearest.RoundTripMs = 36 },
		"so slow":              func(e1, _ node) { e1.Status.Diverted = 100 },
		"loses packets":        func(e1, _ node) { e1.Status.LosesPackets = true },
		"disk is nearly full":  func(e1, _ node) { e1.Process.DiskFreeBytes = 0 },
		"nearly out of files":  func(e1, _ node) { e1.Process.Sockets = 3900 },
		"login keys":           func(e1, _ node) { e1.Process.LoginKeys.Cause = "timeout" },
		"has a fault":          func(e1, _ node) { e1.Process.CertificateFault = "it is not yet valid" },
		"size limit: kv/big":   func(e1, _ node) { e1.Status.NearlyFull = []string{"kv/big"} },
	} {
		status := soundCluster("e1", "e2", "e3", "r1", "r2", "r3")
		harm(&status.Nodes[0], &status.Nodes[1])
		h := Diagnose(status, nil)
		if !h.Healthy || len(h.Problems) != min(len(says), 1) {
			t.Fatalf("%q: healthy is %v, with %+v", says, h.Healthy, h.Problems)
		}
		for _, p := range h.Problems {
			if !strings.Contains(p.What, says) || len(p.Nodes) > 0 && !slices.Contains(p.Nodes, "e1") {
				t.Errorf("%q: got %+v", says, p)
			}
		}
	}
}
