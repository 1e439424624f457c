package callcost

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/server/store"
	"tagalong/internal/tools/city"
)

const syncTime = 500 * time.Microsecond

// metro is a cluster whose time passes only between turns.
type metro struct {
	city     *city.City
	machines []*machine
	byName   map[string]*machine
	now      time.Duration
	agenda   []event // latest first
	work
}

// work is what all the nodes have done.
type work struct{ turns, frames, frameBytes, syncs, reads, writes, writtenBytes int64 }

// event is a frame, a callback or, with neither, an alarm.
type event struct {
	at       time.Duration
	to, from *machine
	frame    []byte
	run      func()
}

// machine is a node's Clock, Network, Disk and Host.
type machine struct {
	*metro
	*store.Store
	member.Profile
	node   *node.Node
	posted chan func() // by the store
	delays map[*machine]time.Duration
	wakeAt time.Duration
}

func newMetro(tb testing.TB, edges int) *metro {
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		tb.Fatal(err)
	}
	w := &metro{city: c, byName: map[string]*machine{}}
	var seeds []member.Profile
	for _, profile := range c.Nodes {
		profile.Address = profile.Name
		m := &machine{metro: w, Profile: profile, posted: make(chan func(), 64), delays: map[*machine]time.Duration{}}
		m.Store, err = store.Open(store.Options{
			Dir: tb.TempDir(), MemoryBytes: 200 << 20, Post: func(f func()) { m.posted <- f },
			Fail: func(err error) { panic(err) }, Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			tb.Fatal(err)
		}
		tb.Cleanup(func() { _ = m.Close() })
		w.machines, w.byName[m.Name] = append(w.machines, m), m
		if m.Kind == member.Regional && len(seeds) < city.MinRegionals {
			seeds = append(seeds, member.Profile{Name: m.Name, Address: m.Address})
		}
	}
	for i, m := range w.machines {
		for _, peer := range w.machines {
			m.delays[peer] = c.RoundTrip(m.Profile, peer.Profile) / 2
		}
		config := node.Config{Self: m.Profile, Seeds: seeds, Policy: "follow"}
		e := env.Env{Clock: m, Network: m, Disk: m, Runner: new(runner), Host: m, Authority: m, Rand: rand.New(rand.NewPCG(1, uint64(i))), Log: slog.New(slog.DiscardHandler)}
		if m.Name == seeds[0].Name {
			node.Found(config, e)
		}
		if m.node, err = node.New(config, e); err != nil {
			tb.Fatal(err)
		}
		m.endTurn()
	}
	w.pass(10 * time.Second)
	return w
}

func (w *metro) schedule(e event) {
	place := len(w.agenda)
	for place > 0 && w.agenda[place-1].at <= e.at {
		place--
	}
	w.agenda = slices.Insert(w.agenda, place, e)
}

func (w *metro) pass(d time.Duration) {
	end := w.now + d
	for last := len(w.agenda) - 1; last >= 0 && w.agenda[last].at <= end; last = len(w.agenda) - 1 {
		e := w.agenda[last]
		w.agenda, w.now = w.agenda[:last], e.at
		switch {
		case e.frame != nil:
			e.to.node.Receive(e.from.Name, e.frame)
		case e.run != nil:
			e.run()
		case e.at == e.to.wakeAt:
			e.to.wakeAt = 0
		default:
			continue
		}
		e.to.endTurn()
	}
	w.now = end
}

func (m *machine) endTurn() {
	m.turns++
	if len(m.posted) > 0 {
		(<-m.posted)()
	}
	if at := max(m.node.EndTurn(), m.now+time.Microsecond); at != m.wakeAt {
		m.wakeAt = at
		m.schedule(event{at: at, to: m})
	}
	m.EndTurn()
}

func (m *machine) Now() time.Duration { return m.now }
func (m *machine) Wall() time.Time    { return time.Unix(1_800_000_000, int64(m.now)) }

func (m *machine) Learn(_, _ string)       {}
func (m *machine) LostPackets(string) bool { return false }

// Send allocates the frame that its receiver keeps, as the transport does.
func (m *machine) Send(peer string, _ env.Priority, frame []byte) {
	m.frames++
	m.frameBytes += int64(len(frame))
	to := m.byName[peer]
	m.schedule(event{at: m.now + m.delays[to], to: to, from: m, frame: slices.Clone(frame)})
}

func (m *machine) Get(key []byte) ([]byte, bool) {
	m.reads++
	return m.Store.Get(key)
}

func (m *machine) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.reads++
	m.Store.Scan(from, to, visit)
}

func (m *machine) Set(key, value []byte) {
	m.writes++
	m.writtenBytes += int64(len(key) + len(value))
	m.Store.Set(key, value)
}

func (m *machine) Delete(key []byte) {
	m.writes++
	m.writtenBytes += int64(len(key))
	m.Store.Delete(key)
}

// Slow is false, or the counts would follow the load on the machine.
func (m *machine) Slow() bool { return false }

func (m *machine) Sync(done func()) {
	m.syncs++
	m.schedule(event{at: m.now + syncTime, to: m, run: done})
}

func (m *machine) Condemn(reason string)            { panic(reason) }
func (m *machine) Health(string, bool)              {}
func (m *machine) Backlog() time.Duration           { return 0 }
func (m *machine) Answer(_ string, q []byte) []byte { return q }

func (m *machine) Regional(node string) bool { return m.byName[node].Kind == member.Regional }
func (*machine) Sign([]byte) []byte          { return []byte("signed") }
func (*machine) Verify(_, _ []byte) bool     { return true }
