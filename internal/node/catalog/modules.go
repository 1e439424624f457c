package catalog

import (
	"cmp"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	reloadAfter    = time.Second // a failure
	preloadEvery   = 250 * time.Millisecond
	preloadTimeout = 20 * time.Second
	// A node with many functions to compile doesn't keep its players waiting: until it has one, it passes those calls on.
	maxStartDelay = 3 * time.Second
)

type loader struct {
	loads      map[string]*load
	loadedAll  bool // every function's current version has been loaded or tried, or has had its time
	loadedBy   time.Duration
	reloadAt   time.Duration
	broadcasts []*broadcast
}

type load struct {
	running               bool
	failed                error
	failingSince, retryAt time.Duration
}

// preload asks a node to answer once it has a module and a version of the catalog.
type preload struct {
	Number, Version uint64
	Module          string
}

func (*preload) Kind() wire.Kind { return wire.Preload }
func (p *preload) Code(c *wire.Coder) {
	wire.Fixed64(c, &p.Number)
	wire.Uint(c, &p.Version)
	wire.String(c, &p.Module)
}

type preloaded struct{ Number uint64 }

func (*preloaded) Kind() wire.Kind      { return wire.Preloaded }
func (p *preloaded) Code(c *wire.Coder) { wire.Fixed64(c, &p.Number) }

type broadcast struct {
	preload
	awaited          map[member.ID]bool
	sendAt, deadline time.Duration
	answeredAt       time.Duration // last
	toAll            bool          // it waits for those that are down too
	done             func()
}

func (k *Catalog) openLoader() {
	k.loads = map[string]*load{}
	frames.Handle(k.Links.Inbox, func(from frames.Sender, p *preload) {
		if (p.Module == "" || k.settled(p.Module)) && k.Links.CatalogVersion >= p.Version {
			k.Links.Send(from.ID, &preloaded{p.Number})
		}
	})
	frames.Handle(k.Links.Inbox, func(from frames.Sender, p *preloaded) {
		k.lease.canvass.hear(from.ID, p.Number)
		k.hearTenure(from.ID, p.Number)
		for _, b := range k.broadcasts {
			if b.Number == p.Number && b.awaited[from.ID] {
				b.answeredAt = k.Now()
				delete(b.awaited, from.ID)
			}
		}
	})
}

// Loaded reports whether a module can run, and starts to load it if not. The error is that of the last try.
func (k *Catalog) Loaded(module string) (bool, error) {
	if k.Runner.Loaded(module) {
		return true, nil
	}
	l := k.loads[module]
	if l == nil {
		l = new(load)
		k.loads[module] = l
	}
	if !l.running && k.Now() >= l.retryAt {
		l.running = true
		k.Runner.Load(module, func(err error) {
			if k.Park(); l.failed == nil {
				l.failingSince = k.Now()
			}
			if l.running, l.failed = false, err; err != nil {
				l.retryAt = k.Now() + reloadAfter
				k.Log.Warn("can't load a function", "module", module, "cause", err)
			}
		})
	}
	return false, l.failed
}

// currentModules visits each function with the modules that its groups run.
func (k *Catalog) currentModules(visit func(function, module string) bool) {
	for _, name := range k.names {
		for _, module := range k.Current(name).Modules() {
			if !visit(name, module) {
				return
			}
		}
	}
}

// settled reports whether there is no point in waiting for a module.
func (k *Catalog) settled(module string) bool {
	loaded, err := k.Loaded(module)
	return loaded || err != nil
}

// Ready reports whether the node is a member and has had time to load its functions.
func (k *Catalog) Ready() bool {
	return k.Guard.Incarnation > 0 && k.members[k.Self] != nil && k.loadedAll
}

// spread calls done once every member in reach has this node's version of the catalog, and the module if one is named.
func (k *Catalog) spread(module string, done func()) {
	k.broadcast(module).done = done
}

// rollCall gives done the names of the members, in reach or not, that don't say within a time that they have this node's version of the catalog.
func (k *Catalog) rollCall(within time.Duration, done func(silent []string, lastAnswer time.Duration)) *broadcast {
	b := k.broadcast("")
	b.toAll, b.deadline = true, k.Now()+within
	b.done = func() {
		var silent []string
		for _, m := range k.Members() {
			if b.awaited[m.ID] {
				silent = append(silent, m.Name)
			}
		}
		done(silent, b.answeredAt)
	}
	return b
}

func (k *Catalog) broadcast(module string) *broadcast {
	b := &broadcast{preload: preload{k.Rand.Uint64(), k.Links.CatalogVersion, module}, awaited: map[member.ID]bool{}, deadline: k.Now() + preloadTimeout}
	for _, m := range k.Members() {
		if m.Standing != member.Removed {
			b.awaited[m.ID] = true
		}
	}
	k.broadcasts = append(k.broadcasts, b)
	return b
}

func (k *Catalog) tickLoader() {
	k.reload()
	if !k.loadedAll {
		k.loadedBy = cmp.Or(k.loadedBy, k.Now()+maxStartDelay)
		awaited := false
		for _, module := range k.currentModules {
			// The runner hurries what it is asked about, so each module is asked about once.
			if l := k.loads[module]; l == nil && !k.settled(module) || l != nil && l.running {
				awaited = true
			}
		}
		if k.loadedAll = !awaited || k.Now() >= k.loadedBy; !awaited {
			k.loadedBy = 0
		}
	}
	turn.Visit(&k.broadcasts, func(b *broadcast) bool {
		now := k.Now()
		if len(b.awaited) == 0 || now > b.deadline {
			k.Later(b.done)
			return false
		}
		if now < b.sendAt {
			return true
		}
		b.sendAt = now + preloadEvery
		for _, m := range k.Members() {
			if !k.Health.Up(m.ID) && !b.toAll {
				delete(b.awaited, m.ID)
			} else if b.awaited[m.ID] {
				k.Health.Probe(m.ID)
				k.Links.Send(m.ID, &b.preload)
			}
		}
		return true
	})
}
