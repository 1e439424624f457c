// Package stage is what the simulator's stories and tests have in common: a calm cluster, and the steps that can be played on it.
//
// Each area of stories is a package beside this one, so that it can be built and played without the others. A step that one
// area needs is a function of that area. One that several need is here, in the file of the area that it is about.
//
// The files functions_*.go add to [sim.Functions]. They are all here since a function's methods are part of its manifest:
// a story must meet the same ones whether its area is played alone or with all the others. Their order matters, as some
// copy a function that an earlier file has added to.
package stage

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
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

var traceStory = flag.Uint64("sim.trace", 0, "print this take of the stories, or this seed of the sweep, that -run selects")

const ms = time.Millisecond

// Story is an interleaving that random faults seldom reach. It asserts nothing itself: it is judged as any seed is.
type Story struct {
	Name    string
	Kind    sim.GroupKind
	Play    func(*Stage)
	Catches []string // mutants
}

// Jitter and the order of ballots differ by seed.
var Takes = flag.Uint64("sim.takes", 12, "how often each story is played")

// Stage is a calm cluster with one group, which is on owner, a and b in that order of succession.
type Stage struct {
	*sim.World
	G                 *sim.TrackedGroup
	Owner, A, B, C, D *sim.Machine // c and d are edges with no voter
	Undo              []func()
}

func TraceOf(take uint64) io.Writer {
	if take == *traceStory {
		return os.Stdout
	}
	return nil
}

func (s Story) Take(seed uint64) (failure string) {
	p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 4, 1))
	p.Policy, p.Blind, p.KeepsMemory = placement.Static, seed%2 == 1, seed%4 >= 2
	p.Lanes = sim.LanesOf(seed)
	w := sim.NewWorld(p, rand.New(rand.NewPCG(seed, 1)), TraceOf(seed))
	st := &Stage{World: w, Owner: w.ByName["e4"], A: w.ByName["e3"], B: w.ByName["r3"], C: w.ByName["e1"], D: w.ByName["e2"]}
	return w.Try(func() {
		w.Found()
		st.G = w.AddGroup(s.Kind.Function, s.Kind.Level)
		c := w.NewClient(st.Owner)
		c.MustSave(c.Invent(st.G, true))
		st.SettleOn(st.Owner, st.A, st.B)
		w.Tracef("world", "THE STORY BEGINS")
		s.Play(st)
		st.Heal()
		w.Conclude()
	})
}

func (s *Stage) Heal() {
	s.Tracef("world", "HEALS")
	for _, undo := range s.Undo {
		undo()
	}
	s.Undo = nil
	for _, m := range s.Machines {
		m.Start()
	}
}

// SettleOn moves the group, and waits until nothing more is happening to it.
func (s *Stage) SettleOn(voters ...*sim.Machine) {
	s.Await(sim.ProgressWithin, func() string {
		s.Voter(s.G, voters...)
		s.Pass(300 * ms)
		info, _ := s.Inspect(voters[0], s.G)
		if info.Backstop != "" {
			info.Replicas = append(info.Replicas, info.Backstop)
		}
		if !slices.EqualFunc(voters, info.Replicas, func(m *sim.Machine, name string) bool { return m.Name == name }) || info.Owner != voters[0].Name {
			return "the group doesn't move"
		}
		return s.Misplacement(s.G)
	})
	// The directory hears of the move before the voters hear that it has.
	s.Await(sim.ProgressWithin, func() string {
		for _, m := range voters {
			if voter := m.Disk.VoterOf(s.G.Group); voter == nil || !voter.Header.Settled() {
				return m.Name + " doesn't learn that the move is over"
			}
		}
		return ""
	})
}

// Annex starts a metro of so many edges that they have no cause to speak to any other, and gives one of them.
func (s *Stage) Annex(metro string) (edge *sim.Machine) {
	const edges = 16
	lat := s.Machines[len(s.Machines)-1].Lat + 1
	for _, profile := range sim.SmallCity(city.Near, 1, 0, edges, 1).Nodes {
		profile.Name, profile.Domain, profile.Metro, profile.Lat = metro+profile.Name, metro+profile.Domain, metro, lat
		edge = s.AddMachine(profile)
		edge.Start()
	}
	s.Await(sim.ProgressWithin, s.Weakness)
	return edge
}

// Once makes something that ends a fault safe to call twice, and has heal call it.
func (s *Stage) Once(end func()) func() {
	once := func() {
		if end != nil {
			end()
			end = nil
		}
	}
	s.Undo = append(s.Undo, once)
	return once
}

// Anyone stands for every machine, as an end of a link.
var Anyone *sim.Machine

func Link(from, to *sim.Machine, holds bool, only []wire.Kind) *sim.Cut {
	return &sim.Cut{Holds: holds, Only: sim.KindsOf(only...), Blocks: func(f, t *sim.Machine) bool {
		return (from == Anyone || f == from) && (to == Anyone || t == to)
	}}
}

// Drop loses the frames on a link that hold one of the kinds, or all of them. Hold delivers them when it is lifted.
func (s *Stage) Drop(from, to *sim.Machine, only ...wire.Kind) (lift func()) {
	return s.Once(s.Sever(Link(from, to, false, only)))
}

func (s *Stage) Hold(from, to *sim.Machine, only ...wire.Kind) (lift func()) {
	return s.Once(s.Sever(Link(from, to, true, only)))
}

// Delay waits for a frame of a kind, and keeps it until deliver is called. Later ones pass.
func (s *Stage) Delay(from, to *sim.Machine, kind wire.Kind, cause func()) (deliver func()) {
	c := Link(from, to, true, []wire.Kind{kind})
	deliver = s.Once(s.Sever(c))
	cause()
	s.Within(3*time.Second, func() bool { return len(c.Held) > 0 })
	c.Blocks = func(_, _ *sim.Machine) bool { return false }
	return deliver
}

func (s *Stage) Isolate(inside ...*sim.Machine) (lift func()) {
	return s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return slices.Contains(inside, from) != slices.Contains(inside, to) }}))
}

// Put makes a write to a key of its own, so that no later one can hide its loss.
func (s *Stage) Put() *sim.Request {
	n := s.Unique()
	return &sim.Request{TrackedGroup: s.G, ID: s.TimedID(0), Method: "put", Arg: sim.Argument{Key: strconv.Itoa(n), Value: new("x"), Tag: n}}
}

// WithNoID lets a far site answer a request early.
func WithNoID(r *sim.Request) *sim.Request {
	r.ID = ""
	return r
}

func (s *Stage) Add(idSkew time.Duration) *sim.Request {
	return &sim.Request{TrackedGroup: s.G, ID: s.TimedID(idSkew), Method: "add", Arg: sim.Argument{Key: "n", N: 1 + s.Rand.Int64N(1000), Tag: s.Unique()}}
}

func (s *Stage) Dump() *sim.Request { return &sim.Request{TrackedGroup: s.G, Method: "dump"} }

// Begin makes a call and doesn't wait for its end. Do waits, whatever the end is.
func (s *Stage) Begin(entry *sim.Machine, r *sim.Request) {
	s.Stranger().Attempt(r, entry, 3*time.Second, func(call.Reply) {})
}

func (s *Stage) Do(entry *sim.Machine, r *sim.Request) { s.As(s.Stranger(), entry, r) }

func (s *Stage) As(c *sim.Client, entry *sim.Machine, r *sim.Request) {
	sim.Outcome(s.World, func(then func(call.Reply)) { c.Attempt(r, entry, time.Second, then) })
}

// UseCopy makes a machine keep a copy of the group.
func (s *Stage) UseCopy(m *sim.Machine) {
	for range 3 {
		s.Do(m, s.Dump())
		s.Pass(100 * ms)
	}
}

func (s *Stage) Restart(m *sim.Machine) {
	m.CrashKeeping(0)
	m.Start()
}

// MakePatient has a node find its peers to be down, and then to be up after all, until it waits as long as it ever does.
func (s *Stage) MakePatient(m *sim.Machine, peers ...*sim.Machine) {
	down := func() (n int) {
		for _, peer := range peers {
			if slices.Contains(Status(m).Down, peer.Name) {
				n++
			}
		}
		return n
	}
	for range 8 {
		deaf := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return to == m && slices.Contains(peers, from) }}))
		s.Within(sim.ProgressWithin, func() bool { return down() == len(peers) })
		deaf()
		s.Within(time.Second, func() bool { return down() == 0 })
	}
}

func Amend(m *sim.Machine, g call.Group, change func(*state.Header)) {
	m.Process.Post(func() { m.Process.Node.Amend(g, change) })
}
