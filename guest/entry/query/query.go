// Package query ranks a group's entries, by count or by distance. A node and package guesttest both use it; a function needn't import it.
//
// A query keeps the best of the entries that it is shown. A node's index only spares it those that can't matter.
package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tagalong/guest/entry"
)

// Scan visits entries until visit returns false. What it passes lasts only for the visit.
// Their order doesn't matter, except that an error names the first that is unfit.
type Scan func(visit func(key []byte, e entry.Entry) bool)

// Top gives a page of the greatest limit counters, greatest first. A negative limit gives the least, least first.
// It leaves out the first skip.
func Top(scan Scan, skip, limit int) (page []byte, err error) {
	found := best{skip: skip, limit: skip + min(max(limit, -limit), math.MaxInt-skip)}
	err = counts(scan, func(key []byte, n int64) {
		if rank := rankOf(n, limit < 0); found.wants(rank, key) {
			found.add(rank, key, entry.AppendBinary(make([]byte, 0, 8), n))
		}
	})
	return found.page(), err
}

// rankOf is lowest for the count that comes first.
func rankOf(n int64, leastFirst bool) int64 {
	if leastFirst {
		return n
	}
	return ^n // reverses the order, and can't overflow
}

func counts(scan Scan, visit func(key []byte, n int64)) (err error) {
	scan(func(key []byte, e entry.Entry) bool {
		var n int64
		if n, err = e.Count(); err != nil {
			err = uncountable(string(key), err)
			return false
		}
		visit(key, n)
		return true
	})
	return err
}

func uncountable(key string, why error) error { return fmt.Errorf("can't count %.100q: %w", key, why) }

// best keeps the entries of lowest rank, and of equal ones those with the lowest keys.
type best struct {
	skip  int // of the limit, which its page leaves out
	limit int
	hits  []hit
	pairs []byte // each hit's, as a page holds it
	full  bool   // hits starts with limit in order
}

type hit struct {
	rank     int64
	from, to int // in pairs
}

func (b *best) key(h hit) []byte {
	return b.pairs[h.from+8:][:binary.LittleEndian.Uint32(b.pairs[h.from:])]
}

func (b *best) wants(rank int64, key []byte) bool {
	if !b.full {
		return b.limit > 0
	}
	last := b.hits[b.limit-1]
	return rank < last.rank || rank == last.rank && bytes.Compare(key, b.key(last)) < 0
}

func (b *best) add(rank int64, key, value []byte) {
	if b.hits == nil {
		const usualHits, usualBytes = 64, 8 << 10
		room := min(b.limit, usualHits)
		b.hits, b.pairs = make([]hit, 0, room), make([]byte, 0, min(room*(16+len(key)+len(value)), usualBytes))
	}
	from := len(b.pairs)
	b.pairs = binary.LittleEndian.AppendUint32(b.pairs, uint32(len(key)))
	b.pairs = binary.LittleEndian.AppendUint32(b.pairs, uint32(len(value)))
	b.pairs = append(append(b.pairs, key...), value...)
	if b.hits = append(b.hits, hit{rank, from, len(b.pairs)}); len(b.hits)/2 >= b.limit {
		b.trim()
	}
}

func (b *best) trim() {
	slices.SortFunc(b.hits, func(x, y hit) int {
		if x.rank != y.rank {
			return cmp.Compare(x.rank, y.rank)
		}
		return bytes.Compare(b.key(x), b.key(y))
	})
	if len(b.hits) >= b.limit {
		b.hits, b.full = b.hits[:b.limit], true
	}
}

// page lays the hits out as the last page of a scan.
func (b *best) page() []byte {
	b.trim()
	hits, size := b.hits[min(b.skip, len(b.hits)):], 1
	for _, h := range hits {
		size += h.to - h.from
	}
	page := make([]byte, 1, size)
	for _, h := range hits {
		page = append(page, b.pairs[h.from:h.to]...)
	}
	return page
}
