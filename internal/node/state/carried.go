package state

import "slices"

// A late put may make one counter of several that followed each other under a key. Each has its own running totals, and other sites'
// writes name those. So a share is carried over whole, under an alias of its stream. See journal/bugs/causal/carried-add-counts-twice.md.

// origin is the stream that made a share's adds. Aliases are the numbers above settled.
func (s *share) origin() uint64 {
	if s.stream > settled {
		return s.aliasOf
	}
	return s.stream
}

func (s *share) holds(version uint64) bool { return s.cut < version && version <= s.last }

// holding finds the share that has an add of a stream past its cut.
func (t *tally) holding(stream, version uint64) *share {
	return t.find(stream, func(s *share) bool { return s.holds(version) })
}

// find gives a share that fits, of a stream or else of its aliases.
func (t *tally) find(stream uint64, fits func(*share) bool) *share {
	if s := t.shareOf(stream); s != nil && fits(s) {
		return s
	}
	for i := range t.shares {
		if s := &t.shares[i]; s.origin() == stream && fits(s) {
			return s
		}
	}
	return nil
}

// carry adds to a counter what other streams than one have added to another, which a put has made the same counter.
func (d *Draft) carry(key string, from item, own uint64) {
	theirs, old := decodeTally(from.tally), d.open(key)
	theirs.dropShares(func(s share) bool { return s.stream == own })
	count, err := old.count()
	if !old.existed || err != nil {
		return
	}
	next := old.item
	if len(theirs.shares) > 0 {
		t := decodeTally(old.tally)
		for _, s := range theirs.shares {
			t.adopt(s, theirs)
		}
		next = counter(count.plus(theirs.sum()), old.Expires, t)
	}
	if next.firstEnd = old.firstEnd; from.firstEnd != 0 && (old.firstEnd == 0 || from.firstEnd < old.firstEnd) {
		next.firstEnd = from.firstEnd
	}
	d.save(old, next)
}

func (t *tally) adopt(s share, from *tally) {
	alias := uint64(settled + 1)
	for _, other := range t.shares {
		alias = max(alias, other.stream+1)
	}
	for _, e := range from.echoes {
		if e.stream == s.stream {
			e.stream, e.seenBy = alias, slices.Clone(e.seenBy)
			t.echoes = append(t.echoes, e)
		}
	}
	s.stream, s.aliasOf = alias, s.origin()
	t.shares = append(t.shares, s)
}
