package sandbox

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"tagalong/internal/function"
)

// module is a module that is loaded or on its way, or a current one that was put out for lack of room.
type module struct {
	image   *image // nil until the turn that ends a load
	loading bool
	waiting []func(error)
	asked   atomic.Uint64 // how often, before it was first loaded
	lastUse uint64
	running int

	current  bool // some function's version in use is in it
	retired  bool // it was, and is no more
	loads    uint64
	loadTime time.Duration

	// A load owns these until it ends. Close frees them, since the turn that would end it may never come.
	opened *image
	pinned *os.File // the folder of its image
}

// keptBeforeMigrations is how many of a function's versions that a migration has followed stay loaded.
// A causal site that is cut off goes on with such code, and couldn't fetch it.
const keptBeforeMigrations = 3

// SetDeployed tells the Runner each function's versions, oldest first. It loads those in use ahead of their first call, and frees the rest.
func (r *Runner) SetDeployed(deployments []function.Deployment) {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	current, before := map[string]bool{}, r.deployed
	r.deployed = map[string]function.Deployment{}
	clear(r.superseded)
	kept, stagedSince := map[string]int{}, map[string]uint64{}
	for i, d := range slices.Backward(deployments) {
		if _, superseded := r.deployed[d.Name]; !superseded {
			r.deployed[d.Name], r.metAt[d.Name], stagedSince[d.Name] = d, cmp.Or(r.metAt[d.Name], d.Version), function.StagedSince(deployments[:i+1])
		} else if kept[d.Name] < keptBeforeMigrations && deployments[i+1].AddsMigration(&d) {
			kept[d.Name]++
		} else {
			for _, hash := range d.Modules() {
				r.superseded[hash] = true
			}
			continue
		}
		for _, hash := range d.Modules() {
			if current[hash] = true; r.modules[hash] == nil {
				r.load(hash, func(error) {}) // the first call will ask again
			}
		}
	}
	maps.DeleteFunc(r.superseded, func(hash string, _ bool) bool { return current[hash] })
	for hash, m := range r.modules {
		m.retired, m.current = (m.retired || m.current) && !current[hash], current[hash]
	}
	maps.DeleteFunc(r.methods, func(name methodName, m *method) bool {
		if r.deployed[name.function].Code != before[name.function].Code {
			m.MostScanned = 0 // the new code may have mended it
		}
		m.outcomes.trim(stagedSince[name.function])
		_, declared := r.deployed[name.function].Manifest.Methods[name.method]
		return !declared
	})
	r.trim()
}

// Loaded reports whether the module can run at once. One that was put out can: Run opens it again in a few milliseconds.
// So can an old version that is still in the cache.
func (r *Runner) Loaded(hash string) bool {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	m := r.modules[hash]
	if r.superseded[hash] && (m == nil || m.loads == 0) {
		if _, err := os.Stat(cache(r.cfg.CacheDir).dir(hash)); err == nil {
			return true
		}
	}
	if m != nil && m.loads == 0 {
		m.asked.Add(1)
	}
	return m != nil && m.loads > 0
}

// use gives a module if its image is open.
func (r *Runner) use(hash string) *module {
	m := r.modules[hash]
	if m == nil || m.image == nil {
		return nil
	}
	r.uses++
	m.lastUse = r.uses
	return m
}

// Load opens the module's image, which it first fetches and builds if the cache lacks it.
func (r *Runner) Load(hash string, done func(error)) {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	r.load(hash, onceUnlocked(r, done))
}

func (r *Runner) load(hash string, done func(error)) {
	if r.use(hash) != nil {
		r.later(func() { done(nil) })
		return
	}
	m := r.modules[hash]
	if m == nil {
		m = new(module)
		for _, d := range r.deployed {
			m.current = m.current || slices.Contains(d.Modules(), hash)
		}
		r.modules[hash] = m
	}
	if m.waiting = append(m.waiting, done); m.loading {
		return
	}
	m.loading = true
	began := monotonic()
	r.background.Go(func() {
		err := r.open(hash, m)
		trimmed := make(chan chan struct{}, 1)
		if err == nil {
			defer r.leaveOpens(trimmed)
		}
		r.post(func() {
			waiting := m.waiting
			m.image, m.loading, m.waiting = m.opened, false, nil
			if r.use(hash) == nil {
				r.forget(hash)
			} else {
				m.loads, m.loadTime = m.loads+1, m.loadTime+monotonic()-began
				m.asked.Store(1) // from now on only a call has it opened, and such loads take turns
			}
			for _, done := range waiting {
				done(err)
			}
			r.trim()
			trimmed <- r.closed
		})
	})
}

// leaveOpens lets the next load begin, once the modules that had to make room for the last are gone.
func (r *Runner) leaveOpens(trimmed chan chan struct{}) {
	defer r.opens.leave()
	select {
	case closed := <-trimmed:
		<-closed
	case <-r.ctx.Done():
	}
}

// open is the part of a load that may block. If it succeeds, it is still inside r.opens.
func (r *Runner) open(hash string, m *module) error {
	building := false
	fetch := func() ([]byte, error) {
		r.builds.enter(m)
		building = true
		return r.cfg.Fetch(r.ctx, hash)
	}
	err := cache(r.cfg.CacheDir).open(r.ctx, hash, compiler{1, r.cfg.RunCompiler}, fetch, func(dir string) (err error) {
		before := m.pinned
		m.pinned = pin(dir)
		_ = before.Close()
		r.opens.enter(m)
		if err = r.ctx.Err(); err == nil {
			m.opened, err = r.shelf.open(r.ctx, dir)
		}
		if err != nil {
			r.opens.leave()
		}
		return err
	})
	if building {
		r.builds.leave()
	}
	return err
}

func (r *Runner) unload(m *module) {
	if im, before, closed := m.image, r.closed, make(chan struct{}); im != nil {
		r.closed = closed
		r.background.Go(func() {
			im.close()
			<-before
			close(closed)
		})
	}
	m.image, m.opened = nil, nil
}

func (r *Runner) forget(hash string) {
	r.unload(r.modules[hash])
	_ = r.modules[hash].pinned.Close()
	delete(r.modules, hash)
}
