package mesh

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
)

// A folder that is copied back has other files than those that it was written in, and so can tell by itself that it may be old.
// It then does without nobody's word, which is safe however many disks go back. Only a snapshot of a whole volume escapes this.

// Copied reports whether the disk's files aren't those that its fellow voters last vouched for.
func (m *Mesh) Copied() bool { return m.copied }

func (m *Mesh) openBirth() {
	var stored uint64
	if value, ok := m.Disk.Get(keyspace.Birth.Start()); ok && len(value) == 8 {
		stored = binary.BigEndian.Uint64(value)
	}
	m.copied = !m.Fresh && stored != m.Host.DiskBirth() && !mutant.On("copied folder passes for its original")
	if m.Fresh || mutant.On("restart makes a copy an original") {
		m.saveBirth()
	}
}

// tickBirth makes a copy the original, once every fellow voter has vouched for it.
func (m *Mesh) tickBirth() {
	awaited := func(p *peer) bool { return p.met && !p.diskless && !p.cleared && p.id != m.Self }
	if m.copied && !slices.ContainsFunc(m.known, awaited) && !mutant.On("copy never becomes an original") {
		m.copied = false
		m.saveBirth()
		m.DirtyAtLeisure()
	}
}

func (m *Mesh) saveBirth() {
	m.Disk.Set(keyspace.Birth.Start(), binary.BigEndian.AppendUint64(nil, m.Host.DiskBirth()))
}
