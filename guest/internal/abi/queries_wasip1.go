package abi

//go:wasmimport tagalong_v1 top_counts
func hostTop(prefix string, limit int32) int32

//go:wasmimport tagalong_v1 near_values
func hostNear(prefix string, lat, lon, radius int64, limit int32) int32

//go:wasmimport tagalong_v1 rank_count
func hostRank(prefix, key string, leastFirst bool) int32

//go:wasmimport tagalong_v1 top_after
func hostTopAfter(prefix string, skip, limit int32) int32

//go:wasmimport tagalong_v1 count_ahead
func hostCountAhead(prefix, key string, count int64, leastFirst bool) int32

func (p *Platform) TopAfter(prefix string, skip, limit int32) Page {
	return p.take(func() int32 { return hostTopAfter(prefix, skip, limit) })
}

func (*Platform) CountAhead(prefix, key string, count int64, leastFirst bool) int32 {
	return hostCountAhead(prefix, key, count, leastFirst)
}

func (*Platform) Rank(prefix, key string, leastFirst bool) int32 {
	return hostRank(prefix, key, leastFirst)
}

func (p *Platform) Top(prefix string, limit int32) Page {
	return p.take(func() int32 { return hostTop(prefix, limit) })
}

func (p *Platform) Near(prefix string, lat, lon, radius int64, limit int32) Page {
	return p.take(func() int32 { return hostNear(prefix, lat, lon, radius, limit) })
}
