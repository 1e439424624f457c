package index

import (
	"github.com/tidwall/btree"

	"tagalong/guest/entry"
	"tagalong/internal/function"
)

// order is what an index sorts by.
type order uint8

const (
	byCount order = iota
	byPosition
)

// subject says which of a group's indexes is meant.
type subject struct {
	prefix string
	order  order
}

// bytesOf is what an entry adds to a tree.
func (o order) bytesOf(key []byte, e entry.Entry) int64 {
	bytes := itemBytes + int64(recordBytes(key, e))
	if o == byPosition {
		bytes += spotBytes
	}
	if o.sortsByEndToo(e) {
		bytes *= 2
	}
	if e.Expires != 0 {
		bytes += endBytes
	}
	return bytes
}

func (o order) sortsByEndToo(e entry.Entry) bool { return o == byCount && e.Expires != 0 }

type items = btree.BTreeG[item]

// tree is an index of all that a slot holds under a prefix, whether it has ended or not.
type tree struct {
	order    order
	sorted   *items
	unsorted *items // those that have no code, and which every query is shown
	ending   *items // the sorted counters that have an end, by that
	sizes    sizes
	bytes    int64
}

func newTree(o order) *tree {
	empty := func() *items { return btree.NewBTreeGOptions(item.before, btree.Options{Degree: 16, NoLocks: true}) }
	return &tree{order: o, sorted: empty(), unsorted: empty(), ending: empty(), sizes: sizes{byEnd: new(btree.Map[int64, function.Size])}}
}

// snapshot gives a tree that another goroutine may read. This one copies each node before it next changes it.
func (t *tree) snapshot() *tree {
	return &tree{t.order, t.sorted.Copy(), t.unsorted.Copy(), t.ending.Copy(), sizes{t.sizes.all, t.sizes.byEnd.Copy()}, t.bytes}
}

func (t *tree) len() int { return t.sorted.Len() + t.unsorted.Len() }

// change replaces an item. Either has no record if the key is absent.
type change struct{ old, next item }

// apply may be given changes that the tree has seen, as long as all later ones follow.
func (t *tree) apply(ch change) {
	note := func(in *items, it item, sign int) {
		if t.bytes += int64(sign) * it.bytes(); in != t.ending {
			t.count(it, sign)
		}
	}
	t.places(ch.old, func(in *items, it item) {
		if gone, ok := in.Delete(it); ok {
			note(in, gone, -1)
		}
	})
	t.places(ch.next, func(in *items, it item) {
		note(in, it, 1)
		if gone, ok := in.Set(it); ok {
			note(in, gone, -1)
		}
	})
}

// places visits the parts of the tree where an item belongs, with its code there.
func (t *tree) places(it item, visit func(in *items, it item)) {
	if it.record == nil {
		return
	}
	var ok bool
	if t.order == byCount {
		it.code, ok = countCode(it.entry())
	} else {
		var exact spot
		it.code, exact, ok = positionCode(it.entry())
		if ok {
			it = it.at(exact)
		}
	}
	if !ok {
		visit(t.unsorted, it)
		return
	}
	if visit(t.sorted, it); t.order.sortsByEndToo(it.entry()) {
		it.code = uint64(it.entry().Expires)
		visit(t.ending, it)
	}
}
