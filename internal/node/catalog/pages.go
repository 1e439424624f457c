package catalog

import (
	"cmp"
	"slices"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// pageBytes keeps an answer well within a frame, however many versions have been deployed.
const pageBytes = 2 << 20

type pull struct{ Since uint64 }

func (*pull) Kind() wire.Kind      { return wire.Pull }
func (p *pull) Code(c *wire.Coder) { wire.Uint(c, &p.Since) }

// changes are the first entries after a version, of a catalog whose last is Head.
type changes struct {
	Since, Head uint64
	Entries     []entry
}

func (*changes) Kind() wire.Kind { return wire.Changes }
func (m *changes) Code(c *wire.Coder) {
	wire.Uint(c, &m.Since)
	wire.Uint(c, &m.Head)
	wire.Slice(c, &m.Entries)
}

// pageOf takes entries in the order of their versions. The first always fits.
func pageOf(since, head uint64, entries []entry) *changes {
	return pageBy(since, head, entries, func(e entry) entry { return e })
}

func pageBy(since, head uint64, entries []entry, whole func(entry) entry) *changes {
	page := &changes{Since: since, Head: head}
	for n, bytes := 0, 0; n < len(entries) && bytes < pageBytes; n++ {
		e := whole(entries[n])
		page.Entries, bytes = append(page.Entries, e), bytes+len(e.Name)+len(e.Value)
	}
	return page
}

// stored gives an entry with its value.
func (k *Catalog) stored(e entry) entry {
	if strings.HasPrefix(e.Name, functionNames) {
		value, _ := k.Disk.Get(keyspace.Catalog.Key(e.Name))
		wire.MustDecode(slices.Clone(value), &e)
	}
	return e
}

func byVersion(a, b entry) int { return cmp.Compare(a.Version, b.Version) }

// received is the version that the next page must follow.
func (k *Catalog) received() uint64 {
	if staged := k.staged.Entries; len(staged) > 0 {
		return staged[len(staged)-1].Version
	}
	return k.Links.CatalogVersion
}

func (k *Catalog) pullFrom(peer member.ID, _ uint64) {
	if now := k.Now(); now >= k.pullAt && k.Links.Started() {
		k.pullAt = now + pullEvery
		k.Links.Send(peer, &pull{k.received()})
	}
}

func (k *Catalog) onPull(from frames.Sender, p *pull) {
	first, _ := slices.BinarySearchFunc(k.entries, entry{Version: p.Since + 1}, byVersion)
	k.Links.Send(from.ID, pageBy(p.Since, k.Links.CatalogVersion, k.entries[first:], k.stored))
}

// apply uses no page until it has all, up to the highest head that one was cut from: a page lacks the entries that later ones have replaced.
func (k *Catalog) apply(m *changes) {
	received := k.received()
	page := slices.DeleteFunc(m.Entries, func(e entry) bool { return e.Version <= received })
	if m.Since > received || len(page) == 0 {
		return
	}
	k.staged.Entries, k.staged.Head, k.pullAt = append(k.staged.Entries, page...), max(k.staged.Head, m.Head), 0
	if k.received() < k.staged.Head {
		return
	}
	news := k.staged.Entries
	k.staged = changes{}
	if !k.takeVersion(news) {
		return
	}
	for i := range news {
		k.Disk.Set(keyspace.Catalog.Key(news[i].Name), wire.Encode(&news[i]))
	}
	k.written = k.Dirty()
	k.add(news)
	k.checkMembership()
}
