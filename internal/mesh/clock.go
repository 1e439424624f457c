package mesh

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
)

// clock corrects a wrong wall clock by the median of the regionals'. Timers, expiry and the forgetting of request IDs use it; safety doesn't.
// Edges have no vote: neighbours tend to be wrong together.
type clock struct {
	readings []reading // the latest from each of a few regionals
	// The median of those and this node's own is its own, if that lies between these, and otherwise the nearer of them.
	earliest, latest int64
}

type reading struct {
	peer member.ID
	zero int64 // the peer's Unix nanoseconds when this node's monotonic clock read zero
}

const (
	clockPeers     = 8
	clockTolerance = time.Second
)

func (m *Mesh) compareClocks(id member.ID, theirs time.Time) {
	m.readings = slices.DeleteFunc(m.readings, func(r reading) bool { return r.peer == id })
	m.readings = append(m.readings[max(0, len(m.readings)+1-clockPeers):], reading{id, theirs.UnixNano() - int64(m.Now())})
	zeros := append(make([]int64, 0, clockPeers+2), math.MinInt64, math.MaxInt64)
	for _, r := range m.readings {
		zeros = append(zeros, r.zero)
	}
	slices.Sort(zeros)
	m.earliest, m.latest = zeros[len(zeros)/2-1], zeros[(len(zeros)+1)/2]
	if !m.Regional && len(m.readings) >= 3 {
		m.earliest, m.latest = zeros[(len(zeros)-1)/2], zeros[len(zeros)/2]
	}
}

// Time is the wall clock, corrected. The median is taken afresh, so that a step of this node's clock never shows.
func (m *Mesh) Time() time.Time {
	wall := m.Clock.Wall()
	if len(m.readings) == 0 {
		return wall
	}
	zero := wall.UnixNano() - int64(m.Now())
	if offset := time.Duration(min(max(zero, m.earliest), m.latest) - zero); offset.Abs() >= clockTolerance {
		return wall.Add(offset)
	}
	return wall
}
