package store

import (
	"slices"
	"sort"

	"tagalong/internal/env"
)

// cache keeps the ranges of slots that have lately been read, as pages, and is written through. A call on a warm group
// so reads one block of memory, and neither a layer nor Pebble, even for a scan or for a key that doesn't exist.
type cache struct {
	below         env.Reader
	slots         map[family][]page // in order, and not overlapping
	bytes, budget int

	key, end, entries []byte // scratch
}

const (
	prefixBytes       = env.SlotPrefixBytes
	pageOverheadBytes = 96
)

func newCache(below env.Reader, budget int) cache {
	return cache{below: below, slots: map[family][]page{}, budget: budget}
}

// inSlot reports whether a key has a kind, and a slot that is a family to itself.
func inSlot(key []byte) bool {
	return len(key) > prefixBytes && key[0] == env.SlotSpace && familyOf(key)&lastSlot != lastSlot
}

func isCached(key []byte) bool { return inSlot(key) && key[prefixBytes] < env.FirstRecordKind }

// withinKind reports whether a range holds only keys of one slot and kind. Wider ones are for copying or deleting a slot.
func withinKind(from, to []byte) bool {
	if len(to) <= prefixBytes || string(from[:prefixBytes]) != string(to[:prefixBytes]) {
		return false
	}
	return to[prefixBytes] == from[prefixBytes] || len(to) == prefixBytes+1 && to[prefixBytes] == from[prefixBytes]+1
}

func (c *cache) Get(key []byte) ([]byte, bool) {
	if !isCached(key) {
		return c.below.Get(key)
	}
	value, _, _ := c.pageOf(key).find(key[prefixBytes:])
	switch {
	case value == nil:
		return nil, false
	case value[0] == large:
		return c.below.Get(key)
	}
	return value[1:], true
}

func (c *cache) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if !isCached(from) || !withinKind(from, to) {
		c.below.Scan(from, to, visit)
		return
	}
	for c.key = append(c.key[:0], from...); string(c.key) < string(to); {
		p := c.pageOf(c.key)
		for entries := p.seek(c.key[prefixBytes:]); len(entries) > 0; {
			var name, value []byte
			name, value, entries = nextEntry(entries)
			if c.key = append(c.key[:prefixBytes], name...); string(c.key) >= string(to) {
				return
			}
			if value[0] == large { // more are likely, and one scan is cheaper than a read for each
				c.below.Scan(c.key, to, visit)
				return
			}
			if !visit(c.key, value[1:]) {
				return
			}
		}
		_, end, _ := p.open()
		c.key = append(c.key[:prefixBytes], end...)
	}
}

// locate gives the place of the page that covers a name, or of the first after it.
func locate(pages []page, name []byte) (place int, covered bool) {
	place = sort.Search(len(pages), func(i int) bool {
		_, to, _ := pages[i].open()
		return string(name) < string(to)
	})
	if place == len(pages) {
		return place, false
	}
	from, _ := nextField(pages[place].data)
	return place, string(from) <= string(name)
}

// pageOf gives the page that covers a key, which is valid until the cache's next use.
func (c *cache) pageOf(key []byte) *page {
	f, name := familyOf(key), key[prefixBytes:]
	pages := c.slots[f]
	place, covered := locate(pages, name)
	if !covered {
		c.evict()
		// Most groups fit one page, so the first starts with the kind.
		if _, begun := locate(c.slots[f], name[:1]); !begun {
			c.load(key[:prefixBytes+1])
		}
		c.load(key)
		pages = c.slots[f]
		place, _ = locate(pages, name)
	}
	pages[place].used = true
	return &pages[place]
}

// load adds a page that starts at a key, unless one covers it.
func (c *cache) load(key []byte) {
	f, name := familyOf(key), key[prefixBytes:]
	pages := c.slots[f]
	place, covered := locate(pages, name)
	if covered {
		return
	}
	c.end = append(append(c.end[:0], key[:prefixBytes]...), name[0]+1)
	if place < len(pages) {
		if next, _ := nextField(pages[place].data); next[0] == name[0] {
			c.end = append(c.end[:prefixBytes], next...)
		}
	}
	to := c.end[prefixBytes:]
	c.entries = c.entries[:0]
	c.below.Scan(key, c.end, func(key, value []byte) bool {
		if len(c.entries) >= pageBytes {
			to = slices.Clone(key[prefixBytes:])
			return false
		}
		c.entries = appendEntry(c.entries, key[prefixBytes:], value)
		return true
	})
	p := newPage(name, to, c.entries)
	c.slots[f] = slices.Insert(pages, place, p)
	c.bytes += p.size()
}

func (p *page) size() int { return cap(p.data) + pageOverheadBytes }

func (c *cache) apply(op op, key, value []byte) {
	if op == opDeleteRange {
		c.forget(familiesOf(key, value))
		return
	}
	if !isCached(key) {
		return
	}
	f, name := familyOf(key), key[prefixBytes:]
	pages := c.slots[f]
	place, covered := locate(pages, name)
	if !covered {
		return
	}
	if c.entries = c.entries[:0]; op == opSet {
		c.entries = appendEntry(c.entries, name, value)
	}
	p := &pages[place]
	c.bytes -= p.size()
	p.put(name, c.entries)
	if halves := p.split(); halves != nil {
		c.slots[f] = slices.Replace(pages, place, place+1, halves...)
		c.bytes += halves[0].size() + halves[1].size()
	} else {
		c.bytes += p.size()
	}
	c.evict()
}

func (c *cache) forget(first, last family) {
	all := func(*page) bool { return true }
	if first == last {
		c.drop(first, all)
		return
	}
	for f := range c.slots {
		if first <= f && f <= last {
			c.drop(f, all)
		}
	}
}

// evict drops pages while there are too many. It starts anywhere, as a map does, and gives a page in use a second chance.
func (c *cache) evict() {
	for c.bytes > c.budget {
		for f := range c.slots {
			c.drop(f, func(p *page) (unused bool) {
				unused, p.used = !p.used, false
				return unused
			})
			if c.bytes <= c.budget {
				break
			}
		}
	}
}

func (c *cache) drop(f family, doomed func(*page) bool) {
	pages := c.slots[f]
	kept := pages[:0]
	for i := range pages {
		if p := &pages[i]; doomed(p) {
			c.bytes -= p.size()
		} else {
			kept = append(kept, *p)
		}
	}
	clear(pages[len(kept):])
	if c.slots[f] = kept; len(kept) == 0 {
		delete(c.slots, f)
	}
}
