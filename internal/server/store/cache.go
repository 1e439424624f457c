package store

import (
	"bytes"
	"slices"
	"sort"

	"tagalong/internal/env"
)

// cache keeps the ranges of slots, and of the lists of work, that have lately been read, as pages, and is written through.
// A call on a warm group so reads one block of memory, and neither a layer nor Pebble, even for a scan or for a key that doesn't exist.
type cache struct {
	below         env.Reader
	slots         byFamily[shelf]
	bytes, budget int

	key, start, end, entries []byte // scratch
}

// shelf is a family's pages, in order and not overlapping. Most have one, which then costs no further wait for memory.
type shelf struct {
	only    [1]page
	several []page
}

func (s *shelf) pages() []page {
	switch {
	case s == nil:
		return nil
	case s.several != nil:
		return s.several
	}
	return s.only[:]
}

func (c *cache) pagesOf(f family) []page { return c.slots.get(f).pages() }

func (c *cache) setPages(f family, pages []page) {
	switch len(pages) {
	case 0:
		c.slots.remove(f)
	case 1:
		*c.slots.add(f) = shelf{only: [1]page(pages)}
	default:
		*c.slots.add(f) = shelf{several: pages}
	}
}

const (
	prefixBytes       = env.SlotPrefixBytes
	pageOverheadBytes = 128
)

func newCache(below env.Reader, budget int) cache {
	return cache{below: below, budget: budget}
}

// inSlot reports whether a key has a kind, and a slot that is a family to itself.
func inSlot(key []byte) bool {
	return len(key) > prefixBytes && key[0] == env.SlotSpace && familyOf(key)&lastSlot != lastSlot
}

// split gives the part of a key that its family shares, and the rest. It reports whether pages hold such a key.
func split(key []byte) (prefix, name []byte, cached bool) {
	switch {
	case inSlot(key):
		prefix, name = key[:prefixBytes], key[prefixBytes:]
	case len(key) > 1 && (key[0] == env.ScheduleSpace || key[0] == env.ReleaseSpace):
		prefix, name = key[:1], key[1:]
	}
	return prefix, name, name != nil && string(name) < env.ColdNames
}

// The bounds of the names that pages hold. A scan that goes further is for copying or deleting a slot.
var firstName, endOfNames = []byte{0}, []byte(env.ColdNames)

func (c *cache) Get(key []byte) ([]byte, bool) {
	_, name, cached := split(key)
	if !cached {
		return c.below.Get(key)
	}
	value, _, _ := c.pageOf(key).find(name)
	switch {
	case value == nil:
		return nil, false
	case value[0] == large:
		return c.below.Get(key)
	}
	return value[1:], true
}

func (c *cache) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix, _, cached := split(from)
	if end, within := bytes.CutPrefix(to, prefix); !cached || !within || string(end) > string(endOfNames) {
		c.below.Scan(from, to, visit)
		return
	}
	for c.key = append(c.key[:0], from...); string(c.key) < string(to); {
		p := c.pageOf(c.key)
		for entries := p.seek(c.key[len(prefix):]); len(entries) > 0; {
			var name, value []byte
			name, value, entries = nextEntry(entries)
			if c.key = append(c.key[:len(prefix)], name...); string(c.key) >= string(to) {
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
		c.key = append(c.key[:len(prefix)], end...)
	}
}

// locate gives the place of the page that covers a name, or of the first after it.
func locate(pages []page, name []byte) (place int, covered bool) {
	if len(pages) == 0 {
		return 0, false
	}
	place = sort.Search(len(pages)-1, func(i int) bool {
		_, to, _ := pages[i].open()
		return string(name) < string(to)
	})
	pages[place].warm()
	from, to, _ := pages[place].open()
	if string(name) >= string(to) {
		return place + 1, false
	}
	return place, string(from) <= string(name)
}

// pageOf gives the page that covers a key, which is valid until the cache's next use.
func (c *cache) pageOf(key []byte) *page {
	f := familyOf(key)
	prefix, name, _ := split(key)
	pages := c.pagesOf(f)
	place, covered := locate(pages, name)
	if !covered {
		// Most groups fit one page, and so do most kinds of the others.
		if c.evict(); len(pages) == 0 {
			c.load(prefix, firstName)
		}
		c.load(prefix, name[:1])
		c.load(prefix, name)
		pages = c.pagesOf(f)
		place, _ = locate(pages, name)
	}
	pages[place].used = true
	return &pages[place]
}

// load adds a page that starts at a name, unless one covers it.
func (c *cache) load(prefix, name []byte) {
	f := familyOf(prefix)
	pages := c.pagesOf(f)
	place, covered := locate(pages, name)
	if covered {
		return
	}
	to := endOfNames
	if place < len(pages) {
		to, _ = nextField(pages[place].data)
	}
	c.start, c.end = append(append(c.start[:0], prefix...), name...), append(append(c.end[:0], prefix...), to...)
	c.entries = c.entries[:0]
	c.below.Scan(c.start, c.end, func(key, value []byte) bool {
		if len(c.entries) >= pageBytes {
			to = slices.Clone(key[len(prefix):])
			return false
		}
		c.entries = appendEntry(c.entries, key[len(prefix):], value)
		return true
	})
	p := newPage(name, to, c.entries)
	c.setPages(f, slices.Insert(pages, place, p))
	c.bytes += p.size()
}

func (p *page) size() int { return cap(p.data) + pageOverheadBytes }

func (c *cache) apply(op op, key, value []byte) {
	if op == opDeleteRange {
		c.forget(familiesOf(key, value))
		return
	}
	_, name, cached := split(key)
	if !cached {
		return
	}
	f := familyOf(key)
	pages := c.pagesOf(f)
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
	c.bytes += p.size()
	if halves := p.split(); halves != nil {
		c.replace(f, place, place+1, halves...)
	} else if op == opDelete && place+1 < len(pages) {
		if joined, ok := p.yieldTo(&pages[place+1]); ok {
			c.replace(f, place, place+2, joined)
		}
	}
	c.evict()
}

func (c *cache) replace(f family, from, to int, with ...page) {
	for _, p := range c.pagesOf(f)[from:to] {
		c.bytes -= p.size()
	}
	for _, p := range with {
		c.bytes += p.size()
	}
	c.setPages(f, slices.Replace(c.pagesOf(f), from, to, with...))
}

func (c *cache) forget(first, last family) {
	all := func(*page) bool { return true }
	if first == last {
		c.drop(first, all)
		return
	}
	for _, f := range slices.Collect(c.slots.all) {
		if first <= f && f <= last {
			c.drop(f, all)
		}
	}
}

// evict drops pages while there are too many. It takes slots at random, and gives a page in use a second chance.
// Only so many get one, since all are in use when the cache first fills, and a pass over them would hold up its turn.
func (c *cache) evict() {
	for chances := 256; c.bytes > c.budget; {
		c.drop(c.slots.any(), func(p *page) (unused bool) {
			if p.used {
				chances--
			}
			unused, p.used = !p.used || chances < 0, false
			return unused
		})
	}
}

func (c *cache) drop(f family, doomed func(*page) bool) {
	pages := c.pagesOf(f)
	if pages == nil {
		return
	}
	kept := pages[:0]
	for i := range pages {
		if p := &pages[i]; doomed(p) {
			c.bytes -= p.size()
		} else {
			kept = append(kept, *p)
		}
	}
	clear(pages[len(kept):])
	c.setPages(f, kept)
}
