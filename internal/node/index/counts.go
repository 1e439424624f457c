package index

import (
	"math"
	"sort"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/node/state"
)

// countCode is lowest for the greatest count.
func countCode(e entry.Entry) (code uint64, ok bool) {
	n, err := e.Count()
	return codeOfCount(n), err == nil
}

func codeOfCount(n int64) uint64 { return uint64(n ^ math.MaxInt64) }

// usualLimit is how many items a query makes room for at first.
const usualLimit = 64

// greatest gives the first n counters that the call sees.
func (v *view) greatest(n int) []item {
	found := make([]item, 0, min(n, usualLimit))
	v.sorted.Scan(func(it item) bool {
		if len(found) < n && v.shows(it) {
			found = append(found, it)
		}
		return len(found) < n
	})
	return found
}

// least goes back through the counts, but forwards through the keys of each.
func (v *view) least(n int) []item {
	found := make([]item, 0, min(n, usualLimit))
	for last, more := v.sorted.Max(); more && len(found) < n; last, more = v.lastBelow(last.code) {
		v.sorted.Ascend(item{code: last.code}, func(it item) bool {
			if it.code == last.code && v.shows(it) {
				found = append(found, it)
			}
			return it.code == last.code && len(found) < n
		})
	}
	return found
}

func (t *tree) lastBelow(code uint64) (last item, ok bool) {
	t.sorted.Descend(item{code: code}, func(it item) bool {
		last, ok = it, it.code < code
		return !ok
	})
	return last, ok
}

// ahead counts the sorted items that the call sees before a contender.
func (v *view) ahead(c query.Contender) int {
	own := item{code: codeOfCount(c.Count), pair: []byte(c.Key), keyBytes: int32(len(c.Key))}
	n := v.leading(func(it item) bool { return it.before(own) })
	if c.LeastFirst {
		greater, notLess := v.leading(func(it item) bool { return it.code < own.code }), v.leading(func(it item) bool { return it.code <= own.code })
		n += v.sorted.Len() - notLess - greater
	}
	leads := func(key []byte, e entry.Entry) bool {
		v.exert(1, len(key)+len(e.Bytes))
		count, err := e.Count()
		return err == nil && c.Trails(key, count)
	}
	for key := range v.over {
		if e, ok := (state.Values{Keys: v.layers.Base, Now: v.now}).Entry(key); ok && leads([]byte(key), e) {
			n--
		}
	}
	v.ending.Scan(func(it item) bool {
		ended := it.entry().Ended(v.now)
		if ended && leads(it.key(), it.entry()) {
			n--
			v.layers.MeetEnd()
		}
		return ended
	})
	return n
}

// leading counts the first sorted items, of which a condition holds.
func (t *tree) leading(holds func(item) bool) int {
	return sort.Search(t.sorted.Len(), func(i int) bool {
		it, _ := t.sorted.GetAt(i)
		return !holds(it)
	})
}
