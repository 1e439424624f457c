package moves

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// loadCell bears so many groups of the game's size at a cell, in bulk.
func loadCell(t *stage.Town, cell *sim.Machine, groups int) {
	value := sim.Encode(sim.Argument{Key: "notes", Value: new(strings.Repeat("v", 1700))})
	for range groups {
		t.Born++
		t.Send(cell, call.Request{Group: stage.Named("kv", strconv.Itoa(t.Born)), Method: "put", Argument: value, Bulk: true}, func(reply call.Reply) {
			if reply.Err != nil {
				t.Failf("a birth at %s fails: %v", cell.Name, reply.Err)
			}
		})
		t.Pass(ms / 2)
	}
}

// BenchmarkRepair wipes the edge or the regional that has most voters, among three cells of 10,000 groups.
func BenchmarkRepair(b *testing.B) {
	for _, kind := range []member.Kind{member.Edge, member.Regional} {
		b.Run(string(kind), func(b *testing.B) {
			t := stage.NewTown(12, 1)
			failure := t.Try(func() {
				t.Open()
				for _, cell := range t.Machines[len(t.Machines)-3:] {
					loadCell(t, cell, 10_000)
				}
				t.Pass(5 * time.Second)
				for _, m := range t.Machines {
					m.Cpu = &sim.Cpu{Slowness: 3}
				}
				ofKind := slices.DeleteFunc(slices.Clone(t.Machines), func(m *sim.Machine) bool { return m.Kind != kind })
				lost := slices.MaxFunc(ofKind, func(a, b *sim.Machine) int { return int(stage.Status(a).Voters - stage.Status(b).Voters) })
				voters := float64(stage.Status(lost).Voters)
				lost.ReplaceDisk(sim.NewDisk())
				lost.Start()
				t.Pass(200 * ms)
				began, before, kinds := t.Now, stage.WorkDone(t.World), stage.MessagesByKind(t.World)
				for t.Pass(time.Second); t.Weakness() != ""; t.Pass(500 * ms) {
				}
				b.ReportMetric((t.Now - began).Seconds(), "s")
				t.Pass(10 * time.Second)
				done := stage.WorkDone(t.World).Minus(before)
				b.ReportMetric(voters, "voters")
				b.ReportMetric(float64(done.Messages)/voters, "messages/voter")
				b.ReportMetric(float64(done.Frames)/voters, "frames/voter")
				b.ReportMetric(float64(done.Syncs)/voters, "syncs/voter")
				for kind, n := range stage.MessagesByKind(t.World) {
					if each := float64(n-kinds[kind]) / voters; each > 0.5 {
						b.ReportMetric(each, kind+"/voter")
					}
				}
			})
			if failure != "" {
				b.Fatal(failure)
			}
		})
	}
}
