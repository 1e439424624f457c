package sandbox

// A module in use has pages of its files resident, which cost a call under a millisecond to get back, and the engine's
// tables, which take a load. So a node that is short of room first cools modules, and only then closes them.
// So many stay warm, and open, however small the budget.
const (
	minWarm        = 4
	minOpen        = 24 // if they are of the usual size
	usualOpenBytes = 5 << 19
)

// An estimate says what an image holds by itself, and what it shares with those of the same code. journal/many-modules.md
type estimate func(*image) (own, shared int)

func openBytes(im *image) (own, shared int) {
	return im.instanceBytes(), 330*im.engine.functions + 20*im.TableSize + 500*im.Types + 40*im.TypeParts
}

// instanceBytes is what an instance holds besides its memory.
func (im *image) instanceBytes() int { return max(256<<10, 32*im.TableSize) }

func residentBytes(im *image) (own, shared int) {
	return im.snapshot.Size() / 4, len(im.engine.code.Bytes) / 3
}

// census sums up some of the open modules, and names the idle one that has gone unused for longest.
func (r *Runner) census(counts func(*module) bool, size estimate) (oldest string, n int, bytes int64) {
	engines := map[*engine]bool{}
	for hash, m := range r.modules {
		if m.image == nil || !counts(m) {
			continue
		}
		own, shared := size(m.image)
		if n, bytes = n+1, bytes+int64(own); !engines[m.image.engine] {
			engines[m.image.engine], bytes = true, bytes+int64(shared)
		}
		if m.running == 0 && (oldest == "" || m.lastUse < r.modules[oldest].lastUse) {
			oldest = hash
		}
	}
	return oldest, n, bytes
}

// warm precedes a call of a module, and cools others to make room for its pages.
func (r *Runner) warm(called *module) {
	if called.warm {
		return
	}
	for called.warm = true; ; {
		oldest, n, bytes := r.census(func(m *module) bool { return m.warm }, residentBytes)
		if oldest == "" || r.modules[oldest] == called || n <= minWarm || bytes <= r.cfg.ModuleBytes {
			return
		}
		r.cool(r.modules[oldest])
	}
}

func (r *Runner) cool(m *module) {
	m.warm = false
	m.image.inline.cool()
	for _, other := range r.modules {
		if other.warm && other.image.engine == m.image.engine {
			return
		}
	}
	m.image.engine.code.Cool()
}

// trim frees the retired modules, and closes those unused for longest until the rest fit half the budget.
func (r *Runner) trim() {
	for hash, m := range r.modules {
		if m.retired && !m.loading && m.running == 0 {
			r.forget(hash)
		}
	}
	for {
		oldest, n, bytes := r.census(func(*module) bool { return true }, openBytes)
		if oldest == "" || n <= minWarm || n <= minOpen && bytes <= minOpen*usualOpenBytes || bytes <= r.cfg.ModuleBytes/2 {
			return
		}
		if m := r.modules[oldest]; m.current {
			r.unload(m)
		} else {
			r.forget(oldest)
		}
	}
}
