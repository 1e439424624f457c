package feed

import (
	"strconv"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func TestLargeChangesOfManyShardsComeInSeveralPages(t *testing.T) {
	group, shards := state.NewDraft(state.Header{}, noKeys{}), map[state.Group]*testShard{}
	group.Apply([]function.Effect{{Op: function.Put, Key: "k", Value: make([]byte, 1_200_000)}}, 1)
	values, _ := state.FeedValues(group, "", copyBytes)
	for n := range service.FeedShards {
		shards[Shard("f", n)] = newShard(Kept, noon)
		shards[Shard("f", n)].run(appendMethod, wire.Encode(&item{strconv.Itoa(n), append(wire.Encode(&head{Version: 1}), values...)}))
	}
	send := Send(func(c *route.Call, _ route.Options, done func(*route.Answer)) {
		done(&route.Answer{Result: shards[c.Group].run(c.Method, c.Argument)})
	})
	seen := map[string]bool{}
	for page := (service.ChangePage{More: true}); page.More; {
		send.Read("f", service.FeedQuery{Cursor: page.Cursor}, func(decode func() service.ChangePage, _ *call.Error) { page = decode() })
		if len(page.Changes) != 2 || page.Gap {
			t.Fatalf("a page has %d changes, and gap %v", len(page.Changes), page.Gap)
		}
		for _, c := range page.Changes {
			seen[c.Group] = true
		}
	}
	if len(seen) != service.FeedShards {
		t.Errorf("the pages have %v", seen)
	}
}
