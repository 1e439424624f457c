package replay

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/report"
)

// Each of the groups that were last called at a is held there until all those of b have been read. One of b's fails at first.
func TestAStalledEntryHoldsUpOnlyItsOwnFinalReads(t *testing.T) {
	const each = 2 * windowPerCell
	nodes := apitest.Start(t, "a", "b").Nodes
	c := &city.City{Nodes: []member.Profile{{Name: "a", Kind: member.Edge}, {Name: "b", Kind: member.Edge}}}
	r := &run{ctx: t.Context(), net: newNetwork(c), start: time.Now(), recorder: &recorder{}, auditors: client.NewPool(client.Config{Token: apitest.AdminToken})}
	defer r.auditors.Close()
	r.Progress, r.Part.Of, r.ledger = func(string) {}, 2, &ledger{tally: report.NewTally(report.Run{}), accounts: map[call.Group]*account{}}
	var groups []call.Group
	for entry, node := range nodes {
		r.net.entries[entry] = []client.Entry{{Name: node.Name, URL: node.URL}}
		for i := range each {
			groups = append(groups, call.Group{Function: "score", Name: fmt.Sprint(node.Name, i)})
			r.ledger.accounts[groups[len(groups)-1]] = &account{level: call.Bounded, entries: []int{entry}}
		}
	}
	total := call.Reply{Result: []byte(`{"total":1}`)}
	var held []func(call.Reply)
	var atB atomic.Int32
	nodes[0].Script(func(_ call.Request, done func(call.Reply)) {
		if atB.Load() > each {
			done(total)
		} else {
			held = append(held, done)
		}
	})
	nodes[1].Script(func(_ call.Request, done func(call.Reply)) {
		switch atB.Add(1) {
		case 1:
			done(call.Reply{Err: call.Errorf(call.FunctionError, "scripted")})
		case each + 1:
			for _, done := range append(held, done) {
				done(total)
			}
		default:
			done(total)
		}
	})
	reads := r.newFinalReads(0)
	reads.begin(groups)
	reads.end()
	if got := r.ledger.tally; len(got.Totals) != 2*each || len(got.Problems) > 0 || got.Events[finalReadsFailed+string(call.FunctionError)] != 1 || got.Events[finalReadsFailed+string(call.Timeout)] > windowPerCell {
		t.Errorf("%d groups were read, after %v: %v", len(got.Totals), got.Events, got.Problems)
	}
}
