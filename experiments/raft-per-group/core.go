package main

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

type cores struct {
	network
	nodes   [nodes]*node
	names   []state.Group
	sent    []frame
	commits int
}

type frame struct {
	from, to int
	data     []byte
}

// node is a core.Table and all that it asks of the world. Its clock stands still, and its disk keeps nothing.
type node struct {
	*core.Table
	env.Disk
	liveness.Geography
	core.Listener
	mesh    *mesh.Mesh
	cluster *cores
	index   int
	synced  func()
}

func (*node) Now() time.Duration                             { return time.Hour }
func (*node) Wall() time.Time                                { return time.UnixMilli(1 << 40) }
func (*node) Learn(string, string)                           {}
func (*node) Stored(*core.Replica)                           {}
func (*node) MayBearUnlisted(state.Group) bool               { return true }
func (*node) MintedBeforeThisRun(state.Group) bool           { return false }
func (*node) Dropped(*core.Replica, state.Config)            {}
func (*node) LostPackets(string) bool                        { return false }
func (*node) Get([]byte) ([]byte, bool)                      { return nil, false }
func (*node) Scan(_, _ []byte, _ func(_, _ []byte) bool)     {}
func (*node) Set(_, _ []byte)                                {}
func (*node) Delete([]byte)                                  {}
func (n *node) Sync(done func())                             { n.synced = done }
func (*node) RoundTrip(_, _ member.ID) time.Duration         { return time.Millisecond }
func (*node) Abroad(member.ID) bool                          { return true }
func (*node) RoleChanged(*core.Replica)                      {}
func (*node) Reconfigured(*core.Replica)                     {}
func (*node) Parting(*core.Replica, member.ID) []byte        { return nil }
func (*node) Arrived(*core.Replica, state.Move, []byte)      {}
func (*node) Welcome(state.Group) (willing bool, ready bool) { return true, true }

func (n *node) Send(peer string, _ env.Priority, data []byte) {
	n.cluster.sent, n.cluster.bytes = append(n.cluster.sent, frame{n.index, int(peer[0] - '0'), bytes.Clone(data)}), n.cluster.bytes+len(data)
}

type host struct{ env.Host }

func (host) DiskBirth() uint64         { return 1 }
func (host) Watermark() *env.Watermark { return nil }
func (host) Backlog() time.Duration    { return 0 }

func newCore(groups int) cluster {
	c, first := &cores{}, state.Header{Config: state.Config{Number: 1}, Published: 1}
	for i := range nodes {
		n := &node{cluster: c, index: i}
		world := env.Env{Host: host{}, Clock: n, Network: n, Disk: n, Rand: rand.New(rand.NewPCG(1, uint64(i))), Log: slog.New(slog.DiscardHandler)}
		m := mesh.New(turn.New(world), fmt.Sprint(i))
		m.Health.Geography, m.Guard.Incarnation = n, 1
		for peer := range nodes {
			m.Links.Learn(fmt.Sprint(peer), "")
		}
		n.mesh, n.Table = m, core.NewTable(m.NewView(), 1<<40)
		m.Links.DeliverAll = n.run
		n.Table.Listener, c.nodes[i] = n, n
		first.Config.Voters = append(first.Config.Voters, state.VoterID{Node: m.Self, Incarnation: 1})
	}
	settle(c)
	for group := range groups {
		c.names = append(c.names, state.Group(fmt.Sprint("kv/", group)))
		if c.nodes[0].Birth(c.names[group], first); group%256 == 0 {
			settle(c)
		}
	}
	settle(c)
	c.idle()
	return c
}

func (c *cores) replica(node, group int) *core.Replica {
	return c.nodes[node].Table.Get(c.names[group])
}
func (c *cores) committed() int         { return c.commits }
func (c *cores) takeOver(group, by int) { c.replica(by, group).Campaign(core.ForCall) }

func (c *cores) move(group, from, to int) {
	c.replica(from, group).Reconfigure([]member.ID{c.nodes[to].Self, c.nodes[from].Self, c.nodes[3-from-to].Self}, "", true, func(bool) {})
}

func (c *cores) write(node, group int, value []byte) bool {
	r := c.replica(node, group)
	if r.Owns() {
		r.Write(r.Header, []state.Change{{Key: "a", Value: value}}, func(ok bool) {
			if ok {
				c.commits++
			}
		})
	}
	return r.Owns()
}

func (c *cores) idle() {
	for _, n := range c.nodes {
		n.Tick()
	}
	settle(c)
}

func (n *node) run() {
	for n.Links.Deliver(); n.Drain() || n.Flush(); {
	}
	n.mesh.Merge(&n.View)
}

func (c *cores) hop() bool {
	for _, n := range c.nodes {
		for busy := true; busy; {
			for more := true; more; more = n.mesh.Drain() {
				n.run()
				n.mesh.Links.Flush()
			}
			n.mesh.EndLazyDelay()
			n.mesh.EndTurn(&n.View)
			if busy = n.synced != nil; busy {
				n.synced()
				n.synced = nil
			}
		}
	}
	sent := c.sent
	c.sent = nil
	for _, f := range sent {
		if !c.down[f.from] && !c.down[f.to] {
			c.nodes[f.to].mesh.Links.Receive(fmt.Sprint(f.from), f.data)
		}
	}
	return len(sent) > 0
}
