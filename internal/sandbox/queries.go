package sandbox

import (
	"cmp"

	"tagalong/guest/entry/query"
	"tagalong/internal/function"
)

// A query's fuel goes by its answer and the call's own writes, so it is the same whether the node has an index or scans.
// So is its toll, which is the rest of what a scan would cost.
const (
	rankFuel   = 8  // for each byte of the answer
	sortToll   = 24 // likewise
	locateFuel = 16 // in a scan, for each byte of a value whose position is read
)

func (in *instance) topCounts(a []uint64) { in.leaders(a, 0, int(int32(a[2]))) }

func (in *instance) topCountsAfter(a []uint64) {
	in.leaders(a, max(int(int32(a[2])), 0), int(int32(a[3])))
}

func (in *instance) leaders(a []uint64, skip, limit int) {
	leaders, skipped := in.index().Leaders(in.span(a, 1), skip, limit)
	page, err := query.Top(leaders, skip-skipped, limit)
	in.offerRanked(a, page, err)
	in.toll(entryFuel * min(skip, in.spanSize.Keys)) // which a scan sorts
	in.tollSpan(1)
}

func (in *instance) nearValues(a []uint64) {
	circle, limit := query.Circle{Lat: int64(a[2]), Lon: int64(a[3]), Radius: int64(a[4])}, int(int32(a[5]))
	page, err := query.Near(in.index().Neighbours(in.span(a, locateFuel), circle, limit), circle, limit)
	in.offerRanked(a, page, err)
	in.tollSpan(locateFuel)
}

func (in *instance) rankCount(a []uint64) {
	span, key := in.span(a, 1), in.key(a[2], a[3])
	in.charge(2 * stateFuel)
	e, exists := in.state.get(key)
	contender, err := query.NewContender(span.Prefix, key, e, uint32(a[4]) != 0)
	if err != nil {
		in.fail("%v", err)
	}
	if a[0] = 0; exists {
		a[0] = in.place(span, contender)
	}
}

func (in *instance) countAhead(a []uint64) {
	span := in.span(a, 1)
	in.charge(stateFuel)
	contender, err := query.Newcomer(span.Prefix, in.key(a[2], a[3]), int64(a[4]), uint32(a[5]) != 0)
	if err != nil {
		in.fail("%v", err)
	}
	a[0] = in.place(span, contender) - 1
}

func (in *instance) place(span function.Span, contender query.Contender) uint64 {
	rivals, ahead := in.index().Rivals(span, contender)
	place, err := contender.Rank(rivals)
	if err != nil {
		in.fail("%v", err)
	}
	in.tollSpan(1)
	return uint64(ahead + place)
}

func (in *instance) offerRanked(a []uint64, page []byte, err error) {
	if err != nil {
		in.fail("%v", err)
	}
	in.pending = append(in.pending[:0], page...)
	in.charge(rankFuel * len(page))
	in.toll(sortToll * len(page))
	in.offer(a)
}

// tollSpan ends a query. Each step of a scan would pass the call's own writes again.
func (in *instance) tollSpan(byteFuel int) {
	const stepKeys = 700
	size := in.spanSize
	in.toll(entryFuel*(size.Keys+size.Keys/stepKeys*len(in.state.written)) + size.KeyBytes + byteFuel*size.ValueBytes)
}

func (in *instance) index() function.Index {
	return cmp.Or[function.Index](in.inv.Index, function.NoIndex{})
}

// span begins a query of the prefix that an import's first arguments give.
func (in *instance) span(a []uint64, byteFuel int) function.Span {
	in.state.read = true
	in.charge(stateFuel + entryFuel*len(in.state.written))
	return function.Span{
		Prefix: in.key(a[0], a[1]), Entries: in.state.scan, Written: in.state.written, Size: &in.spanSize,
		Exert: func(keys, bytes int) { in.exert(entryFuel*keys + byteFuel*bytes) },
	}
}
