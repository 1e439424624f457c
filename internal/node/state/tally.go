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

// settled stands for a stream in the share of the adds that every site has seen.
const settled = 1 << 56

// tally is the part of a causal counter that a delete still to come may not have seen. Whatever else is in the count, any delete takes.
//
// A site sees a prefix of the group's commits, and all of its own writes. So its delete takes a prefix of each other stream's adds,
// and all of its own stream's, unless they are hidden from it. So one running total for each stream is enough.
// An add is known by the Version that it made.
// See journal/decisions/bounded-and-causal/causal-deletes.md.
type tally struct {
	shares []share
	echoes []echo
	excess wide // by which the count lies beyond its eight bytes
}

// share is one stream's adds. Stream zero is the owner.
type share struct {
	stream    uint64
	aliasOf   uint64 // see origin
	cut, last uint64 // the adds up to cut have been taken
	total     wide   // of all its adds
	taken     wide   // the total at cut
	age       int64  // at the last add
	// Late adds may go to two counters of a key by turns, so versions don't tell their shares apart. A label does. See newLabel.
	label uint64
}

// Code implements wire.Value.
func (t *tally) Code(c *wire.Coder) {
	wire.Each(c, &t.shares, func(c *wire.Coder, s *share) {
		if wire.Uint(c, &s.stream); s.stream > settled {
			wire.Uint(c, &s.aliasOf)
		}
		wire.Uint(c, &s.cut)
		wire.Uint(c, &s.last)
		wire.Int(c, &s.total.n)
		wire.Int(c, &s.taken.n)
		wire.Int(c, &s.age)
	})
	wire.Slice(c, &t.echoes)
	narrow := true
	t.eachRare(func(n *int64) { narrow = narrow && *n == 0 })
	labelled := slices.ContainsFunc(t.shares, func(s share) bool { return s.label != 0 })
	if wire.More(c, !narrow || labelled) {
		t.eachRare(func(n *int64) { wire.Int(c, n) })
	}
	if wire.More(c, labelled) {
		for i := range t.shares {
			wire.Uint(c, &t.shares[i].label)
		}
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
	var i int
	if stream > settled {
		i = t.searchAlias(stream)
	} else {
		i = slices.IndexFunc(t.shares, func(s share) bool { return s.stream == stream || s.stream > settled })
	}
	if 0 <= i && i < len(t.shares) && t.shares[i].stream == stream {
		return &t.shares[i]
	}
	return nil
}

// holds reports whether an add of a stream is past the cut of its share.
func (t *tally) holds(stream, version uint64) bool {
	s := t.shareOf(stream)
	return s != nil && s.holds(version)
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

// extractSeen gives the adds that a site's call had seen, taken or not. It removes the echoes that told of them.
func (t *tally) extractSeen(seen function.Seen) []echo {
	var known []echo
	t.echoes = slices.DeleteFunc(t.echoes, func(e echo) bool {
		shown := slices.Contains(e.seenBy, seen.Stream) && !e.hiddenFrom(seen)
		if shown {
			known = append(known, e)
		}
		return shown
	})
	copied := decodeTally(seen.Tally)
	aliases := copied.indexAliases()
	for i := range t.shares {
		s := &t.shares[i]
		then := copied.shareOf(s.origin())
		if then == nil || then.label != s.label || !s.holds(then.last) && !mutant.On("stale delete gives adds back") {
			then = aliases.earlier(s)
		}
		if s.origin() == settled || s.origin() == seen.Stream && !mutant.On("delete spares its site's pending adds") {
			then = s
		}
		if then != nil && s.cut < then.last {
			known = append(known, runOf(s.stream, point{s.cut, s.taken}, point{then.last, then.total}))
		} else if then != nil && mutant.On("stale delete gives adds back") {
			s.cut, s.taken = then.last, then.total
		}
	}
	return t.except(known, func(e *echo) bool { return e.hiddenFrom(seen) })
}

// without takes away the adds that a call had seen. The owner has seen them all.
func (t *tally) without(seen function.Seen) *tally {
	if seen.Stream == 0 || mutant.On("delete takes adds that it never saw") {
		return &tally{}
	}
	for _, e := range t.extractSeen(seen) {
		e.taken = true
		t.echoes = append(t.echoes, e)
	}
	t.joinEchoes()
	for _, e := range t.echoes {
		if s := t.shareOf(e.stream); e.taken && e.run && s != nil && e.first <= s.cut+1 && s.cut < e.last {
			s.cut, s.taken = e.last, e.end
		}
	}
	t.trimEchoes()
	t.dropTaken()
	return t
}

func (t *tally) dropTaken() {
	t.dropShares(func(s share) bool {
		n, open := t.left(s)
		return n == wide{} && !open
	})
}

// count puts an add into a stream's share, by the write that the draft is about to make. See sum for the gap.
func (d *Draft) count(t *tally, stream uint64, n wide) (total wide, gap uint64) {
	if t.shareOf(stream) == nil {
		t.shares = slices.Insert(t.shares, t.firstAlias(), share{stream: stream, cut: d.Header.Version, label: d.newLabel()})
	}
	s := t.shareOf(stream)
	gap = d.Header.Version + 1 - max(s.last, s.cut)
	s.last, s.total, s.age = d.Header.Version+1, s.total.plus(n), d.Header.Requests.Age
	return s.total, gap
}

// newLabel is the Version that begins a share, or zero if its key can have no other counter, as is so before cluster version 7.
func (d *Draft) newLabel() uint64 {
	if d.replays || d.retains() && retentionOf(d) != (retention{}) {
		return d.Header.Version + 1
	}
	return 0
}

// tallied gives a counter's tally with one more add, by the write that the draft is about to make.
func (d *Draft) tallied(stored []byte, add *function.Effect) *tally {
	t, stream, n := decodeTally(stored), add.Seen.Stream, wide{n: add.N}
	total, gap := d.count(t, stream, n)
	d.counted = append(d.counted, counted{sum: sum{xxhash.Sum64String(add.Key), n, total, gap, t.shareOf(stream).label}, stream: stream})
	d.settle(t)
	return t
}

// settle makes one share of those that every write still to come has seen.
func (d *Draft) settle(t *tally) {
	before := d.Header.Requests.Age - settleAfter
	oldShare := func(s share) bool { return s.age < before && s.stream != settled }
	oldEcho := func(e echo) bool { return e.age < before && !e.taken }
	if !slices.ContainsFunc(t.shares, oldShare) && !slices.ContainsFunc(t.echoes, oldEcho) {
		return
	}
	streams := Streams(d)
	// An echo that has yet to be taken matters only to the site that made it.
	t.echoes = slices.DeleteFunc(t.echoes, func(e echo) bool {
		return oldEcho(e) && !slices.ContainsFunc(streams, func(s Stream) bool { return s.Seen <= e.age && slices.Contains(e.seenBy, s.ID) })
	})
	for _, stream := range streams {
		if !mutant.On("tally forgets what a site has not seen") {
			before = min(before, stream.Seen)
		}
	}
	if !slices.ContainsFunc(t.shares, oldShare) {
		return
	}
	var sum wide
	for _, s := range t.shares {
		if oldShare(s) {
			n, _ := t.left(s)
			sum = sum.plus(n)
		}
	}
	d.count(t, settled, sum)
	t.dropShares(oldShare)
}
