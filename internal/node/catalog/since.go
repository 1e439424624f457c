package catalog

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// recentNames are those of the entries that this node has lately put in the root, by version. They are hints: a put may never have committed.
type recentNames [256]string

func (n *recentNames) of(version uint64) *string { return &n[version%uint64(len(n))] }

// since gives the root's first entries after a version. Every change is followed by such reads, and the root has two entries for each node.
// So it starts from this node's copy, and reads all the entries only if it can't name those that the copy lacks.
func (k *Catalog) since(r root, version uint64) function.Outcome {
	head := r.head()
	if head <= version {
		return function.Outcome{Result: wire.Encode(pageOf(r.disk, version, head, nil))}
	}
	if latest, ok := r.allAfter(k.Links.CatalogVersion); ok {
		return k.sealedPage(r, version, append(k.unreplaced(latest), latest))
	}
	var all []entry
	damaged := false
	r.Scan(entryKeys, "", func(_, stored []byte) bool {
		e := decodeEntry(stored)
		if e.summarize(); e.Version <= version {
			e.Value = nil
		}
		all, damaged = append(all, e), e.Version == 0
		return !damaged
	})
	if damaged {
		return damagedRoot()
	}
	slices.SortFunc(all, byVersion)
	return k.sealedPage(r, version, [][]entry{all})
}

// allAfter gives an entry for each version from one up to the head, if the recent names lead to them all.
func (r root) allAfter(version uint64) (entries []entry, ok bool) {
	head := r.head()
	for v := version + 1; v <= head; v++ {
		stored, _ := r.Get(entryKeys + *r.recent.of(v))
		e := decodeEntry(stored)
		if e.Version != v {
			return nil, false
		}
		e.summarize()
		entries = append(entries, e)
	}
	return entries, version <= head
}

// sealedPage takes all the root's entries, in runs.
func (k *Catalog) sealedPage(r root, since uint64, runs [][]entry) function.Outcome {
	var news []entry
	for _, run := range runs {
		news = append(news, after(run, since)...)
	}
	page := pageOf(r.disk, since, r.head(), news)
	page.Seal = k.Authority.Sign(digest(runs))
	return function.Outcome{Result: wire.Encode(page)}
}
