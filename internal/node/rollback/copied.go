package rollback

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
)

// A folder that is copied back has other files than those that it was written in, and so can tell by itself that it may be old.
// It then does without nobody's word. The only witness of one copy may be another, so its seats also survey their groups (package core).

// Copied reports whether the disk's files aren't those that its fellow voters last vouched for.
func (g *Guard) Copied() bool { return g.copied }

// Restored is Copied, but false of a disk from the first release, which has only never had its birth recorded.
func (g *Guard) Restored() bool { return g.restored }

func (g *Guard) openBirth() {
	var stored uint64
	value, recorded := g.turns.Disk.Get(keyspace.Birth.Start())
	if len(value) == 8 {
		stored = binary.BigEndian.Uint64(value)
	}
	g.copied = !g.turns.Fresh && stored != g.turns.Host.DiskBirth() && !mutant.On("copied folder passes for its original")
	g.restored = g.copied && recorded
	if g.turns.Fresh || mutant.On("restart makes a copy an original") {
		g.saveBirth()
	}
}

// markCopied is for a disk that is behind its watermark, and so was put back within its own files.
func (g *Guard) markCopied() {
	if !mutant.On("disk behind its watermark passes for its original") {
		g.copied, g.restored = true, true
		g.turns.Disk.Set(keyspace.Birth.Start(), binary.BigEndian.AppendUint64(nil, ^g.turns.Host.DiskBirth()))
	}
}

// tickBirth makes a copy the original, once every fellow voter has vouched for it.
func (g *Guard) tickBirth() {
	awaited := func(p *peer) bool { return p.met && !p.diskless && !p.cleared && p.id != g.self }
	if g.copied && (g.Surveyed || !g.restored) && !slices.ContainsFunc(g.peers.All, awaited) && !mutant.On("copy never becomes an original") {
		g.copied, g.restored = false, false
		g.saveBirth()
		g.turns.DirtyLazily()
	}
}

func (g *Guard) saveBirth() {
	g.turns.Disk.Set(keyspace.Birth.Start(), binary.BigEndian.AppendUint64(nil, g.turns.Host.DiskBirth()))
}
