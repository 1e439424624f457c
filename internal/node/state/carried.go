package state

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/wire"
)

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

// fits reports whether an echo's adds can be a share's, past its cut.
func (s *share) fits(e *echo) bool {
	if !s.holds(e.first) || e.last > s.last {
		return false
	}
	start := e.start()
	return !e.run || e.last < e.first || (start.version > s.cut || start.total == s.taken) && (e.last < s.last || e.end == s.total)
}

// holding finds the share of a label that an echo fits.
func (t *tally) holding(e *echo, label uint64) *share {
	if s := t.shareOf(e.stream); s != nil && s.label == label && s.fits(e) {
		return s
	}
	for i := range t.shares {
		if s := &t.shares[i]; s.origin() == e.stream && s.label == label && s.fits(e) {
			return s
		}
	}
	return nil
}

// firstAlias is the index at which the aliases begin. They may be thousands, so they come last and in order.
func (t *tally) firstAlias() int { return t.searchAlias(settled + 1) }

func (t *tally) searchAlias(alias uint64) int {
	return sort.Search(len(t.shares), func(i int) bool { return t.shares[i].stream >= alias })
}

// aliasIndex is a tally's aliases, in the order of their last adds.
type aliasIndex []share

func (t *tally) indexAliases() aliasIndex {
	all := slices.Clone(t.shares[t.firstAlias():])
	slices.SortFunc(all, func(a, b share) int { return cmp.Compare(a.last, b.last) })
	return all
}

// earlier finds the lowest alias that is an earlier state of a share.
func (all aliasIndex) earlier(s *share) (found *share) {
	for i := sort.Search(len(all), func(i int) bool { return all[i].last > s.cut }); i < len(all) && s.holds(all[i].last); i++ {
		if then := &all[i]; then.aliasOf == s.origin() && then.label == s.label && (found == nil || then.stream < found.stream) {
			found = then
		}
	}
	return found
}

// leftByPut gives a counter to carry, without the adds that the last Apply made after its put. The counter that takes it has those.
func (d *Draft) leftByPut(key string) item {
	it := d.open(key).item
	t := decodeTally(it.tally)
	d.retract(t, xxhash.Sum64String(key[len(valueKeys):]))
	t.dropTaken()
	it.tally = wire.Encode(t)
	return it
}

// carry adds to a counter the tallied adds of others, which a put has made the same counter.
func (d *Draft) carry(key string, others ...item) {
	old := d.open(key)
	count, err := old.count()
	if !old.existed || err != nil {
		return
	}
	t, firstEnd := decodeTally(old.tally), old.firstEnd
	had := len(t.shares)
	for _, from := range others {
		theirs := decodeTally(from.tally)
		for _, s := range theirs.shares {
			t.adopt(s, theirs)
		}
		count = count.plus(theirs.sum())
		if from.firstEnd != 0 && (firstEnd == 0 || from.firstEnd < firstEnd) {
			firstEnd = from.firstEnd
		}
	}
	next := old.item
	if len(t.shares) > had {
		next = counter(count, old.Expires, t)
	}
	next.firstEnd = firstEnd
	d.save(old, next)
}

func (t *tally) adopt(s share, from *tally) {
	alias := uint64(settled + 1)
	if n := len(t.shares); n > 0 {
		alias = max(alias, t.shares[n-1].stream+1)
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
