package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// loadCell bears so many groups of the game's size at a cell, in bulk.
func (t *town) loadCell(cell *machine, groups int) {
	value := encode(argument{Key: "notes", Value: new(strings.Repeat("v", 1700))})
	for range groups {
		t.born++
		t.send(cell, call.Request{Group: named("kv", strconv.Itoa(t.born)), Method: "put", Argument: value, Bulk: true}, func(reply call.Reply) {
			if reply.Err != nil {
				t.failf("a birth at %s fails: %v", cell.Name, reply.Err)
			}
		})
		t.pass(ms / 2)
	}
}

func (w *world) messagesByKind() map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range w.machines {
		for kind, n := range m.status().Messages {
			sum[kind] += n
		}
	}
	return sum
}

// BenchmarkRepair wipes the edge or the regional that has most voters, among three cells of 10,000 groups.
func BenchmarkRepair(b *testing.B) {
	for _, kind := range []member.Kind{member.Edge, member.Regional} {
		b.Run(string(kind), func(b *testing.B) {
			t := newTown(12, 1)
			failure := t.try(func() {
				t.open()
				for _, cell := range t.machines[len(t.machines)-3:] {
					t.loadCell(cell, 10_000)
				}
				t.pass(5 * time.Second)
				for _, m := range t.machines {
					m.cpu = &cpu{slowness: 3}
				}
				ofKind := slices.DeleteFunc(slices.Clone(t.machines), func(m *machine) bool { return m.Kind != kind })
				lost := slices.MaxFunc(ofKind, func(a, b *machine) int { return int(a.status().Voters - b.status().Voters) })
				voters := float64(lost.status().Voters)
				lost.replaceDisk(newDisk())
				lost.start()
				t.pass(200 * ms)
				began, before, kinds := t.now, t.workDone(), t.messagesByKind()
				for t.pass(time.Second); t.weakness() != ""; t.pass(500 * ms) {
				}
				b.ReportMetric((t.now - began).Seconds(), "s")
				t.pass(10 * time.Second)
				done := t.workDone().minus(before)
				b.ReportMetric(voters, "voters")
				b.ReportMetric(float64(done.messages)/voters, "messages/voter")
				b.ReportMetric(float64(done.frames)/voters, "frames/voter")
				b.ReportMetric(float64(done.syncs)/voters, "syncs/voter")
				for kind, n := range t.messagesByKind() {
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
