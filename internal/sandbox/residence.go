package sandbox

// An open module is held in memory whole, so a node that is short of room closes some, and a call opens one again.
// So many of the usual size stay open, however small the budget.
const (
	minOpen        = 3
	usualOpenBytes = 15 << 20
)

// openBytes estimates what an image holds by itself, and what it shares with those of the same code. journal/decisions/functions/many-modules.md
func (im *image) openBytes() (own, shared int) {
	tables := 330*im.engine.functions + 20*im.TableSize + 500*im.Types + 40*im.TypeParts
	return im.instanceBytes() + im.snapshot.Size(), tables + len(im.engine.code.Bytes)
}

// instanceBytes is what an instance holds besides its memory.
func (im *image) instanceBytes() int { return max(256<<10, 32*im.TableSize) }

// census sums up the open modules, and names the idle one that has gone unused for longest.
func (r *Runner) census() (oldest string, n int, bytes int64) {
	engines := map[*engine]bool{}
	for hash, m := range r.modules {
		if m.image == nil {
			continue
		}
		own, shared := m.image.openBytes()
		if n, bytes = n+1, bytes+int64(own); !engines[m.image.engine] {
			engines[m.image.engine], bytes = true, bytes+int64(shared)
		}
		if m.running == 0 && (oldest == "" || m.lastUse < r.modules[oldest].lastUse) {
			oldest = hash
		}
	}
	return oldest, n, bytes
}

// trim frees the retired modules, and closes those unused for longest until the rest fit the budget.
func (r *Runner) trim() {
	for hash, m := range r.modules {
		if m.retired && !m.loading && m.running == 0 {
			r.forget(hash)
		}
	}
	for {
		oldest, n, bytes := r.census()
		fit := n <= 1 || n <= minOpen && bytes <= minOpen*usualOpenBytes || bytes <= r.cfg.ModuleBytes
		if r.crowded = !fit; fit || oldest == "" {
			return
		}
		if m := r.modules[oldest]; m.current {
			r.unload(m)
		} else {
			r.forget(oldest)
		}
	}
}
