package store

// limits are how a store shares out its memory, and how large the parts of its files may grow. Each compaction of level 0
// rewrites the whole level below, so a store that takes more writes needs larger layers and levels: see journal/decisions/storage/store-limits.md.
type limits struct {
	layer, cache int   // a layer may overrun, and a second one be retiring
	pebble       int64 // its cache and memtables
	log          int64 // each file, which at an edge's rates is mostly padding. It bounds the time that a restart takes
	baseLevel    int64
	openFiles    int
}

func limitsFor(memory int64) limits {
	const mib = 1 << 20
	layer, cache := min(max(memory/10, mib/4), 128*mib), memory/3
	return limits{
		layer: int(layer), cache: int(cache), pebble: memory - 4*layer - cache,
		log: min(max(2*layer, 32*mib), 128*mib), baseLevel: max(2*layer, 64*mib), openFiles: int(max(16*layer/mib, 500)),
	}
}
