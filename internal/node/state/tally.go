package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// settleAfter is the Age for which a share must lie idle before the streams are read to see whether it can go.
const settleAfter = 30_000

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
	wire.Slice(c, &t.echoes)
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
	t.trimEchoes()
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
	t.joinEchoes()
	t.dropShares(func(s share) bool {
		n, open := t.left(s)
		return n == wide{} && !open
	})
	return t
}

// tallied gives a counter's tally with one more add, by the write that the draft is about to make.
func (d *Draft) tallied(stored []byte, add *function.Effect) *tally {
	t, stream, n := decodeTally(stored), add.Seen.Stream, wide{n: add.N}
	if t.shareOf(stream) == nil {
		t.shares = append(t.shares, share{stream: stream, cut: d.Header.Version})
	}
	s := t.shareOf(stream)
	gap := d.Header.Version + 1 - max(s.last, s.cut)
	s.last, s.total, s.age = d.Header.Version+1, s.total.plus(n), d.Header.Requests.Age
	d.counted = append(d.counted, counted{sum: sum{xxhash.Sum64String(add.Key), n, s.total, gap}, stream: stream})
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
	streams := Streams(d)
	// An echo that has yet to be taken matters only to the site that made it.
	t.echoes = slices.DeleteFunc(t.echoes, func(e echo) bool {
		return !e.taken && oldEcho(e) && !slices.ContainsFunc(streams, func(s Stream) bool { return s.Seen <= e.age && slices.Contains(e.seenBy, s.ID) })
	})
	for _, stream := range streams {
		if !mutant.On("tally forgets what a site has not seen") {
			before = min(before, stream.Seen)
		}
	}
	t.echoes = slices.DeleteFunc(t.echoes, oldEcho)
	t.dropShares(oldShare)
}
