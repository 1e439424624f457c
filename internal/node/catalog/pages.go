package catalog

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"tagalong/internal/env"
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
	Seal        []byte // of Head
}

func (*changes) Kind() wire.Kind { return wire.Changes }
func (m *changes) Code(c *wire.Coder) {
	wire.Uint(c, &m.Since)
	wire.Uint(c, &m.Head)
	wire.Slice(c, &m.Entries)
	wire.Bytes(c, &m.Seal)
}

// pageOf takes entries in the order of their versions. The first always fits.
func pageOf(disk env.Reader, since, head uint64, entries []entry) *changes {
	page := &changes{Since: since, Head: head}
	for n, bytes := 0, 0; n < len(entries) && bytes < pageBytes; n++ {
		e := stored(disk, entries[n])
		page.Entries, bytes = append(page.Entries, e), bytes+len(e.Name)+len(e.Value)
	}
	return page
}

// stored gives an entry with its value.
func stored(disk env.Reader, e entry) entry {
	if e.Value == nil && strings.HasPrefix(e.Name, functionNames) {
		value, _ := disk.Get(keyspace.Catalog.Key(e.Name))
		wire.MustDecode(slices.Clone(value), &e)
	}
	return e
}

func byVersion(a, b entry) int { return cmp.Compare(a.Version, b.Version) }

// after gives those of some entries, in the order of their versions, that follow one.
func after(entries []entry, version uint64) []entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Version > version }):]
}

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
		since := k.Links.CatalogVersion
		if k.Links.IsRegional(peer) {
			since = k.received()
		}
		k.Links.Send(peer, &pull{since})
	}
}

// onPull at an edge sends only what its seal can prove: all the news at once.
func (k *Catalog) onPull(from frames.Sender, p *pull) {
	if k.longPages.putsOff(k, from.ID, p.Since) {
		return
	}
	news := after(k.entries, p.Since)
	page := pageOf(k.Disk, p.Since, k.Links.CatalogVersion, news)
	if page.Seal = k.seal; k.self.Kind == member.Regional || len(k.seal) > 0 && len(page.Entries) == len(news) {
		k.Links.Send(from.ID, page)
	}
}

// apply takes a regional's page. It uses none until it has all, up to the highest head that one was cut from: a page lacks the entries that later ones have replaced.
func (k *Catalog) apply(m *changes) {
	received := k.received()
	page := slices.DeleteFunc(m.Entries, func(e entry) bool { return e.Version <= received })
	if m.Since > received || len(page) == 0 {
		return
	}
	for i := range page {
		page[i].summarize()
	}
	if k.staged.Entries, k.pullAt = append(k.staged.Entries, page...), 0; m.Head >= k.staged.Head {
		k.staged.Head, k.staged.Seal = m.Head, m.Seal
	}
	if k.received() >= k.staged.Head {
		k.install(k.staged.Entries, k.staged.Seal)
	}
}

func (k *Catalog) install(news []entry, seal []byte) {
	if k.staged = (changes{}); !k.takeVersion(news) {
		return
	}
	k.seal = slices.Clone(seal)
	k.Disk.Set(sealRecord, seal)
	for i := range news {
		k.Disk.Set(keyspace.Catalog.Key(news[i].Name), wire.Encode(&news[i]))
	}
	k.written = k.Dirty()
	k.add(news)
	k.checkMembership()
}
