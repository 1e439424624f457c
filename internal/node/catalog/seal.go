package catalog

import (
	"bufio"
	"crypto/sha256"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
)

// The root seals each version: it signs a hash of all the entries. A node takes news from an edge only if that brings its copy to a sealed version,
// so a stolen edge can neither make an entry up nor leave one out. Nor can it keep a node behind, or in doubt, since that then asks a regional.

// behindFor is how long a node waits for its peers to hand over a version that one has shown.
const behindFor = time.Second

var sealRecord = keyspace.Identity.Key("seal")

type sealing struct {
	seal       []byte // of this copy. One that an earlier release stored has none
	shown      uint64 // the highest version that peers had shown when a read of the root began, until one succeeds
	upToDateAt time.Duration
}

// digest takes runs of entries, in the order of their versions.
func digest(runs [][]entry) []byte {
	hash := sha256.New()
	sums := bufio.NewWriter(hash)
	for _, run := range runs {
		for i := range run {
			_, _ = sums.Write(run[i].sum[:])
		}
	}
	_ = sums.Flush() // a hash never fails
	return hash.Sum(nil)
}

// digestWith is the digest of this copy as some news would leave it.
func (k *Catalog) digestWith(news []entry) []byte { return digest(append(k.unreplaced(news), news)) }

func (k *Catalog) onChanges(from member.ID, m *changes) {
	if k.Links.IsRegional(from) || mutant.On("an edge's catalog needs no seal") {
		if k.apply(m); len(m.Entries) == 0 && k.newestShown() > k.Links.CatalogVersion {
			k.Refresh(nil) // only the root can say that there is no such version
		}
		return
	}
	news := slices.DeleteFunc(m.Entries, func(e entry) bool { return e.Version <= k.Links.CatalogVersion })
	if len(news) == 0 {
		return
	}
	for i := range news {
		news[i].summarize()
	}
	if k.Authority.Verify(k.digestWith(news), m.Seal) {
		k.pullAt = 0
		k.install(news, m.Seal)
	} else {
		k.Log.Warn("ignoring changes to the catalog that the root has not sealed", "peer", k.Links.Name(from))
	}
}

// newestShown is the highest version that a peer has shown, unless the root has since been found to lack it.
func (k *Catalog) newestShown() uint64 { return max(k.shown, k.Links.NewestCatalog) }

func (k *Catalog) catchUp() {
	if now := k.Now(); k.newestShown() <= k.Links.CatalogVersion {
		k.upToDateAt = now
	} else if now-k.upToDateAt > behindFor && !mutant.On("a node waits for the peer that is ahead") {
		k.upToDateAt = now
		k.pullFromRegional()
	}
}

func (k *Catalog) pullFromRegional() {
	regionals := slices.DeleteFunc(slices.Clone(k.Members()), func(m member.Member) bool {
		return m.Kind != member.Regional || m.Standing == member.Removed || m.ID == k.Self
	})
	if len(regionals) > 0 {
		k.Links.Send(regionals[k.Rand.IntN(len(regionals))].ID, &pull{k.received()})
	}
}
