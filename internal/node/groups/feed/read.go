package feed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// readTimeout is how long a silent shard holds up the others' changes.
const readTimeout = 2 * time.Second

const (
	// Every page has room for an excerpt of up to shareBytes from each shard.
	shareBytes = excerptBytes * 3 / 2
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
func (send Send) Read(function string, q service.FeedQuery, done func(func() service.ChangePage, *call.Error)) {
	r := &reading{function: function}
	if q.Reader == 0 && q.Readers == 0 {
		q.Reader, q.Readers = 1, 1
	}
	if q.Reader < 1 || q.Reader > q.Readers || q.Readers > service.FeedShards {
		done(nil, call.Errorf(call.BadRequest, "there is no reader %d of %d: they count from 1, and a feed can be shared by %d", q.Reader, q.Readers, service.FeedShards))
		return
	}
	if !r.cursor.parse(function, q.Cursor) {
		done(nil, call.Errorf(call.BadRequest, "%.40q is not a cursor that the feed of %q gave", q.Cursor, function))
		return
	}
	r.turns = r.cursor.drawTurns()
	awaited := (service.FeedShards-q.Reader)/q.Readers + 1
	for n := q.Reader - 1; n < service.FeedShards; n += q.Readers {
		c := &route.Call{Group: Shard(function, n), Method: readMethod, Argument: binary.AppendUvarint(nil, r.cursor[n])}
		send(c, route.Options{Timeout: readTimeout}, func(a *route.Answer) {
			r.take(n, a)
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

// reading is a page that is being put together.
type reading struct {
	function string
	cursor   cursor
	batches  [][]byte
	turns    []int          // by shard: the lowest has the first claim on largeBytes
	large    []shardExcerpt // those that have room so far, by their turns
	page     service.ChangePage
	failure  *call.Error
}

type shardExcerpt struct {
	excerpt
	shard int
}

func (r *reading) take(shard int, a *route.Answer) {
	x := shardExcerpt{shard: shard}
	switch {
	case a.Absent:
		r.failure = call.Errorf(call.NotFound, "function %q has no feed: declare .Feed() in Go or `feed: true` in TypeScript, and deploy it", r.function)
	case a.Err != nil || wire.Decode(a.Result, &x.excerpt) != nil:
		r.failure = call.Errorf(call.NoQuorum, "shard %d of the feed of %q is out of reach", shard, r.function)
		r.page.Silent++
	case x.bytes() > shareBytes:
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
		if bytes += r.large[i].bytes(); i > 0 && bytes > largeBytes {
			r.large, r.page.More = slices.Delete(r.large, i, len(r.large)), true
			return
		}
	}
}

func (r *reading) add(x shardExcerpt) {
	r.cursor[x.shard], r.batches = x.Next, append(r.batches, x.Batches...)
	r.page.Gap, r.page.More = r.page.Gap || x.Gap, r.page.More || x.More
}

func (r *reading) decode() service.ChangePage {
	page := r.page
	page.Changes, page.Cursor = []service.Change{}, r.cursor.text(r.function)
	var p packer
	for _, batch := range r.batches {
		var sound bool
		page.Changes, sound = p.appendChanges(page.Changes, batch)
		page.Gap = page.Gap || !sound
	}
	return page
}

// cursor is a position in each shard. Its text ends with a checksum, which covers the function's name too.
type cursor [service.FeedShards]uint64

func (at *cursor) Code(c *wire.Coder) {
	for i := range at {
		wire.Uint(c, &at[i])
	}
}

// drawTurns gives an order of the shards, which is drawn anew whenever the cursor has moved.
func (at *cursor) drawTurns() []int {
	return rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(wire.Encode(at))), 0)).Perm(len(at))
}

func (at *cursor) text(function string) string {
	data := wire.Encode(at)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(append([]byte(function), data...))))
}

func (at *cursor) parse(function, text string) bool {
	data, _ := base64.RawURLEncoding.DecodeString(text)
	c := wire.Reading(data)
	at.Code(&c)
	return text == "" || at.text(function) == text
}
