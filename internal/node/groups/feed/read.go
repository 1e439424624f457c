package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// readTimeout is how long a silent shard holds up the others' changes.
const readTimeout = 2 * time.Second

const (
	// A reader's shards share pageBytes. A page takes up to four round trips between metros, so small excerpts would keep one of many readers behind for good.
	pageBytes = service.FeedShards * excerptBytes
	// largeBytes bounds a page's larger excerpts, unless there is only one.
	largeBytes = 3 << 20
)

// Send is a router's.
type Send func(*route.Call, route.Options, func(*route.Answer))

// Create makes sure that a function has its shards. Only a regional may.
func (send Send) Create(function string, done func(*call.Error)) {
	awaited, failure := service.FeedShards, (*call.Error)(nil)
	for n := range service.FeedShards {
		send(&route.Call{Group: Shard(function, n), Op: route.Touch}, route.Options{Create: call.Strict}, func(a *route.Answer) {
			if a.Err != nil {
				failure = call.Errorf(a.Err.Code, "the feed of %q can't be set up: %s", function, a.Err.Detail)
			}
			if awaited--; awaited == 0 {
				done(failure)
			}
		})
	}
}

// Read implements ReadFeed of service.Changes.
func (send Send) Read(function string, history state.History, q service.FeedQuery, done func(service.PageDecoder, *call.Error)) {
	r := &reading{function: function, acceptsGap: q.AcceptGap}
	if q.Reader == 0 && q.Readers == 0 {
		q.Reader, q.Readers = 1, 1
	}
	if q.Reader < 1 || q.Reader > q.Readers || q.Readers > service.FeedShards {
		done(nil, call.Errorf(call.BadRequest, "there is no reader %d of %d: they count from 1, and a feed can be shared by %d", q.Reader, q.Readers, service.FeedShards))
		return
	}
	if !r.cursor.parse(function, q.Cursor) {
		done(nil, errNoCursor(function, q.Cursor))
		return
	}
	if r.cursor.history != history && !mutant.On("a cursor outlasts an accepted loss") { // its positions may have been used again
		r.cursor, r.page.Gap = cursor{history: history}, q.Cursor != ""
	}
	r.turns = r.cursor.drawTurns()
	awaited := (service.FeedShards-q.Reader)/q.Readers + 1
	r.share = pageBytes / awaited
	for n := q.Reader - 1; n < service.FeedShards; n += q.Readers {
		send.readShard(Shard(function, n), wish{stretch{From: r.cursor.positions[n]}, q.As, uint32(r.share)}, func(x *excerpt, absent bool) {
			r.take(n, x, absent)
			if awaited--; awaited > 0 {
				return
			}
			for _, x := range r.large {
				r.add(x)
			}
			if r.failure != nil && len(r.batches) == 0 {
				done(nil, r.failure)
			} else {
				done(r.decode, nil)
			}
		})
	}
}

// readShard gives nil if the shard, or the volume that it names, gives no answer.
func (send Send) readShard(shard state.Group, w wish, done func(x *excerpt, absent bool)) {
	ask := func(group state.Group, done func(x *excerpt, absent bool)) {
		send(&route.Call{Group: group, Method: readMethod, Argument: wire.Encode(&w)}, route.Options{Timeout: readTimeout}, func(a *route.Answer) {
			x := new(excerpt)
			if a.Err != nil || wire.Decode(a.Result, x) != nil {
				x = nil
			}
			done(x, a.Absent)
		})
	}
	ask(shard, func(x *excerpt, absent bool) {
		if x == nil || x.Volume.To == 0 {
			done(x, absent)
			return
		}
		w.stretch = stretch{x.Next, x.Volume.To}
		ask(x.Volume.group(shard), func(older *excerpt, _ bool) {
			if older != nil {
				older.Gap = older.Gap || x.Gap
			}
			done(older, false)
		})
	})
}

// reading is a page that is being put together.
type reading struct {
	function   string
	acceptsGap bool
	share      int // of pageBytes. Every shard has room for half as much again
	cursor     cursor
	batches    [][]byte
	turns      []int          // by shard: the lowest has the first claim on largeBytes
	large      []shardExcerpt // those that have room so far, by their turns
	page       service.ChangePage
	failure    *call.Error
}

type shardExcerpt struct {
	*excerpt
	shard int
}

func (r *reading) take(shard int, read *excerpt, absent bool) {
	switch x := (shardExcerpt{read, shard}); {
	case absent:
		r.failure = ErrNoFeed(r.function)
	case read == nil:
		r.failure = call.Errorf(call.NoQuorum, "shard %d of the feed of %q is out of reach", shard, r.function)
		r.page.Silent++
	case x.plainBytes() > r.share*3/2:
		r.offerLarge(x)
	default:
		r.add(x)
	}
}

// offerLarge goes by turns, since the order of the answers would always pass over the same shard.
func (r *reading) offerLarge(x shardExcerpt) {
	r.large = append(r.large, x)
	slices.SortFunc(r.large, func(a, b shardExcerpt) int { return r.turns[a.shard] - r.turns[b.shard] })
	bytes := 0
	for i := range r.large {
		if bytes += r.large[i].plainBytes(); i > 0 && bytes > largeBytes {
			r.large, r.page.More = slices.Delete(r.large, i, len(r.large)), true
			return
		}
	}
}

func (r *reading) add(x shardExcerpt) {
	r.cursor.positions[x.shard], r.batches = x.Next, append(r.batches, x.Batches...)
	r.page.Gap, r.page.More = r.page.Gap || x.Gap, r.page.More || x.More
}

func (r *reading) decode() (service.ChangePage, *call.Error) {
	page := r.page
	page.Changes, page.Cursor = []service.Change{}, r.cursor.text(r.function)
	var p packer
	for _, batch := range r.batches {
		var whole bool
		page.Changes, whole = p.appendChanges(page.Changes, batch)
		page.Gap = page.Gap || !whole
	}
	if page.Gap && !r.acceptsGap && !mutant.On("a reader passes a gap unasked") {
		return service.ChangePage{}, call.Errorf(call.FeedGap, "the feed of %q lacks changes that this reader has yet to get: they were dropped or lost, or its cursor is from another cluster. "+
			"To go on without them, ask again with accept_gap=true (--accept-gap)", r.function)
	}
	return page, nil
}

// cursor is a position in each shard. Its text ends with a checksum, which covers the function's name too.
type cursor struct {
	positions [service.FeedShards]uint64
	history   state.History
}

func (at *cursor) Code(c *wire.Coder) {
	for i := range at.positions {
		wire.Uint(c, &at.positions[i])
	}
	if wire.More(c, at.history != 0) {
		wire.Uint(c, &at.history)
	}
}

// drawTurns gives an order of the shards, which is drawn anew whenever the cursor has moved.
func (at *cursor) drawTurns() []int {
	return rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(wire.Encode(at))), 0)).Perm(len(at.positions))
}

func (at *cursor) text(function string) string {
	data := wire.Encode(at)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(append([]byte(function), data...))))
}

func (at *cursor) parse(function, text string) bool {
	data, _ := base64.RawURLEncoding.DecodeString(text)
	c := wire.Reading(data[:max(len(data)-crc32.Size, 0)])
	at.Code(&c)
	return text == "" || at.text(function) == text
}
