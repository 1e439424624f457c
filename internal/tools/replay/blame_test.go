package replay

import (
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/replay/report"
)

func TestEachMissGetsItsCause(t *testing.T) {
	c, err := city.Load("far-demo")
	if err != nil {
		t.Fatal(err)
	}
	net := newNetwork(c)
	cell := net.edges[0]
	here, neighbour, regional := net.nodes[cell].Name, net.nodes[net.neighbour[cell]].Name, c.Nodes[0].Name
	net.entries[cell] = []client.Entry{{Name: here}, {Name: neighbour}}
	r := &run{net: net, plan: outage.Plan{
		{Kind: outage.Pause, Nodes: []string{here}, From: 10 * time.Second, Until: 11 * time.Second},
		{Kind: outage.Pause, Nodes: []string{net.nodes[net.partners[cell][1]].Name}, From: 30 * time.Second, Until: 31 * time.Second},
		{Kind: outage.Pause, Nodes: []string{neighbour}, From: 20 * time.Second, Until: 21 * time.Second},
	}}
	l := &ledger{run: r, tally: report.NewTally(report.Run{}), blame: newBlame(r, nil)}
	const ms = time.Millisecond
	causes := map[report.Cause]func(*result){
		"":                  func(res *result) { res.latency = report.Deadline },
		report.OutOfReach:   func(res *result) { res.radio = 29 * ms },
		report.GeneratorLag: func(res *result) { res.lag = 80 * ms },
		report.OwnCellOut:   func(res *result) { res.at, res.reply.Entry, res.reply.Attempts = 10*time.Second, neighbour, 2 },
		report.OwnerOut:     func(res *result) { res.at = 20 * time.Second },
		report.ColdRoute:    func(res *result) { res.reply.Path = call.ColdRoute },
		report.WrongPlace:   func(res *result) { res.reply.Node = regional },
		report.FarQuorum:    func(res *result) { res.at, res.latency = 30*time.Second, 33*ms },
		report.Queueing:     func(res *result) { res.err, res.reply.Node = call.Errorf(call.Overloaded, "busy"), "" },
	}
	check := func(want report.Cause, change func(*result)) {
		res := &result{step: bump(nil, call.Group{Function: "kv"}), cell: cell, radio: 12 * ms, latency: 100 * ms}
		res.reply.Entry, res.reply.Node = here, here
		change(res)
		if o := l.outcome(res, &account{level: call.Strict, owner: net.neighbour[cell]}); o.Cause != want {
			t.Errorf("got %q, want %q", o.Cause, want)
		}
	}
	for want, change := range causes {
		check(want, change)
	}
	check(report.Queueing, func(res *result) { res.latency = 33 * ms }) // as slow as a far quorum, but with every near voter up
	// The standby answered at the first attempt, and the way there doesn't explain so long a wait.
	check(report.Queueing, func(res *result) {
		res.at, res.reply.Entry, res.reply.Node = 10500*ms, neighbour, neighbour
	})
	check(report.Queueing, func(res *result) { res.at = 11100 * ms })   // its cell was back
	check(report.OwnCellOut, func(res *result) { res.at = 10950 * ms }) // it waited for its cell
}
