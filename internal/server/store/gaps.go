package store

import (
	"bytes"
	"maps"
	"slices"
)

// A gap is a range that a layer has deleted. It hides the older layer and Pebble, and is older than any of its own layer's keys in it.
// So a turn that drops a slot reads nothing from the disk: what Pebble holds there is looked up when the layer retires.
type gap struct {
	from, to []byte
	number   int // among its layer's, from one
}

func (g *gap) has(key []byte) bool {
	return string(g.from) <= string(key) && string(key) < string(g.to)
}

type gaps struct {
	narrow map[family]gap // the first within each family, such as a dropped slot
	wide   []gap          // any other. Each read looks at all of them
	count  int
}

// What a gap counts for in its layer's size. The second overstates, to keep their number small.
const narrowGapBytes, wideGapBytes = 256, 64 << 10

func (l *layer) deleteRange(from, to []byte) {
	var c cursor
	for c.start(l.live(), from, to); c.key != nil; c.next() {
		l.apply(opDelete, c.key, nil)
	}
	l.mu.Lock()
	defer l.endWriting()
	l.gapped.Store(true)
	l.gaps.count++
	g, f := gap{bytes.Clone(from), bytes.Clone(to), l.gaps.count}, familyOf(from)
	if _, taken := l.gaps.narrow[f]; taken || f != familyOf(to) {
		l.gaps.wide, l.bytes = append(l.gaps.wide, g), l.bytes+wideGapBytes
	} else {
		l.gaps.narrow[f], l.bytes = g, l.bytes+narrowGapBytes
	}
}

// gapAt gives the end of a gap that the key is in.
func (m moment) gapAt(key []byte) (to []byte, found bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g, ok := m.gaps.narrow[familyOf(key)]; ok && g.number <= m.lastGap && g.has(key) {
		return g.to, true
	}
	for _, g := range m.gaps.wide {
		if g.number <= m.lastGap && g.has(key) {
			return g.to, true
		}
	}
	return nil, false
}

// mayTouch reports whether any gap may overlap a range. It needs the layer's lock.
func (g *gaps) mayTouch(from, to []byte) bool {
	overlaps := func(g gap) bool { return string(g.from) < string(to) && string(from) < string(g.to) }
	first, last := familiesOf(from, to)
	return first != last || overlaps(g.narrow[first]) || slices.ContainsFunc(g.wide, overlaps)
}

// gapAt gives the end of a gap, in any of the cursors' layers, that the key is in.
func gapAt(cursors []cursor, key []byte) (to []byte, found bool) {
	for i := 0; i < len(cursors) && !found; i++ {
		if c := &cursors[i]; c.gapped {
			to, found = c.gapAt(key)
		}
	}
	return to, found
}

// narrowInOrder is for a layer that is no longer written.
func (g *gaps) narrowInOrder() []gap {
	return slices.SortedFunc(maps.Values(g.narrow), func(a, b gap) int { return bytes.Compare(a.from, b.from) })
}
