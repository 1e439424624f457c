package mesh

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

// Testimony is kept only by those who rely on a vote, and they may all be out, or put back themselves. But every frame says
// how far its sender's disk is synced, so any node that has heard from a disk can expose an older copy of it.
// No vote waits for a sighting to be stored: it is written now and then, and rides on some other sync.

const saveSightingsEvery = time.Second

// sighting is the latest state of a peer's disk that any frame has shown.
type sighting struct {
	incarnation uint32
	run         uint64
	mark        turn.Mark
}

func (s *sighting) Code(c *wire.Coder) {
	wire.Uint(c, &s.incarnation)
	wire.Fixed64(c, &s.run)
	wire.Uint(c, &s.mark)
}

func (m *Mesh) openSightings() {
	m.Disk.Scan(keyspace.Sightings.Start(), keyspace.Sightings.End(), func(key, value []byte) bool {
		id, _ := keyspace.Split(key)
		p := m.peer(member.ID(id))
		wire.MustDecode(value, &p.sighting)
		p.savedSighting = p.sighting
		return true
	})
}

// sight lets a new run replace what an earlier one has shown only once that has been put to it, as its pass proves.
func (s *standing) sight(h *header) {
	seen, t := &s.sighting, &s.testimony
	switch {
	case h.incarnation == seen.incarnation && h.run == seen.run:
		seen.mark = max(seen.mark, h.mark)
	case h.incarnation < seen.incarnation:
	case h.incarnation > seen.incarnation, h.run == t.passRun && h.pass == t.pass, mutant.On("new run wipes a sighting"):
		*seen = sighting{h.incarnation, h.run, h.mark}
	}
}

func (m *Mesh) tickSightings() {
	if now := m.Now(); now >= m.saveSightingsAt {
		m.saveSightingsAt = now + saveSightingsEvery
		m.saveSightings()
	}
}

func (m *Mesh) saveSightings() {
	for _, p := range m.known {
		if p.sighting != p.savedSighting && !mutant.On("sighting isn't stored") {
			p.savedSighting = p.sighting
			m.set(keyspace.Sightings, uint64(p.id), &p.sighting)
		}
	}
}

// exposedBy reports whether a peer has seen a state of this disk that the disk doesn't hold.
func (m *Mesh) exposedBy(seen sighting) bool {
	if seen.incarnation != m.Incarnation || m.Incarnation == 0 || seen.mark == 0 || mutant.On("old disk goes unnoticed") {
		return false
	}
	reached, known := m.Reached(seen.run)
	return !known || reached < seen.mark
}
