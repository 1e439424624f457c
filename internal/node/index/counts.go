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

// leaders gives the sorted items that may be among those of a query.Top, and how many that the call sees come before them.
// It begins early by as many as lie over the tree, since all of those may be ahead.
func (v *view) leaders(skip, limit int) (found []item, skipped int) {
	place := max(min(skip-len(v.over), v.sorted.Len()-1), 0)
	from, more := v.sorted.GetAt(place)
	if limit < 0 { // through the counts backwards, but through the keys of each forwards
		mirrored, _ := v.sorted.GetAt(v.sorted.Len() - 1 - place)
		greater, less := v.around(mirrored.code)
		from, more = v.sorted.GetAt(greater + place - less)
	}
	if place > 0 {
		skipped = v.ahead(query.Contender{Key: string(from.key()), Count: int64(from.code ^ math.MaxInt64), LeastFirst: limit < 0})
	}
	n := skip - skipped + max(limit, -limit)
	found = make([]item, 0, min(n, usualLimit))
	for more && len(found) < n {
		v.sorted.Ascend(from, func(it item) bool {
			inOrder := limit >= 0 || it.code == from.code
			if inOrder && v.shows(it) {
				found = append(found, it)
			}
			return inOrder && len(found) < n
		})
		last, ok := v.lastBelow(from.code)
		from, more = leastOf(last.code), ok && limit < 0
	}
	return found, skipped
}

// around counts the sorted items whose counts are greater, and less, than that of a code.
func (t *tree) around(code uint64) (greater, less int) {
	return t.leading(func(it item) bool { return it.code < code }), t.sorted.Len() - t.leading(func(it item) bool { return it.code <= code })
}

func (t *tree) lastBelow(code uint64) (last item, ok bool) {
	t.sorted.Descend(leastOf(code), func(it item) bool {
		last, ok = it, it.code < code
		return !ok
	})
	return last, ok
}

// ahead counts the sorted items that the call sees before a contender.
func (v *view) ahead(c query.Contender) int {
	own := item{codeOfCount(c.Count), newItem([]byte(c.Key), entry.Entry{}).record}
	n := v.leading(func(it item) bool { return it.before(own) })
	if c.LeastFirst {
		greater, less := v.around(own.code)
		n += less - greater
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
