package index

import (
	"bytes"
	"slices"
	"strings"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// view is a tree as one query sees it: at the call's time, and under the writes that its slot doesn't hold.
type view struct {
	*tree
	layers state.Layers
	now    int64
	over   map[string]entry.Entry    // a deleted key has nil for its bytes
	hidden *map[string]function.Size // see sizeUnder
	exert  func(keys, bytes int)
}

func newView(u *use, layers state.Layers, now int64, span function.Span) *view {
	v := &view{tree: u.tree, hidden: &u.hidden, layers: layers, now: now, exert: span.Exert}
	for key, e := range span.Written {
		if strings.HasPrefix(key, span.Prefix) {
			v.cover(key, e)
		}
	}
	if !mutant.On("index overlooks pending writes") {
		layers.Pending(span.Prefix, v.cover)
	}
	*span.Size = v.size()
	return v
}

// cover lays a write over the tree, but under those that are there.
func (v *view) cover(key string, e entry.Entry) {
	if v.exert(2, len(key)+len(e.Bytes)); v.over == nil {
		v.over = map[string]entry.Entry{}
	}
	if _, covered := v.over[key]; !covered {
		v.over[key] = e
	}
}

// shows reports whether the call sees an item.
func (v *view) shows(it item) bool {
	v.exert(1, len(it.key()))
	if _, covered := v.over[string(it.key())]; covered {
		return false
	}
	ended := it.entry().Ended(v.now)
	if ended {
		v.layers.MeetEnd()
	}
	return !ended
}

// with gives a scan of some sorted items, after all that the tree can't judge. Those may be unfit, so they come in the order of their keys.
func (v *view) with(chosen []item) query.Scan {
	var others []item
	for key, e := range v.over {
		if e.Bytes != nil && !e.Ended(v.now) {
			others = append(others, newItem([]byte(key), e))
		}
	}
	v.unsorted.Scan(func(it item) bool {
		if v.shows(it) {
			others = append(others, it)
		}
		return true
	})
	slices.SortFunc(others, func(a, b item) int { return bytes.Compare(a.key(), b.key()) })
	return func(visit func([]byte, entry.Entry) bool) {
		for _, part := range [...][]item{others, chosen} {
			for _, it := range part {
				if v.exert(0, len(it.record)); !visit(it.key(), it.entry()) {
					return
				}
			}
		}
	}
}
