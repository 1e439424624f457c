package replay

import (
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/report"
)

func TestACallsPhasesAddUpToItsLatency(t *testing.T) {
	c, err := city.Load("far-demo")
	if err != nil {
		t.Fatal(err)
	}
	const ms = time.Millisecond
	net := newNetwork(c)
	b, cell := newBlame(&run{net: net}, nil), net.edges[0]
	owner := net.neighbour[cell]
	hop, quorum := net.roundTrips[cell][owner], net.nearQuorum[owner]
	res := &result{step: &step{method: "grant", level: call.Strict}, cell: cell, radio: 12 * ms, lag: ms, held: 20 * ms, latency: 54*ms + hop + quorum}
	res.reply = client.Reply{Entry: net.nodes[cell].Name, Reply: call.Reply{Node: net.nodes[owner].Name, Timing: call.Timing{Queue: 3 * ms, Function: ms, Commit: quorum + 6*ms, Forwarding: hop + 5*ms}}}
	want := report.Passage{Floor: 14*ms + net.nearQuorum[cell]}
	for phase, took := range map[report.Phase]time.Duration{
		report.OnRadio: 12 * ms, report.InLag: ms, report.AtClient: 20 * ms, report.InSockets: 6 * ms, report.InQueue: 3 * ms, report.OnHops: hop,
		report.Forwarding: 5 * ms, report.InFunction: ms, report.CommitWire: quorum, report.CommitSync: 2 * ms, report.CommitRest: 4 * ms,
	} {
		want.Phases[phase] = took
	}
	if got := b.passage(res, 2*ms); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	res.reply.Path = call.Failover
	want.Phases[report.Seeking], want.Phases[report.InQueue], want.Phases[report.Forwarding] = 8*ms, 0, 0
	if got := b.passage(res, 2*ms); got != want {
		t.Errorf("after a takeover: got %v, want %v", got, want)
	}
}
