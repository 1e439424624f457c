package conformance

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"tagalong/client"
)

// BenchmarkPausedEdge pauses the edge that is each client's entry and owns its group, and times a write that starts at that moment.
// Each pause has a new cluster, because nodes learn to wait for a peer that pauses often.
func BenchmarkPausedEdge(b *testing.B) {
	all := adapters(b)
	times := make([][]float64, len(all))
	for b.Loop() {
		for i, write := range writeAtPausedEdge(newCity(b, adapter{}), all) {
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

func writeAtPausedEdge(c *city, all []adapter) (writes []*command) {
	defer c.Stop(syscall.SIGTERM)
	groups := map[*phone]group{}
	var phones []*phone
	for _, c.adapter = range all {
		p := c.attach(nil, "e1", "e2", "e3")
		defer p.signal(syscall.SIGKILL)
		phones, groups[p] = append(phones, p), c.kv(client.Strict)
	}
	time.Sleep(10 * time.Second) // for the nodes to forget the delays of their start
	for p, g := range groups {
		await(c, "e1 serves the group", func() bool {
			return c.admin.Move(c.Context(), g[0], g[1], "e1") == nil && p.call(g, "add", one).entry == "e1"
		})
		for range 30 { // which refills its budget of hedges, and teaches it the round trip
			p.call(g, "add", one)
		}
	}
	edge := c.Node("e1").PID
	_ = syscall.Kill(edge, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(edge, syscall.SIGCONT) }()
	for _, p := range phones {
		writes = append(writes, p.start(groups[p], "add", one))
	}
	for _, write := range writes {
		equal(c, "the paused edge has answered", write.reply().entry == "e1", false)
	}
	return writes
}
