package operate

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestStatusTellsAJumpOfMostClocksFromAWrongOne(t *testing.T) {
	const hour, silent = 3_600_000, 1
	for _, test := range []struct {
		regionals     []int64
		command, lone string
	}{
		{[]int64{0, 0, 0}, "", ""},
		{[]int64{5000, 5000, -5000}, "", ""},
		{[]int64{0, hour, 0}, "", "r1"},
		{[]int64{hour, hour + 300, 0}, "tagalong time accept", ""},
		{[]int64{-hour, silent, -hour}, "tagalong time accept --back", ""},
		{[]int64{hour, hour, -hour}, "tagalong time accept", "r2"},
		{[]int64{hour, silent, silent}, "", "r0"},
		{[]int64{hour, 2 * hour, 0}, "", "r0 r1"},
		{[]int64{-hour, -hour, 0, 0}, "", "r0 r1"},
	} {
		var h Health
		for i, ahead := range test.regionals {
			var n client.NodeStatus
			if n.Name, n.Kind = fmt.Sprint("r", i), member.Regional; ahead != silent {
				n.Status = &service.Status{ClockAheadMs: ahead}
			}
			h.Nodes = append(h.Nodes, n)
		}
		h.noteClocks()
		var command, lone string
		for _, p := range h.Problems {
			if _, after, jumped := strings.Cut(p.Remedy, "if they are right: "); jumped {
				command = after
			} else {
				lone = strings.Join(p.Nodes, " ")
			}
		}
		if command != test.command || lone != test.lone {
			t.Errorf("clocks that are %v ms ahead give %+v", test.regionals, h.Problems)
		}
	}
}

func TestDrainedRegionalsThatAreOffHaveNoClocksToMiss(t *testing.T) {
	for answering, agreed := range []bool{false, false, true, true} {
		var status client.ClusterStatus
		for i := range 6 {
			var n client.NodeStatus
			if n.Kind, n.Standing = member.Regional, member.Draining; i < answering {
				n.Standing, n.Status = member.Active, new(service.Status)
			}
			status.Nodes = append(status.Nodes, n)
		}
		if got := clocksOf(status).AheadMs != nil; got != agreed {
			t.Errorf("%d regionals are most: %v", answering, got)
		}
	}
}
