package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// echo is adds that count in one stream's share, and that another site saw early, because their requests were sent to it too.
// That site's later deletes take them, ahead of the share's cut. Or it is adds that a skipped run hides from its site for now.
type echo struct {
	stream      uint64
	first, last uint64
	n           wide
	seenBy      []uint64
	taken       bool
	age         int64
	// A run is all of the share's adds from first to last, which left its total at end. Earlier releases made other echoes.
	run bool
	end wide

	hiding hiding
}

// point is a share's total as of a Version.
type point struct {
	version uint64
	total   wide
}

// runOf gives a stream's adds after one point, up to another.
func runOf(stream uint64, from, to point) echo {
	return echo{stream: stream, first: from.version + 1, last: to.version, n: to.total.minus(from.total), run: true, end: to.total}
}

func (e *echo) start() point { return point{e.first - 1, e.end.minus(e.n)} }

func byPlace(a, b echo) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last))
}

func (e *echo) Code(c *wire.Coder) {
	wire.Uint(c, &e.stream)
	wire.Uint(c, &e.first)
	wire.Uint(c, &e.last)
	wire.Int(c, &e.n.n)
	wire.Each(c, &e.seenBy, wire.Uint)
	hidden := e.hiding != hiding{}
	if wire.Flags(c, &e.taken, &e.run, &hidden); hidden {
		wire.Uint(c, &e.hiding.until)
		wire.Int(c, &e.hiding.from)
	}
	if wire.Int(c, &e.age); e.run {
		e.end.Code(c)
	}
}

// joinEchoes makes one of those that overlap or adjoin, and that the same deletes take.
func (t *tally) joinEchoes() {
	alike := func(a, b *echo) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), slices.Compare(a.seenBy, b.seenBy),
			cmp.Compare(a.hiding.until, b.hiding.until), cmp.Compare(a.hiding.from, b.hiding.from))
	}
	for i := range t.echoes {
		if t.echoes[i].taken {
			t.echoes[i].seenBy, t.echoes[i].hiding = nil, hiding{}
		}
	}
	slices.SortFunc(t.echoes, func(a, b echo) int {
		return cmp.Or(alike(&a, &b), byPlace(a, b))
	})
	joined := t.echoes[:0]
	for _, e := range t.echoes {
		if len(joined) == 0 || alike(&joined[len(joined)-1], &e) != 0 {
			joined = append(joined, e)
			continue
		}
		switch p := &joined[len(joined)-1]; {
		case e.last <= p.last:
			p.age = max(p.age, e.age)
		case e.run && p.run && e.first <= p.last+1:
			p.last, p.n, p.end, p.age = e.last, p.n.plus(e.end.minus(p.end)), e.end, max(p.age, e.age)
		default:
			joined = append(joined, e)
		}
	}
	t.echoes = joined
}

// trimEchoes drops what lies before its share's cut.
func (t *tally) trimEchoes() {
	for i := range t.echoes {
		e := &t.echoes[i]
		if s := t.shareOf(e.stream); e.run && s != nil && e.first <= s.cut && s.cut < e.last {
			e.first, e.n = s.cut+1, e.end.minus(s.taken)
		}
	}
	t.echoes = slices.DeleteFunc(t.echoes, func(e echo) bool { return !t.holds(e.stream, e.first) })
}

// Origin says where a causal write's adds were tallied. It is zero if the write made none.
type Origin struct {
	Stream, Version uint64
	sums            []byte // encoded, since only a repeat reads them
	digest          uint64 // of all the write's effects, which earlier releases kept in place of the sums
}

// sum is what a write added to one counter.
type sum struct {
	key    uint64 // its hash
	n, end wide   // the share's total went up by n, to end
	gap    uint64 // the share's previous add, or its start, lies so many versions back
	label  uint64 // the share's
}

// sums are in the order of their keys.
type sums []sum

func (all *sums) Code(c *wire.Coder) {
	wire.Each(c, (*[]sum)(all), func(c *wire.Coder, s *sum) {
		wire.Fixed64(c, &s.key)
		s.n.Code(c)
		s.end.Code(c)
		wire.Uint(c, &s.gap)
	})
	if wire.More(c, slices.ContainsFunc(*all, func(s sum) bool { return s.label != 0 })) {
		for i := range *all {
			wire.Uint(c, &(*all)[i].label)
		}
	}
}

// Code implements wire.Value. A Version is never zero, so a zero says that it and the sums follow.
func (o *Origin) Code(c *wire.Coder) {
	wire.Uint(c, &o.Stream)
	version := o.Version
	if len(o.sums) > 0 {
		version = 0
	}
	if wire.Uint(c, &version); version != 0 {
		if wire.Fixed64(c, &o.digest); c.Reads() {
			o.Version = version
		}
		return
	}
	wire.Uint(c, &o.Version)
	wire.Bytes(c, &o.sums)
	c.Require(func() bool { return o.Version != 0 && len(o.sums) > 0 })
}

// counted is an add that a draft's last Apply has tallied. Or it is a put or a delete, which undoes those before it.
type counted struct {
	sum
	stream     uint64
	overwrites bool
}

// OriginOf describes the adds among the effects of the draft's last Apply, which has made its Version.
func (d *Draft) OriginOf(effects []function.Effect) Origin {
	if len(effects) == 0 || len(d.counted) == 0 {
		return Origin{}
	}
	slices.SortStableFunc(d.counted, func(a, b counted) int { return cmp.Compare(a.key, b.key) })
	var all sums
	var stream uint64
	for _, c := range d.counted {
		last := len(all) - 1
		switch same := last >= 0 && all[last].key == c.key; {
		case c.overwrites && same:
			all = all[:last]
		case c.overwrites:
		case same:
			all[last].n, all[last].end = all[last].n.plus(c.n), c.end
		default:
			stream, all = c.stream, append(all, c.sum)
		}
	}
	if len(all) == 0 {
		return Origin{}
	}
	return Origin{Stream: stream, Version: d.Header.Version, sums: wire.Encode(&all)}
}

// echoOn gives the echo of the write's adds to a key, and their share's label, if it made any.
// An Origin without sums speaks only for a repeat with the same effects.
func (o *Origin) echoOn(key string, all sums, repeatAdded wide, repeatDigest uint64) (e echo, label uint64, ok bool) {
	if len(o.sums) == 0 {
		return echo{stream: o.Stream, first: o.Version, last: o.Version, n: repeatAdded}, 0, o.digest == repeatDigest
	}
	i, added := slices.BinarySearchFunc(all, xxhash.Sum64String(key), func(s sum, key uint64) int { return cmp.Compare(s.key, key) })
	if !added {
		return echo{}, 0, false
	}
	s := &all[i]
	return echo{stream: o.Stream, first: o.Version - s.gap + 1, last: o.Version, n: s.n, run: true, end: s.end}, s.label, true
}

// noteRepeat is told of a site's run of a request that has been merged from elsewhere.
// The site's later deletes have seen the request's adds, to each counter that its own run added to.
func (d *Draft) noteRepeat(effects []function.Effect, first *Origin) {
	var all sums
	if first.Version == 0 || len(first.sums) > 0 && wire.Decode(first.sums, &all) != nil || mutant.On("delete spares an add that was sent twice") {
		return
	}
	var stream, digest uint64
	added := map[string]wide{}
	for i := range effects {
		e := &effects[i]
		if digest = (digest*31+xxhash.Sum64String(e.Key))*31 + uint64(e.N); isAdd(e) {
			stream, added[e.Key] = e.Seen.Stream, added[e.Key].plus(wide{n: e.N})
		} else if e.Op == function.Put || e.Op == function.Delete {
			delete(added, e.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(added)) {
		e, label, echoes := first.echoOn(key, all, added[key], digest)
		old := d.open(valueKeys + key)
		t := decodeTally(old.tally)
		s := t.holding(&e, label)
		if s == nil || !echoes {
			continue
		}
		e.stream, e.seenBy, e.age = s.stream, []uint64{stream}, d.Header.Requests.Age
		t.echoes = append(t.echoes, e)
		t.joinEchoes()
		next := old.item
		next.tally = wire.Encode(t)
		d.save(old, next)
	}
}
