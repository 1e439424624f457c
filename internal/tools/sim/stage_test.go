package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

var traceStory = flag.Uint64("sim.trace", 0, "print this take of the stories, or this seed of the sweep, that -run selects")

const ms = time.Millisecond

// story is an interleaving that random faults seldom reach. It asserts nothing itself: it is judged as any seed is.
type story struct {
	name    string
	kind    groupKind
	play    func(*stage)
	catches []string // mutants
}

// Jitter and the order of ballots differ by seed.
var takes = flag.Uint64("sim.takes", 12, "how often each story is played")

// stage is a calm cluster with one group, which is on owner, a and b in that order of succession.
type stage struct {
	*world
	g                 *group
	owner, a, b, c, d *machine // c and d are edges with no voter
	undo              []func()
}

func traceOf(take uint64) io.Writer {
	if take == *traceStory {
		return os.Stdout
	}
	return nil
}

func (s story) take(seed uint64) (failure string) {
	p := calm(smallCity(city.Near, 1, 3, 4, 1))
	p.policy, p.blind, p.keepsMemory = placement.Static, seed%2 == 1, seed%4 >= 2
	p.lanes = lanesOf(seed)
	w := newWorld(p, rand.New(rand.NewPCG(seed, 1)), traceOf(seed))
	st := &stage{world: w, owner: w.byName["e4"], a: w.byName["e3"], b: w.byName["r3"], c: w.byName["e1"], d: w.byName["e2"]}
	return w.try(func() {
		w.found()
		st.g = w.addGroup(s.kind.function, s.kind.level)
		c := w.newClient(st.owner)
		c.mustSave(c.invent(st.g, true))
		st.settleOn(st.owner, st.a, st.b)
		w.tracef("world", "THE STORY BEGINS")
		s.play(st)
		st.heal()
		w.conclude()
	})
}

func (s *stage) heal() {
	s.tracef("world", "HEALS")
	for _, undo := range s.undo {
		undo()
	}
	s.undo = nil
	for _, m := range s.machines {
		m.start()
	}
}

// settleOn moves the group, and waits until nothing more is happening to it.
func (s *stage) settleOn(voters ...*machine) {
	s.await(progressWithin, func() string {
		s.voter(s.g, voters...)
		s.pass(300 * ms)
		info, _ := s.inspect(voters[0], s.g)
		if !slices.EqualFunc(voters, info.Replicas, func(m *machine, name string) bool { return m.Name == name }) || info.Owner != voters[0].Name {
			return "the group doesn't move"
		}
		return s.misplacement(s.g)
	})
	// The directory hears of the move before the voters hear that it has.
	s.await(progressWithin, func() string {
		for _, m := range voters {
			if voter := m.disk.voterOf(s.g.Group); voter == nil || !voter.Header.Settled() {
				return m.Name + " doesn't learn that the move is over"
			}
		}
		return ""
	})
}

// annex starts a metro of so many edges that they have no cause to speak to any other, and gives one of them.
func (s *stage) annex(metro string) (edge *machine) {
	const edges = 16
	lat := s.machines[len(s.machines)-1].Lat + 1
	for _, profile := range smallCity(city.Near, 1, 0, edges, 1).Nodes {
		profile.Name, profile.Domain, profile.Metro, profile.Lat = metro+profile.Name, metro+profile.Domain, metro, lat
		edge = s.addMachine(profile)
		edge.start()
	}
	s.await(progressWithin, s.weakness)
	return edge
}

// once makes something that ends a fault safe to call twice, and has heal call it.
func (s *stage) once(end func()) func() {
	once := func() {
		if end != nil {
			end()
			end = nil
		}
	}
	s.undo = append(s.undo, once)
	return once
}

// anyone stands for every machine, as an end of a link.
var anyone *machine

func link(from, to *machine, holds bool, only []wire.Kind) *cut {
	return &cut{holds: holds, only: kindsOf(only...), blocks: func(f, t *machine) bool {
		return (from == anyone || f == from) && (to == anyone || t == to)
	}}
}

// drop loses the frames on a link that hold one of the kinds, or all of them. Hold delivers them when it is lifted.
func (s *stage) drop(from, to *machine, only ...wire.Kind) (lift func()) {
	return s.once(s.sever(link(from, to, false, only)))
}

func (s *stage) hold(from, to *machine, only ...wire.Kind) (lift func()) {
	return s.once(s.sever(link(from, to, true, only)))
}

// delay waits for a frame of a kind, and keeps it until deliver is called. Later ones pass.
func (s *stage) delay(from, to *machine, kind wire.Kind, cause func()) (deliver func()) {
	c := link(from, to, true, []wire.Kind{kind})
	deliver = s.once(s.sever(c))
	cause()
	s.within(3*time.Second, func() bool { return len(c.held) > 0 })
	c.blocks = func(_, _ *machine) bool { return false }
	return deliver
}

func (s *stage) isolate(inside ...*machine) (lift func()) {
	return s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return slices.Contains(inside, from) != slices.Contains(inside, to) }}))
}

// put makes a write to a key of its own, so that no later one can hide its loss.
func (s *stage) put() *request {
	n := s.unique()
	return &request{group: s.g, id: s.timedID(0), method: "put", arg: argument{Key: strconv.Itoa(n), Value: new("x"), Tag: n}}
}

// withNoID lets a far site answer a request early.
func withNoID(r *request) *request {
	r.id = ""
	return r
}

func (s *stage) add(idSkew time.Duration) *request {
	return &request{group: s.g, id: s.timedID(idSkew), method: "add", arg: argument{Key: "n", N: 1 + s.rand.Int64N(1000), Tag: s.unique()}}
}

func (s *stage) dump() *request { return &request{group: s.g, method: "dump"} }

// begin makes a call and doesn't wait for its end. Do waits, whatever the end is.
func (s *stage) begin(entry *machine, r *request) {
	s.stranger().attempt(r, entry, 3*time.Second, func(call.Reply) {})
}

func (s *stage) do(entry *machine, r *request) { s.as(s.stranger(), entry, r) }

func (s *stage) as(c *client, entry *machine, r *request) {
	outcome(s.world, func(then func(call.Reply)) { c.attempt(r, entry, time.Second, then) })
}

// useCopy makes a machine keep a copy of the group.
func (s *stage) useCopy(m *machine) {
	for range 3 {
		s.do(m, s.dump())
		s.pass(100 * ms)
	}
}

func (s *stage) restart(m *machine) {
	m.crashKeeping(0)
	m.start()
}

// makePatient has a node find its peers to be down, and then to be up after all, until it waits as long as it ever does.
func (s *stage) makePatient(m *machine, peers ...*machine) {
	down := func() (n int) {
		for _, peer := range peers {
			if slices.Contains(m.status().Down, peer.Name) {
				n++
			}
		}
		return n
	}
	for range 8 {
		deaf := s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return to == m && slices.Contains(peers, from) }}))
		s.within(progressWithin, func() bool { return down() == len(peers) })
		deaf()
		s.within(time.Second, func() bool { return down() == 0 })
	}
}

func (m *machine) amend(g call.Group, change func(*state.Header)) {
	m.process.post(func() { m.process.node.Amend(g, change) })
}
