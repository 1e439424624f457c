package guest

import (
	"iter"
	"math"

	"tagalong/guest/entry"
	"tagalong/guest/internal/abi"
)

// Top visits the n greatest counters whose keys have a prefix, greatest first, and equal ones in the order of their keys.
// It costs about n, however many there are. A value that Add would refuse ends the call.
func (c *Call) Top(prefix string, n int) iter.Seq2[string, int64] {
	return ranked(func() abi.Page { return c.host.Top(prefix, clampLimit(n)) })
}

// Bottom is Top for the n least counters, least first, as for best times.
func (c *Call) Bottom(prefix string, n int) iter.Seq2[string, int64] {
	return ranked(func() abi.Page { return c.host.Top(prefix, -clampLimit(n)) })
}

// TopFrom is Top from a rank on, at the same cost. A rank below 1 counts as 1.
func (c *Call) TopFrom(prefix string, rank, n int) iter.Seq2[string, int64] {
	return ranked(func() abi.Page { return c.host.TopAfter(prefix, clampLimit(max(rank, 1)-1), clampLimit(n)) })
}

// BottomFrom is TopFrom in the order of Bottom.
func (c *Call) BottomFrom(prefix string, rank, n int) iter.Seq2[string, int64] {
	return ranked(func() abi.Page { return c.host.TopAfter(prefix, clampLimit(max(rank, 1)-1), -clampLimit(n)) })
}

func ranked(ask func() abi.Page) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		visitPage(ask(), func(key string, count []byte) bool { return yield(key, entry.Binary(count)) })
	}
}

// Rank gives a key's place in the order of Top, counting from 1, or 0 if the key is absent. The key must begin with the prefix.
// It costs little more among 100,000 counters than among 100.
func (c *Call) Rank(prefix, key string) int { return int(c.host.Rank(prefix, key, false)) }

// RankFromBottom is Rank in the order of Bottom.
func (c *Call) RankFromBottom(prefix, key string) int { return int(c.host.Rank(prefix, key, true)) }

// CountAbove gives the number of counters under a prefix that are greater than count. It costs as much as Rank.
// Unless key is empty, equal counters count too if their keys come before it. The key must begin with the prefix, but needn't exist.
// So the sum over several groups, plus one, is a player's place in all of them.
func (c *Call) CountAbove(prefix string, count int64, key string) int {
	return int(c.host.CountAhead(prefix, key, count, false))
}

// CountBelow is CountAbove in the order of Bottom.
func (c *Call) CountBelow(prefix string, count int64, key string) int {
	return int(c.host.CountAhead(prefix, key, count, true))
}

// Near visits the values whose keys have a prefix and that lie within so many metres of a place on the earth, nearest first.
// Its cost grows with a crowd, so prefer Nearest. Every value under the prefix must be a JSON object with
// the numbers "lat" and "lon", in degrees, or the call ends.
func (c *Call) Near(prefix string, lat, lon, metres float64) iter.Seq2[string, []byte] {
	return c.Nearest(prefix, lat, lon, metres, math.MaxInt32)
}

// Nearest is Near for at most n values. It costs about n, however many there are.
func (c *Call) Nearest(prefix string, lat, lon, metres float64, n int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		visitPage(c.host.Near(prefix, fixed(lat, 1e9), fixed(lon, 1e9), fixed(metres, 1e3), clampLimit(n)), yield)
	}
}

func clampLimit(n int) int32 { return int32(min(max(n, 0), math.MaxInt32)) }

// fixed gives a measure in the ABI's smaller units.
func fixed(x, scale float64) int64 {
	if math.IsNaN(x) {
		panic("guest: a latitude, longitude or radius is not a number")
	}
	return int64(math.Round(min(max(x*scale, -1e18), 1e18)))
}

func visitPage(page abi.Page, yield func(string, []byte) bool) {
	for rest := page[1:]; len(rest) > 0; {
		key, value, after := abi.Pair(rest)
		if rest = after; !yield(key, value) {
			return
		}
	}
}
