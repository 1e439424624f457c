package index

import (
	"container/heap"
	"math"
	"math/bits"
	"sort"

	"tagalong/guest/entry/query"
)

// slack is more than codes and rounding can make two chords differ by. A search keeps all that come so close to its last.
const slack = 50.0 / query.EarthRadius

// search looks for the nearest items. It halves crowded cells, takes the nearer half first, and passes over those out of reach.
type search struct {
	*view
	centre
	limit   int
	reach   float64 // the radius, until it has found enough within less
	nearest chords
	found   []item
	chords  []float64 // of those
}

// nearest gives the items that may be among the nearest limit in a circle.
func (v *view) nearest(circle query.Circle, limit int) []item {
	if limit <= 0 {
		return nil
	}
	room := min(limit, usualLimit)
	s := &search{
		view: v, centre: centreOf(circle), limit: limit, reach: math.Sin(min(float64(circle.Radius)/query.EarthRadius, math.Pi)/2) + slack,
		nearest: chords{make([]float64, 0, room)}, found: make([]item, 0, 2*room), chords: make([]float64, 0, 2*room),
	}
	s.visit(0, math.MaxUint64)
	s.trim()
	return s.found
}

func (s *search) visit(first, last uint64) {
	var few [24]item
	n := 0
	s.sorted.Ascend(leastOf(first), func(it item) bool {
		if it.code <= last {
			few[n] = it
			n++
		}
		return it.code <= last && n < len(few)
	})
	if s.exert(n/4, 0); n < len(few) {
		for _, it := range few[:n] {
			s.consider(it)
		}
		return
	}
	final, _ := s.lastBelow(max(last+1, last)) // no position has the very last code
	if first = few[0].code; first != final.code {
		s.halve(first, uint64(1)<<(bits.Len64(first^final.code)-1))
		return
	}
	if s.toPoint(first) <= s.reach {
		s.visitSpots(few[0])
	}
}

// visitSpots goes through the items of one code. Those in one spot are equally far, so only their lowest keys can matter.
func (s *search) visitSpots(from item) {
	for full, here := true, from.spot(); full; from = leastOf(from.code).at(spot{here.lat, here.lon + 1}) {
		before := len(s.found)
		full = false
		s.sorted.Ascend(from, func(it item) bool {
			if it.code != from.code {
				return false
			}
			if it.spot() != here {
				here, before = it.spot(), len(s.found)
			}
			s.consider(it)
			full = len(s.found)-before == s.limit
			return !full
		})
	}
}

// halve visits two cells of so many codes each: the one that holds a code, and the next.
func (s *search) halve(code, size uint64) {
	near := code &^ (size - 1)
	far := near + size
	toNear, toFar := s.toCell(near, near+size-1), s.toCell(far, far+size-1)
	if toFar < toNear {
		near, far, toNear, toFar = far, near, toFar, toNear
	}
	if toNear <= s.reach {
		s.visit(near, near+size-1)
	}
	if toFar <= s.reach {
		s.visit(far, far+size-1)
	}
}

func (s *search) consider(it item) {
	chord := s.toPoint(it.code)
	if chord > s.reach || !s.shows(it) {
		return
	}
	s.found, s.chords = append(s.found, it), append(s.chords, chord)
	if longest, full := s.nearest.keep(chord, s.limit); full {
		s.reach = min(s.reach, longest+slack)
	}
}

// trim drops what was found before the reach shrank.
func (s *search) trim() {
	kept := s.found[:0]
	for i, it := range s.found {
		if s.chords[i] <= s.reach {
			kept = append(kept, it)
		}
	}
	s.found = kept
}

// chords is, once it is full, a heap with the longest first. It never grows after that.
type chords struct{ sort.Float64Slice }

func (c *chords) Less(i, j int) bool { return c.Float64Slice[i] > c.Float64Slice[j] }
func (*chords) Push(any)             {}
func (*chords) Pop() any             { return nil }

// keep adds a chord to the shortest so many.
func (c *chords) keep(chord float64, most int) (longest float64, full bool) {
	if c.Len() < most {
		if c.Float64Slice = append(c.Float64Slice, chord); c.Len() < most {
			return 0, false
		}
		heap.Init(c)
	} else if chord < c.Float64Slice[0] {
		c.Float64Slice[0] = chord
		heap.Fix(c, 0)
	}
	return c.Float64Slice[0], true
}
