package state

import (
	"bytes"
	"math/big"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Earlier releases stored a tally behind a causal counter's eight bytes, by which a site's delete took only the adds that it had seen.
// A tally is now read only for its excess. But an owner of the fifth release may yet merge such a delete, so adds are tallied until the upgrade is finished.
type tally struct {
	shares []share
	echoes []echo
	excess wide // by which the count lies beyond its eight bytes
}

// share is one stream's adds. Stream zero is the owner.
type share struct {
	stream, aliasOf, label uint64
	cut, last              uint64 // the Versions after which its adds begin, and with which they end
	total, taken           wide
	age                    int64 // at the last add
}

// Shares of higher streams are aliases, and come last.
const lastStream = 1 << 56

// echo is only passed on.
type echo struct {
	stream, first, last, until uint64
	n, end                     wide
	seenBy                     []uint64
	taken, run, hidden         bool
	from, age                  int64
}

// wide is the integer n + carry × 2^64. No site could refuse concurrent adds that together passed 64 bits.
type wide struct{ n, carry int64 }

func (a wide) plus(n int64) wide {
	sum := wide{a.n + n, a.carry}
	if n > 0 && sum.n < a.n {
		sum.carry++
	} else if n < 0 && sum.n > a.n {
		sum.carry--
	}
	return sum
}

func (a wide) decimal() []byte {
	whole := new(big.Int).Lsh(big.NewInt(a.carry), 64)
	return whole.Add(whole, big.NewInt(a.n)).Append(nil, 10)
}

// Code implements wire.Value.
func (t *tally) Code(c *wire.Coder) {
	wire.Each(c, &t.shares, func(c *wire.Coder, s *share) {
		if wire.Uint(c, &s.stream); s.stream > lastStream {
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

func (e *echo) Code(c *wire.Coder) {
	wire.Uint(c, &e.stream)
	wire.Uint(c, &e.first)
	wire.Uint(c, &e.last)
	wire.Int(c, &e.n.n)
	wire.Each(c, &e.seenBy, wire.Uint)
	if wire.Flags(c, &e.taken, &e.run, &e.hidden); e.hidden {
		wire.Uint(c, &e.until)
		wire.Int(c, &e.from)
	}
	if wire.Int(c, &e.age); e.run {
		wire.Int(c, &e.end.n)
		wire.Int(c, &e.end.carry)
	}
}

func decodeTally(stored []byte) *tally {
	t := new(tally)
	if len(stored) > 0 {
		wire.MustDecode(stored, t)
	}
	return t
}

// keepsTallies reports whether the group's next owner may be of the fifth release.
func (d *Draft) keepsTallies() bool {
	return d.Header.Level == call.Causal && d.Cluster == version.Third
}

// tallied gives a tally with one more add, by the write that the draft is about to make.
func (d *Draft) tallied(stored []byte, n int64) []byte {
	t := decodeTally(stored)
	i := slices.IndexFunc(t.shares, func(s share) bool { return s.stream == d.merging })
	if i < 0 {
		i, t.shares = 0, slices.Insert(t.shares, 0, share{stream: d.merging, cut: d.Header.Version})
	}
	s := &t.shares[i]
	s.last, s.total, s.age = d.Header.Version+1, s.total.plus(n), d.Header.Requests.Age
	return wire.Encode(t)
}

// endCounter comes before a value is replaced or removed. Of a counter with an end, that release would have retained what late writes need.
func (d *Draft) endCounter(old *held) {
	if old.Expires != 0 && len(old.tally) > 0 && d.keepsTallies() {
		old.stored = bytes.Clone(old.stored) // since other keys are read
		d.CutStreams("a counter with an end has since expired or been replaced")
	}
}

// skipOrigin reads past a record's note of where its adds were tallied.
func skipOrigin(c *wire.Coder) {
	var stream, at, digest uint64
	var sums []byte
	wire.Uint(c, &stream)
	if wire.Uint(c, &at); at != 0 {
		wire.Fixed64(c, &digest)
		return
	}
	wire.Uint(c, &at)
	wire.Bytes(c, &sums)
}
