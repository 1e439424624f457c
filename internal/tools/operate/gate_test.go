package operate

import (
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestTheGateBearsOnlyWithAFewEdgesOfOtherDomains(t *testing.T) {
	cluster := func(awaited string, silent ...string) (status client.ClusterStatus) {
		for _, name := range []string{"r1", "r2", "r3", "e1", "e2", "e3"} {
			var n client.NodeStatus
			n.Name, n.Domain, n.Standing, n.Kind = name, "d-"+name, member.Active, member.Edge
			if name[0] == 'r' {
				n.Kind = member.Regional
			}
			if !slices.Contains(silent, name) {
				n.Status = &service.Status{Ready: true, Down: silent, Awaiting: []string{awaited}}
			}
			status.Nodes = append(status.Nodes, n)
		}
		return status
	}
	for _, c := range []struct {
		name   string
		status client.ClusterStatus
		passes bool
	}{
		{"one edge is out, and awaited", cluster("e2", "e2"), true},
		{"an edge that is up is awaited", cluster("e3", "e2"), false},
		{"the restarted edge isn't back", cluster("e1", "e1"), false},
		{"two edges of three are out", cluster("e2", "e2", "e3"), false},
		{"a regional is out", cluster("r1", "r1"), false},
	} {
		if h, err := DiagnoseRestart(c.status, nil, "d-e1"); err != nil || h.Healthy != c.passes || len(h.Nodes) != 6 {
			t.Errorf("%s: %v, %+v", c.name, err, h)
		}
	}
	for passes, silent := range map[bool][]string{true: {"e1", "e2"}, false: {"e1", "e2", "e3"}} {
		if h, err := DiagnoseRestart(cluster("e1", silent...), nil, "d-e1", "e1"); err != nil || h.Healthy != passes {
			t.Errorf("e1 was out before, and %v are now: %v, %+v", silent, err, h)
		}
	}
	booted := cluster("e2", "e2")
	e1 := booted.Nodes[3].Status
	for _, e1.StoppedBy = range [][]string{nil, {"e2"}} {
		e1.Unexcused = []string{"e2"}
		for _, wereOut := range [][]string{nil, {"e2"}} {
			if h, err := DiagnoseRestart(booted, nil, "d-e1", wereOut...); err != nil || h.Healthy != (e1.StoppedBy == nil) {
				t.Errorf("e1 has booted, and is stopped by %v: %v, %+v", e1.StoppedBy, err, h.Problems)
			}
		}
	}
	if _, err := DiagnoseRestart(cluster("r1", "r1"), nil, "d-e1", "r1"); err == nil {
		t.Error("a regional may be left out")
	}
	if _, err := DiagnoseRestart(cluster(""), nil, "e1"); err == nil {
		t.Error("a domain that doesn't exist passes")
	}
}

func TestUncheckedReplicasHoldUpAChangeOfDisksButNoRestart(t *testing.T) {
	var status client.ClusterStatus
	for _, name := range []string{"r1", "r2", "r3"} {
		var n client.NodeStatus
		n.Name, n.Domain, n.Standing, n.Kind = name, name, member.Active, member.Regional
		n.Status = &service.Status{Ready: true, Unchecked: name == "r2"}
		status.Nodes = append(status.Nodes, n)
	}
	if h := Diagnose(status, nil); h.Healthy {
		t.Errorf("a disk may be replaced: %+v", h)
	}
	if h, err := DiagnoseRestart(status, nil, "r2"); err != nil || !h.Healthy {
		t.Errorf("the next restart waits: %v, %+v", err, h)
	}
}

func TestRegionalsThatCannotCountLeaveARuleOfThumbWhichSaysSo(t *testing.T) {
	status := soundCluster("e1", "e2", "e3", "r1", "r2", "r3")
	status.Nodes[0].Status, status.Nodes[1].Status = nil, nil
	for _, c := range []struct {
		lost, wereOut []string
		can           bool
	}{{[]string{"r1"}, nil, false}, {[]string{"r1"}, []string{"e1"}, true}, {[]string{"r1", "e3"}, []string{"e1"}, false}} {
		if spare, err := JudgeSpare(status, c.lost, nil, c.wereOut...); err != nil || spare.Counted || spare.CanLose != c.can {
			t.Errorf("%+v: %+v, %v", c, spare, err)
		}
	}
}
