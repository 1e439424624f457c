package rollback

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A stolen edge could make up a later state of any disk. So each frame's run and mark come with a tag, under a key that
// only the disk has, and stored count must show that tag. The key is stored before the first frame leaves, so every copy has it.
//
// But a disk from a release without tags makes its key at its next start. It can't check what its peers saw of that release,
// nor, if it is an old copy, the tags of its original. It takes that on trust from each peer that may have it, until the peer has vouched.

// summonsLasts is how long, once such a disk's restart is published, it believes edges that it doesn't remember.
const summonsLasts = 10 * time.Minute

var tagKeyRecord = keyspace.Identity.Key("tags")

// tagKey is stored.
type tagKey struct {
	secret    [2]uint64
	late      bool        // the disk is older than its key
	summoning bool        // see summonsLasts
	unheard   []member.ID // that it had met by then, and that have not vouched since
}

func (k *tagKey) Code(c *wire.Coder) {
	wire.Fixed64(c, &k.secret[0])
	wire.Fixed64(c, &k.secret[1])
	wire.Flags(c, &k.late, &k.summoning)
	wire.Each(c, &k.unheard, wire.Fixed32)
}

type tags struct {
	tagKey
	cipher cipher.Block // on one block, it is a MAC
	block  [aes.BlockSize]byte
	mark   turn.Mark // of this run, whose tag is the last
	last   uint64
}

// openTags follows openStoredCount.
func (g *Guard) openTags() {
	t := &g.tags
	if value, ok := g.turns.Disk.Get(tagKeyRecord); ok && !mutant.On("each run has its own key") {
		wire.MustDecode(value, &t.tagKey)
	} else {
		late := !g.turns.Fresh && !ok
		t.tagKey = tagKey{secret: [2]uint64{g.turns.Rand.Uint64(), g.turns.Rand.Uint64()}, late: late, summoning: late}
		for _, p := range g.peers.All {
			if late && p.met {
				t.unheard = append(t.unheard, p.id)
			}
		}
		g.saveTagKey()
	}
	t.cipher, _ = aes.NewCipher(t.fill(t.secret[0], t.secret[1])) // the size is right
}

func (g *Guard) saveTagKey() { g.turns.Disk.Set(tagKeyRecord, wire.Encode(&g.tags.tagKey)) }

func (t *tags) fill(a, b uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(t.block[:0], a), b)
}

func (t *tags) of(run uint64, mark turn.Mark) uint64 {
	t.cipher.Encrypt(t.block[:], t.fill(run, uint64(mark)))
	return binary.LittleEndian.Uint64(t.block[:])
}

// Tag implements frames.Gate.
func (g *Guard) Tag(mark turn.Mark) uint64 {
	t := &g.tags
	if t.mark != mark {
		t.mark, t.last = mark, t.of(g.turns.Run, mark)
	}
	return t.last
}

// believes reports whether a peer has really seen a state of this disk, or must be taken at its word.
func (g *Guard) believes(p *peer, seen seenCount) bool {
	t := &g.tags
	switch {
	case seen.tag == t.of(seen.run, seen.mark), mutant.On("any mark exposes a disk"):
		return true
	case !t.late:
		return false
	case g.net.IsRegional(p.id):
		return !mutant.On("a regional's word needs a tag")
	case p.vouched && !mutant.On("an edge takes back its word"):
		return false
	}
	return t.summoning && !mutant.On("a forgotten witness needs a tag") || slices.Contains(t.unheard, p.id) && !mutant.On("an absent witness needs a tag")
}

// tickTags narrows whose word needs no tag.
func (g *Guard) tickTags() {
	t, h := &g.tags, &g.hearing
	unheard, summoning := len(t.unheard), t.summoning
	t.unheard = slices.DeleteFunc(t.unheard, func(id member.ID) bool { return g.peer(id).vouched && !mutant.On("a witness never needs a tag") })
	if h.published && g.turns.Now()-h.publishedAt > summonsLasts && !mutant.On("a stranger never needs a tag") {
		t.summoning = false
	}
	if len(t.unheard) != unheard || t.summoning != summoning {
		g.saveTagKey()
		g.turns.DirtyLazily()
	}
}
