package conformance

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"tagalong/client"
)

// BenchmarkPausedEdge pauses the edge that is a client's entry and owns its group, and times a write that starts at that moment.
// The clients take turns on one cluster.
func BenchmarkPausedEdge(b *testing.B) {
	all := adapters(b)
	c := newCity(b, all[0])
	phones, groups, times := make([]*phone, len(all)), make([]group, len(all)), make([][]float64, len(all))
	for i := range all {
		c.adapter = all[i]
		phones[i], groups[i] = c.attach(nil, "e1", "e2", "e3"), c.kv(client.Strict)
	}
	edge := c.Node("e1").PID
	for b.Loop() {
		for i, p := range phones {
			c.Must("status", "--wait", patience.String())
			await(b, "e1 serves the group", func() bool {
				return c.admin.Move(b.Context(), groups[i][0], groups[i][1], "e1") == nil && p.call(groups[i], "add", one).entry == "e1"
			})
			for range 30 { // which refills its budget of hedges, and teaches it the round trip
				p.call(groups[i], "add", one)
			}
			_ = syscall.Kill(edge, syscall.SIGSTOP)
			write := p.start(groups[i], "add", one)
			write.wait()
			_ = syscall.Kill(edge, syscall.SIGCONT)
			equal(b, "the paused edge has answered", write.reply().entry == "e1", false)
			times[i] = append(times[i], float64(write.outcome.at.Sub(write.began))/float64(time.Millisecond))
		}
	}
	for i, a := range all {
		b.Logf("%s: %.0f ms", a.name, times[i])
		slices.Sort(times[i])
		b.ReportMetric(times[i][len(times[i])/2], a.name+"-median-ms")
	}
	b.ReportMetric(0, "ns/op")
}
