// Package lanetest lets a test script the parts of a lane: it delivers messages to them, ends syncs by hand, and reads what is sent.
package lanetest

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Node is the real mesh of the node "a". Its peers, "b" and "c", are played by the test.
type Node struct {
	Mesh    *mesh.Mesh
	View    shared.View // the first of Views
	Views   []*shared.View
	Planner *placement.Planner
	// Flush does the parts' work for the end of a turn, and reports whether there was any.
	Flush func() bool
	// OnFrame is called as each frame leaves.
	OnFrame func()

	t     *testing.T
	world *world
}

// Voter gives a node's ID in a new group.
func Voter(name string) state.VoterID {
	return state.VoterID{Node: member.IDOf(name), Incarnation: 1, Serial: state.BirthSerial}
}

// New starts a node on an empty disk.
func New(t *testing.T) *Node { return WithLanes(t, 1) }

// WithLanes is New with so many views.
func WithLanes(t *testing.T, lanes int) *Node {
	n := &Node{t: t, Flush: func() bool { return false }, OnFrame: func() {}}
	w := &world{node: n, now: time.Second, keys: map[string][]byte{}, sent: map[string][]wire.Envelope{}}
	e := env.Env{Clock: w, Network: w, Disk: w, Host: w, Authority: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	m := mesh.New(turn.New(e), "a")
	for range lanes {
		n.Views = append(n.Views, new(m.NewView()))
	}
	n.Mesh, n.View, n.world = m, *n.Views[0], w
	n.Planner = placement.NewPlanner(placement.Static, m.Self, mesh.Network{Links: m.Links, Detector: m.Health})
	m.Health.Geography, m.Time.Geography, m.Health.OnVerdict = n.Planner, n.Planner, func(member.ID, bool) {}
	m.Guard.Incarnation, m.Guard.ShortcutWrites = 1, func(member.ID) []rollback.UnconfirmedWrite { return nil }
	m.Links.DeliverAll = n.run
	m.Links.Learn("b", "")
	m.Links.Learn("c", "")
	n.Turn()
	n.EndSync()
	return n
}

// Receive gives the node a frame from a peer whose disk has reached a mark, and leaves the turn open.
func (n *Node) Receive(from string, synced turn.Mark, messages ...wire.Message) {
	var frame []byte
	for _, m := range messages {
		frame = new(wire.Coder).AppendMessage(frame, m)
	}
	n.Mesh.Health.HeardFrom(member.IDOf(from), 0)
	if err := n.Mesh.Links.Dispatch(frames.Sender{ID: member.IDOf(from), Incarnation: 1, Run: 1, Synced: synced}, frame); err != nil {
		n.t.Fatal(err)
	}
}

// Deliver is a turn in which a peer's frame comes.
func (n *Node) Deliver(from string, messages ...wire.Message) {
	n.Receive(from, 1, messages...)
	n.Turn()
}

func (n *Node) run() {
	for _, v := range n.Views {
		v.RunPosted()
		for v.Links.Deliver(); v.Drain() || v.DoChores() || n.Flush(); {
		}
	}
	n.Mesh.Merge(n.Views...)
}

// Turn runs the parts, sends their frames, and starts a sync if they want one.
func (n *Node) Turn() {
	for more := true; more; more = n.Mesh.Drain() {
		n.run()
		n.Mesh.Links.Flush()
	}
	n.View.EndSlice()
	n.Mesh.EndTurn(n.Views...)
}

// EndSync is a turn in which the sync in flight ends.
func (n *Node) EndSync() {
	n.t.Helper()
	if !n.Mesh.Syncing() {
		n.t.Fatal("no sync has been asked for")
	}
	n.world.synced()
	n.Turn()
}

// Pass lets time go by, with the mesh's ticks and a quick disk.
func (n *Node) Pass(d time.Duration) {
	for range d / turn.Tick {
		n.world.now += turn.Tick
		n.Mesh.Arrive()
		n.Mesh.Tick()
		if n.Turn(); n.Mesh.Syncing() {
			n.EndSync()
		}
	}
}

// Stall lets time go by with no turn.
func (n *Node) Stall(d time.Duration) { n.world.now += d }

// Take gives the bodies of the messages of one kind that a peer has been sent, each once.
func (n *Node) Take(to string, kind wire.Kind) (bodies [][]byte) {
	n.world.sent[to] = slices.DeleteFunc(n.world.sent[to], func(e wire.Envelope) bool {
		if e.Kind == kind {
			bodies = append(bodies, e.Body)
		}
		return e.Kind == kind
	})
	return bodies
}

// Expect takes the one message of a type that a peer must have been sent.
func Expect[M any, P frames.Message[M]](n *Node, to string) P {
	n.t.Helper()
	m := P(new(M))
	bodies := n.Take(to, m.Kind())
	if len(bodies) != 1 {
		n.t.Fatalf("%s was sent %d of %T, and not one", to, len(bodies), m)
	}
	wire.MustDecode(bodies[0], m)
	return m
}

// ExpectNo fails if a peer has been sent a message of some kind.
func (n *Node) ExpectNo(to string, kind wire.Kind) {
	n.t.Helper()
	if bodies := n.Take(to, kind); len(bodies) > 0 {
		n.t.Fatalf("%s was sent messages of kind %d: %q", to, kind, bodies)
	}
}

// Blank is a message with no body.
type Blank wire.Kind

// Kind implements wire.Message.
func (m Blank) Kind() wire.Kind { return wire.Kind(m) }

// Code implements wire.Value.
func (Blank) Code(*wire.Coder) {}

// world is as much of an Env as scripts have needed.
type world struct {
	env.Disk
	env.Host
	env.Authority
	node      *Node
	now       time.Duration
	keys      map[string][]byte
	synced    func()
	sent      map[string][]wire.Envelope
	watermark env.Watermark
}

func (w *world) Send(peer string, _ env.Priority, frame []byte) {
	w.node.OnFrame()
	for rest := frames.MessagesOf(slices.Clone(frame)); len(rest) > 0; {
		var e wire.Envelope
		e, rest, _ = wire.NextEnvelope(rest)
		w.sent[peer] = append(w.sent[peer], e)
	}
}

func (w *world) Get(key []byte) ([]byte, bool) {
	value, ok := w.keys[string(key)]
	return value, ok
}

func (w *world) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(w.keys)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), w.keys[key]) {
			return
		}
	}
}

func (w *world) DeleteRange(from, to []byte) {
	maps.DeleteFunc(w.keys, func(key string, _ []byte) bool { return key >= string(from) && key < string(to) })
}

func (w *world) Set(key, value []byte)     { w.keys[string(key)] = slices.Clone(value) }
func (w *world) Delete(key []byte)         { delete(w.keys, string(key)) }
func (w *world) Sync(done func())          { w.synced = done }
func (w *world) Now() time.Duration        { return w.now }
func (w *world) Wall() time.Time           { return time.Unix(1_900_000_000, 0).Add(w.now) }
func (w *world) Watermark() *env.Watermark { return &w.watermark }
func (*world) PromiseLog() *env.PromiseLog { return nil }
func (*world) DiskBirth() uint64           { return 1 }
func (*world) Health(string, bool)         {}
func (*world) Learn(_, _ string)           {}
func (*world) LostPackets(string) bool     { return false }
func (*world) Regional(string) bool        { return true }
