package mesh

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// clock corrects a wrong wall clock by the median of its peers'. Timers and the forgetting of request IDs use it; safety doesn't.
type clock struct {
	readings []reading // the latest from each of a few peers
	offset   time.Duration
}

type reading struct {
	peer member.ID
	zero time.Time // the peer's wall time when this node's monotonic clock read zero
}

const (
	clockPeers     = 8
	clockTolerance = time.Second
)

func (m *Mesh) compareClocks(id member.ID, theirs time.Time) {
	now := m.Now()
	m.readings = slices.DeleteFunc(m.readings, func(r reading) bool { return r.peer == id })
	m.readings = append(m.readings[max(0, len(m.readings)+1-clockPeers):], reading{id, theirs.Add(-now)})
	zero, offsets := m.Clock.Wall().Add(-now), make([]time.Duration, 1, clockPeers+1)
	for _, r := range m.readings {
		offsets = append(offsets, r.zero.Sub(zero))
	}
	slices.Sort(offsets)
	// Of two middle values, the one nearer to this node's own clock.
	low, high := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	if m.offset = max(low, min(high, 0)); m.offset.Abs() < clockTolerance {
		m.offset = 0
	}
}

// Time is the wall clock, corrected.
func (m *Mesh) Time() time.Time { return m.Clock.Wall().Add(m.offset) }
