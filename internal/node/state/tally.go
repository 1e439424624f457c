package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

const (
	// settleAfter is the Age for which a share must lie idle before the streams are read to see whether it can go.
	settleAfter = 30_000
	maxEchoes   = 64
)

// tally is the part of a causal counter that a delete still to come may not have seen. Whatever else is in the count, any delete takes.
//
// A site sees a prefix of the group's commits, and all of its own writes. So its delete takes a prefix of each other stream's adds,
// and all of its own stream's, and one running total for each stream is enough. An add is known by the Version that it made.
// See journal/causal-deletes.md.
type tally struct {
	shares []share
	echoes []echo
	excess wide // by which the count lies beyond its eight bytes
}

// share is one stream's adds. Stream zero is the owner.
type share struct {
	stream    uint64
	cut, last uint64 // the adds up to cut have been taken
	total     wide   // of all its adds
	taken     wide   // the total at cut
	age       int64  // at the last add
}

// echo is an add that counts in one stream's share, and that other sites saw early, because its request was sent to them too.
// Past maxEchoes, one stands for several, from first to last. A delete may then leave some that it saw, but takes none that it didn't.
type echo struct {
	stream      uint64
	first, last uint64
	n           wide
	seenBy      []uint64
	taken       bool // ahead of its share's cut
	age         int64
}

// Code implements wire.Value.
func (t *tally) Code(c *wire.Coder) {
	wire.Each(c, &t.shares, func(c *wire.Coder, s *share) {
		wire.Uint(c, &s.stream)
		wire.Uint(c, &s.cut)
		wire.Uint(c, &s.last)
		wire.Int(c, &s.total.n)
		wire.Int(c, &s.taken.n)
		wire.Int(c, &s.age)
	})
	wire.Each(c, &t.echoes, func(c *wire.Coder, e *echo) {
		wire.Uint(c, &e.stream)
		wire.Uint(c, &e.first)
		wire.Uint(c, &e.last)
		wire.Int(c, &e.n.n)
		wire.Each(c, &e.seenBy, wire.Uint)
		wire.Flags(c, &e.taken)
		wire.Int(c, &e.age)
	})
	narrow := true
	t.eachRare(func(n *int64) { narrow = narrow && *n == 0 })
	if wire.More(c, !narrow) {
		t.eachRare(func(n *int64) { wire.Int(c, n) })
	}
}

// eachRare visits the numbers that are zero unless a sum has passed 64 bits.
func (t *tally) eachRare(visit func(*int64)) {
	visit(&t.excess.n)
	visit(&t.excess.carry)
	for i := range t.shares {
		visit(&t.shares[i].total.carry)
		visit(&t.shares[i].taken.carry)
	}
	for i := range t.echoes {
		visit(&t.echoes[i].n.carry)
	}
}

func decodeTally(stored []byte) *tally {
	t := new(tally)
	if len(stored) > 0 {
		wire.MustDecode(stored, t)
	}
	return t
}

func (t *tally) shareOf(stream uint64) *share {
	if i := slices.IndexFunc(t.shares, func(s share) bool { return s.stream == stream }); i >= 0 {
		return &t.shares[i]
	}
	return nil
}

// holds reports whether an add of a stream is past the cut of its share.
func (t *tally) holds(stream, version uint64) bool {
	s := t.shareOf(stream)
	return s != nil && s.cut < version && version <= s.last
}

// left is what no delete has taken of a share, and whether its last add is part of that.
func (t *tally) left(s share) (n wide, open bool) {
	n, open = s.total.minus(s.taken), s.cut < s.last
	for _, e := range t.echoes {
		if e.stream == s.stream && e.taken {
			n, open = n.minus(e.n), open && e.last != s.last
		}
	}
	return n, open
}

func (t *tally) sum() (sum wide) {
	for _, s := range t.shares {
		n, _ := t.left(s)
		sum = sum.plus(n)
	}
	return sum
}

func (t *tally) dropShares(gone func(share) bool) {
	t.shares = slices.DeleteFunc(t.shares, gone)
	t.echoes = slices.DeleteFunc(t.echoes, func(e echo) bool { return !t.holds(e.stream, e.first) })
}

// without takes away the adds that a call had seen. The owner has seen them all.
func (t *tally) without(seen function.Seen) *tally {
	if seen.Stream == 0 || mutant.On("delete takes adds that it never saw") {
		return &tally{}
	}
	for _, then := range decodeTally(seen.Tally).shares {
		if s := t.shareOf(then.stream); s != nil && (s.cut < then.last || mutant.On("stale delete gives adds back")) {
			s.cut, s.taken = then.last, then.total
		}
	}
	t.dropShares(func(s share) bool {
		return s.stream == seen.Stream && !mutant.On("delete spares its site's pending adds")
	})
	for i := range t.echoes {
		e := &t.echoes[i]
		e.taken = e.taken || slices.Contains(e.seenBy, seen.Stream)
	}
	t.dropShares(func(s share) bool {
		n, open := t.left(s)
		return n == wide{} && !open
	})
	return t
}

// tallied gives a counter's tally with one more add, by the write that the draft is about to make.
func (d *Draft) tallied(stored []byte, stream uint64, n int64) *tally {
	t := decodeTally(stored)
	if t.shareOf(stream) == nil {
		t.shares = append(t.shares, share{stream: stream, cut: d.Header.Version})
	}
	s := t.shareOf(stream)
	s.last, s.total, s.age = d.Header.Version+1, s.total.plus(wide{n: n}), d.Header.Requests.Age
	d.settle(t)
	return t
}

// settle drops from a tally what every write still to come has seen.
func (d *Draft) settle(t *tally) {
	before := d.Header.Requests.Age - settleAfter
	oldShare, oldEcho := func(s share) bool { return s.age < before }, func(e echo) bool { return e.age < before }
	if !slices.ContainsFunc(t.shares, oldShare) && !slices.ContainsFunc(t.echoes, oldEcho) {
		return
	}
	for _, stream := range Streams(d) {
		if !mutant.On("tally forgets what a site has not seen") {
			before = min(before, stream.Seen)
		}
	}
	t.echoes = slices.DeleteFunc(t.echoes, oldEcho)
	t.dropShares(oldShare)
}

// Origin says where a causal write's adds were tallied. It is zero if the write made none.
type Origin struct{ Stream, Version, Digest uint64 }

// Code implements wire.Value.
func (o *Origin) Code(c *wire.Coder) {
	wire.Uint(c, &o.Stream)
	wire.Uint(c, &o.Version)
	wire.Fixed64(c, &o.Digest)
}

// OriginOf describes the adds of the write that made the draft's Version.
func (d *Draft) OriginOf(effects []function.Effect) Origin {
	first := slices.IndexFunc(effects, func(e function.Effect) bool { return isAdd(&e) })
	if first < 0 || d.Header.Level != call.Causal {
		return Origin{}
	}
	o := Origin{Stream: effects[first].Seen.Stream, Version: d.Header.Version}
	for _, e := range effects {
		o.Digest = (o.Digest*31+xxhash.Sum64String(e.Key))*31 + uint64(e.N)
	}
	return o
}

// noteRepeat is told of a site's run of a request that has been merged from elsewhere. The site's later deletes have seen its adds.
func (d *Draft) noteRepeat(effects []function.Effect, counted Origin, now int64) {
	repeat := d.OriginOf(effects)
	if repeat.Version == 0 || repeat.Digest != counted.Digest || mutant.On("delete spares an add that was sent twice") {
		return // the run that counts did something else
	}
	var keys []string
	sums := map[string]wide{}
	for i := range effects {
		switch e := &effects[i]; {
		case isAdd(e) && !outlived(e, now):
			keys = append(keys, e.Key)
			sums[e.Key] = sums[e.Key].plus(wide{n: e.N})
		case e.Op == function.Put, e.Op == function.Delete:
			delete(sums, e.Key)
		}
	}
	for _, key := range keys {
		old := d.open(valueKeys + key)
		if n, ok := sums[key]; ok {
			if t := decodeTally(old.tally); t.holds(counted.Stream, counted.Version) {
				t.echo(echo{counted.Stream, counted.Version, counted.Version, n, []uint64{repeat.Stream}, false, d.Header.Requests.Age})
				d.save(old, item{old.Entry, wire.Encode(t)})
			}
		}
		delete(sums, key)
	}
}

func (t *tally) echo(next echo) {
	i := slices.IndexFunc(t.echoes, func(e echo) bool { return e.stream == next.stream && e.first <= next.first && next.first <= e.last })
	switch {
	case i >= 0:
		if e := &t.echoes[i]; e.first == e.last {
			e.seenBy = append(e.seenBy, next.seenBy...)
		}
	case len(t.echoes) < maxEchoes:
		t.echoes = append(t.echoes, next)
	default:
		e := &t.echoes[len(t.echoes)-1]
		if e.stream == next.stream && e.last < next.first && !e.taken && slices.Equal(e.seenBy, next.seenBy) {
			e.last, e.n, e.age = next.last, e.n.plus(next.n), next.age
		}
	}
}
