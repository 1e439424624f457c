package index

import (
	"github.com/tidwall/btree"

	"tagalong/guest/entry"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// endBytes is about the most that an item with an end adds to a census.
const endBytes = 48

// sizes sums a tree's items, so that a query can tell what a scan would have passed.
type sizes struct {
	all   function.Size
	byEnd *btree.Map[int64, function.Size]
}

// count adds an item, or with a sign of -1 takes it away.
func (t *tree) count(it item, sign int) {
	size, end := function.SizeOf(it.key(), it.entry()), it.entry().Expires
	if t.sizes.all.Add(size, sign); end == 0 {
		return
	}
	t.bytes += int64(sign) * endBytes
	ending, _ := t.sizes.byEnd.Get(end)
	if ending.Add(size, sign); ending.Keys == 0 {
		t.sizes.byEnd.Delete(end)
	} else {
		t.sizes.byEnd.Set(end, ending)
	}
}

// size is that of all that the call sees.
func (v *view) size() function.Size {
	size := v.sizes.all
	v.sizes.byEnd.Scan(func(end int64, ending function.Size) bool {
		ended := entry.Entry{Expires: end}.Ended(v.now)
		if ended {
			v.exert(0, endBytes)
			size.Add(ending, -1)
		}
		return ended
	})
	for key, e := range v.over {
		if size.Add(v.sizeUnder(key), -1); e.Bytes != nil && !e.Ended(v.now) {
			size.Add(function.SizeOf(key, e), 1)
		}
	}
	return size
}

// sizeUnder is that of what a write hides. A run reads it only once.
func (v *view) sizeUnder(key string) function.Size {
	size, known := (*v.hidden)[key]
	if known {
		return size
	}
	if e, ok := (state.Values{Keys: v.layers.Base, Now: v.now}).Entry(key); ok {
		size = function.SizeOf(key, e)
	}
	if v.exert(2, size.ValueBytes); *v.hidden == nil {
		*v.hidden = map[string]function.Size{}
	}
	(*v.hidden)[key] = size
	return size
}
