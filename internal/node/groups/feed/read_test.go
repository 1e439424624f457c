package feed

import (
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

type testFeed map[state.Group]*testShard

func newTestFeed() testFeed {
	f := testFeed{}
	for n := range service.FeedShards {
		f[Shard("f", n)] = newShard(usual, noon)
	}
	return f
}

func (f testFeed) add(shard int, group string, bytes int) {
	d := state.NewDraft(state.Header{}, noKeys{})
	d.Apply([]function.Effect{{Op: function.Put, Key: "k", Value: make([]byte, bytes)}}, 1)
	values, _ := state.FeedValues(d, "", copyBytes)
	f[Shard("f", shard)].run(appendMethod, wire.Encode(&item{group, append(wire.Encode(&head{Version: 1}), values...)}))
}

func (f testFeed) read(cursor string) service.ChangePage {
	return f.ask(service.FeedQuery{Cursor: cursor})
}

func (f testFeed) ask(q service.FeedQuery) (page service.ChangePage) {
	send := Send(func(c *route.Call, _ route.Options, done func(*route.Answer)) {
		done(&route.Answer{Result: f[c.Group].run(c.Method, c.Argument)})
	})
	send.Read("f", 0, q, func(decode service.PageDecoder, _ *call.Error) { page, _ = decode() })
	return page
}

func TestLargeChangesOfManyShardsComeInSeveralPages(t *testing.T) {
	f := newTestFeed()
	for n := range service.FeedShards {
		f.add(n, strconv.Itoa(n), 1_200_000)
	}
	seen := map[string]bool{}
	for page := (service.ChangePage{More: true}); page.More; {
		page = f.read(page.Cursor)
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

func TestAReaderOfFewShardsGetsMoreOfEach(t *testing.T) {
	const changeBytes = 10_000
	f := newTestFeed()
	for i := range 200 {
		f.add(0, strconv.Itoa(i), changeBytes)
	}
	for readers, want := range map[int]int{1: excerptBytes, 4: 4 * excerptBytes, 16: stepBytes} {
		page := f.ask(service.FeedQuery{Reader: 1, Readers: readers})
		if got := len(page.Changes) * changeBytes; got < want-changeBytes || got > want+changeBytes || !page.More {
			t.Errorf("one of %d readers gets %d bytes, and more: %v", readers, got, page.More)
		}
	}
}

// The other shard has news for every page, and always answers first.
func TestAShardThatAnswersLastGetsItsTurn(t *testing.T) {
	for _, c := range []struct{ theirs, ours, pages int }{{10, 3_200_000, 1}, {3_200_000, 10, 1}, {3_200_000, 3_200_000, 20}} {
		f, page := newTestFeed(), service.ChangePage{}
		f.add(service.FeedShards-1, "ours", c.ours)
		for pages := 0; !slices.ContainsFunc(page.Changes, func(c service.Change) bool { return c.Group == "ours" }); pages++ {
			if pages == c.pages {
				t.Errorf("beside changes of %d bytes, one of %d is in none of %d pages", c.theirs, c.ours, pages)
				break
			}
			f.add(0, "theirs", c.theirs)
			page = f.read(page.Cursor)
		}
	}
}
