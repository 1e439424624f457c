package api_test

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestAWatchGetsDeltasIfItAsksAndThereIsRoom(t *testing.T) {
	n, list := apitest.Start(t, "a").Nodes[0], strings.Repeat("walker,", 50)
	results := []string{list, list + "ann", "bob" + list, "few", list, strings.Repeat(list, 200), list, list + "cy", strings.Repeat("x", 300), strings.Repeat("x", 301)}
	n.Script(func(req call.Request, done func(call.Reply)) {
		version := min(req.After+1, uint64(len(results)))
		done(call.Reply{Result: []byte(results[version-1]), Version: version, Session: fmt.Sprint("the session of ", version)})
	})
	kinds := func(takesDeltas bool) (kinds string) {
		k := dial(t, n, record.Record{Type: record.Auth, Token: apitest.AdminToken, TakesDeltas: takesDeltas})
		k.next(record.Welcome)
		k.send(onGroup(record.Watch, 1, "g", "get"))
		var result, session []byte
		for i, want := range results {
			if r := k.any(); r.Type == record.Delta {
				result, _ = record.Patch(result, r.Reply.Result)
				session, _ = record.Patch(session, []byte(r.Reply.Session))
				kinds += "d"
			} else {
				result, session, kinds = r.Reply.Result, []byte(r.Reply.Session), kinds+"R"
			}
			if string(result) != want || string(session) != fmt.Sprint("the session of ", i+1) {
				t.Errorf("result %d is %.50q, with %q", i, result, session)
			}
		}
		k.send(record.Record{Type: record.Cancel, Tag: 1})
		apitest.Await(t, "the watch has ended", func() bool { requests, _ := n.API.BytesHeld(); return requests == 0 })
		return kinds
	}
	asked, unasked := kinds(true), kinds(false)
	left := n.API.Bases().Swap(1 << 60)
	if full := kinds(true); asked != "RddRRRRdRd" || strings.Contains(unasked+full, "d") || left != 0 {
		t.Errorf("got %s, unasked %s, and with no room %s; %d bytes were left", asked, unasked, full, left)
	}
}
