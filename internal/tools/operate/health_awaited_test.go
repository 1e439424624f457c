package operate

import (
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestStatusNamesTheNodesThatStoppedGroupsWaitFor(t *testing.T) {
	var status client.ClusterStatus
	add := func(name string, kind member.Kind, s *service.Status) {
		var n client.NodeStatus
		n.Name, n.Kind, n.Domain, n.Standing, n.Status = name, kind, name, member.Active, s
		status.Nodes = append(status.Nodes, n)
	}
	// No call has come lately, so r1 awaits nobody. It is about to hear from r2.
	add("r1", member.Regional, &service.Status{Ready: true, Unexcused: []string{"dead", "r2", "r4"}})
	add("r2", member.Regional, &service.Status{Ready: true, Unexcused: []string{"dead"}, Awaiting: []string{"dead", "excused"}})
	add("r4", member.Regional, nil)
	add("dead", member.Edge, nil)
	add("excused", member.Edge, nil)
	var got []string
	for _, p := range Diagnose(status, nil).Problems {
		if strings.Contains(p.What, "restart") {
			got = append(got, strings.Join(p.Nodes, ",")+": "+p.What+": "+p.Remedy)
		}
	}
	want := [][]string{
		{"r2: awaiting excused"},
		{"dead: groups may be stopped", "2 of the nodes", "tagalong remove --dead dead"},
		{"r4: groups may be stopped", "1 of the nodes", "tagalong remove --dead r4", "empty folder"},
	}
	if !slices.EqualFunc(got, want, func(line string, parts []string) bool {
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) })
	}) {
		t.Errorf("got\n%s\nwant %q", strings.Join(got, "\n"), want)
	}
}
