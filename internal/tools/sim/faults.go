package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
	"tagalong/internal/wire"
)

// moment is what a node has just done, which may make it easy to hurt.
type moment struct {
	midTurn     kinds // it has handled these, and has yet to end its turn
	heard, said kinds // in the turn that has just ended, whose writes aren't durable yet
	replied     bool  // a client is about to learn that it ran a call
}

// tender are the messages at which faults are aimed.
var tender = []wire.Kind{
	wire.Update, wire.Ack, wire.Prepare, wire.Promise, wire.Handoff, wire.Enlist, wire.Enlisted, wire.Release,
	wire.Call, wire.Answer, wire.Hold, wire.Held, wire.Flush, wire.Vouch,
}

// ambush is a fault that waits for a moment.
type ambush struct {
	fault string
	moment
	skip int
}

// nemesis makes the faults of a plan.
type nemesis struct {
	*world
	kit      map[string]fault // is faults, which may not refer to itself
	until    time.Duration
	undo     []func() // of every fault, each of which works once
	ambushes []ambush

	copies  map[*machine][]*disk
	damaged *machine // its disk was lost, and the repair isn't known to be complete
	drained *machine
	removed []*machine // see removeSeveral
	release int
}

// fault hits a machine, and gives what ends the fault, if anything does.
type fault func(n *nemesis, m *machine) (undo func())

var faults = map[string]fault{
	"crash": func(_ *nemesis, m *machine) func() {
		m.crash()
		return m.start
	},
	"restart": func(n *nemesis, m *machine) func() {
		m.crash()
		n.after(n.upTo(5*time.Millisecond), m.start)
		return nil
	},
	"power cut": func(n *nemesis, _ *machine) func() {
		for _, m := range n.machines {
			m.crashKeeping(0)
			m.watermark = env.Watermark{}
		}
		return func() {
			for _, m := range n.machines {
				n.after(between(n.rand, time.Millisecond, 300*time.Millisecond), m.start)
			}
		}
	},
	"pause":      func(_ *nemesis, m *machine) func() { return m.pause() },
	"stall disk": func(_ *nemesis, m *machine) func() { return m.stallDisk() },
	"stall, then crash": func(_ *nemesis, m *machine) func() {
		free := m.stallDisk()
		return func() {
			m.crashKeeping(0)
			free()
			m.start()
		}
	},
	"isolate": func(n *nemesis, m *machine) func() {
		return n.cutOff(func(from, to *machine) bool { return from == m || to == m })
	},
	"mute":   func(n *nemesis, m *machine) func() { return n.cutOff(func(from, _ *machine) bool { return from == m }) },
	"deafen": func(n *nemesis, m *machine) func() { return n.cutOff(func(_, to *machine) bool { return to == m }) },
	"partition": func(n *nemesis, m *machine) func() {
		inside, oneWay := n.rand.Uint64()|1<<m.index, n.chance(0.3)
		n.tracef("world", "one side is %b, from the right; one way: %v", inside%(1<<len(n.machines)), oneWay)
		return n.cutOff(func(from, to *machine) bool {
			a, b := inside>>from.index&1, inside>>to.index&1
			return a > b || a < b && !oneWay
		})
	},
	"cut links": func(n *nemesis, m *machine) func() {
		peers := n.rand.Uint64()
		n.tracef("world", "its links to %b, from the right", peers%(1<<len(n.machines)))
		return n.cutOff(func(from, to *machine) bool {
			return from == m && peers>>to.index&1 > 0 || to == m && peers>>from.index&1 > 0
		})
	},
	"step clock": func(n *nemesis, m *machine) func() {
		n.setClock(m, n.drawSkew())
		return nil
	},
	"move": (*nemesis).move,
	// The node that ran a group's last call is likely to be its owner.
	"depose": func(n *nemesis, m *machine) func() {
		if g := pick(n.rand, n.groups...); g.lastNode != nil {
			m = g.lastNode
		}
		return n.cutOff(func(from, to *machine) bool { return from == m || to == m })
	},
	"hold messages": func(n *nemesis, m *machine) func() {
		only, outward := kindsOf(pick(n.rand, tender...)), n.chance(0.5)
		n.tracef("world", "those of kinds %b; outward: %v", only, outward)
		return n.sever(&cut{only: only, holds: true, blocks: func(from, to *machine) bool { return outward && from == m || !outward && to == m }})
	},
	// Request records, copies, proofs and idle groups all run out, at no cost in events.
	"long night": func(n *nemesis, _ *machine) func() {
		if n.now < time.Minute && n.chance(0.3) {
			night := between(n.rand, 5*time.Second, 15*time.Minute)
			n.now += night
			n.until += night
			if night > 9*time.Minute {
				n.untraceable = n.serial
			}
			n.wokeAt, n.skipped = n.now, n.skipped+night
		}
		return nil
	},
	"upgrade": (*nemesis).upgrade,
	"stop":    (*nemesis).stop,
	"damage":  (*nemesis).damage,
	"remove":  (*nemesis).remove,
	"usurp":   (*nemesis).usurp,
	"reseat":  (*nemesis).reconfigure,
	"drain":   (*nemesis).drain,
	"deploy":  (*nemesis).deploy,
	"wipe":    func(n *nemesis, m *machine) func() { return n.loseDisk(m, newDisk()) },
	"old disk": func(n *nemesis, m *machine) func() {
		if len(n.copies[m]) == 0 {
			return nil
		}
		return n.loseDisk(m, pick(n.rand, n.copies[m]...).afterCrash(0))
	},
}

var faultNames = slices.Sorted(maps.Keys(faults))

func (n *nemesis) begin(w *world) {
	*n = nemesis{world: w, kit: faults, until: w.now + w.length, copies: map[*machine][]*disk{}}
	w.net.weather = w.weather
	if slices.Contains(w.faults, "old disk") || slices.Contains(w.faults, "damage") {
		n.copyDisks()
	}
	n.next()
}

func (n *nemesis) next() {
	n.after(n.upTo(n.faultGap), func() {
		if n.now >= n.until {
			return
		}
		if n.chance(n.aim) {
			n.lieInWait()
		} else {
			n.strike(pick(n.rand, n.faults...), pick(n.rand, n.machines...))
		}
		n.next()
	})
}

func (n *nemesis) lieInWait() {
	kind := kindsOf(pick(n.rand, tender...))
	if n.weather.victims != 0 && n.chance(0.5) {
		kind = n.weather.victims
	}
	at := pick(n.rand, moment{midTurn: kind}, moment{heard: kind}, moment{heard: kind}, moment{said: kind}, moment{said: kind}, moment{replied: true})
	n.ambushes = recent(n.ambushes, ambush{pick(n.rand, n.faults...), at, pick(n.rand, 0, 0, 1, n.rand.IntN(8))})
}

func (n *nemesis) awaitsMidTurn() bool {
	return slices.ContainsFunc(n.ambushes, func(a ambush) bool { return a.midTurn != 0 })
}

// notice tells the nemesis that a node has acted.
func (n *nemesis) notice(m *machine, did moment) {
	for i := range n.ambushes {
		a := &n.ambushes[i]
		if a.midTurn&did.midTurn|a.heard&did.heard|a.said&did.said == 0 && (!a.replied || !did.replied) {
			continue
		}
		if a.skip--; a.skip < 0 {
			name := a.fault
			n.ambushes = slices.Delete(n.ambushes, i, i+1)
			n.strike(name, m)
			return
		}
	}
}

func (n *nemesis) strike(name string, m *machine) {
	n.tracef("world", "FAULT %s at %s", name, m.Name)
	n.stats["faults"]++
	end := n.kit[name](n, m)
	if end != nil {
		undo := func() {
			if once := end; once != nil {
				end = nil
				n.tracef("world", "END of %s at %s", name, m.Name)
				once()
			}
		}
		n.undo = append(n.undo, undo)
		n.after(between(n.rand, n.faultLength/20, n.faultLength), undo)
	}
	// Bad luck comes in runs: the next node to act, perhaps in answer to this fault, may be hit too.
	if n.chance(n.aim / 2) {
		n.lieInWait()
	}
}

// heal ends every fault. Wall clocks are put right too.
func (n *nemesis) heal() {
	n.tracef("world", "HEALS")
	n.ambushes, n.until, n.net.weather = nil, n.now, weather{}
	for _, undo := range n.undo {
		undo()
	}
	for _, m := range n.machines {
		if _, next := n.releases(); slices.Contains(n.faults, "upgrade") {
			m.install(next)
		}
		m.skew = 0
		m.start()
	}
	// A disk that may yet be found old or retired is a fault that hasn't ended.
	if n.damaged != nil {
		n.pass(time.Second)
		if n.damaged == n.drained {
			n.pass(call.DefaultTimeout)
		}
	}
}

func (n *nemesis) cutOff(blocks func(from, to *machine) bool) func() {
	return n.sever(&cut{blocks: blocks, holds: n.chance(0.3)})
}

func (w *world) drawSkew() time.Duration {
	return pick[time.Duration](w.rand, -1, 1) * between(w.rand, time.Millisecond, 48*time.Hour)
}

// anywhere runs an operator's command on a node that is up, if there is one.
func (n *nemesis) anywhere(what string, command func(*node.Node, func(*call.Error))) {
	if p := pick(n.rand, n.machines...).process; p != nil {
		n.tracef("operator", "asks %s to %s", p.Name, what)
		p.operate(command, func(err *call.Error) { n.tracef("operator", "%s: %v", what, err) })
	}
}

func (n *nemesis) move(*machine) func() {
	g, to := pick(n.rand, n.groups...), pick(n.rand, n.machines...)
	n.anywhere(fmt.Sprint("move ", g.Group, " to ", to.Name), func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, to.Name, done) })
	return nil
}

func (n *nemesis) usurp(m *machine) func() {
	for _, g := range n.groups {
		if n.chance(0.6) {
			m.bid(g)
		} else {
			m.campaign(g)
		}
	}
	return nil
}

func (m *machine) campaign(g *group) {
	if p := m.process; p != nil {
		p.post(func() { p.node.Campaign(g.Group) })
	}
}

// suspect has the machine bid for the group with the next call that it gets.
func (m *machine) suspect(g *group) {
	if p := m.process; p != nil {
		p.post(func() { p.node.Suspect(g.Group) })
	}
}

// bid has the machine bid for the group with a call of its own.
func (m *machine) bid(g *group) {
	m.suspect(g)
	c := m.stranger()
	c.attempt(c.invent(g, m.chance(0.7)), m, time.Second, func(call.Reply) {})
}

// reconfigure draws three or five voters that a planner could have chosen.
func (n *nemesis) reconfigure(*machine) func() {
	voters, size := n.drawVoters(), pick(n.rand, 3, 3, 5)
	if n.twoBadDisks {
		size = 5
	}
	if size <= len(voters) && slices.ContainsFunc(voters[:size], func(m *machine) bool { return m.Kind == member.Regional }) {
		n.voter(pick(n.rand, n.groups...), voters[:size]...)
	}
	return nil
}

// drawVoters gives a machine of each domain, in any order.
func (w *world) drawVoters() (voters []*machine) {
	for _, i := range w.rand.Perm(len(w.machines)) {
		if m := w.machines[i]; !slices.ContainsFunc(voters, func(other *machine) bool { return other.Domain == m.Domain }) {
			voters = append(voters, m)
		}
	}
	return voters
}

// voter asks whoever owns a group to move it to some machines, owner first.
func (w *world) voter(g *group, voters ...*machine) {
	var names []string
	for _, m := range voters {
		names = append(names, m.Name)
	}
	w.tracef("operator", "voters %s on %v", g.Group, names)
	for _, m := range w.machines {
		if p := m.process; p != nil {
			p.post(func() { p.node.Reconfigure(g.Group, names) })
		}
	}
}

// drain picks one node for a whole run, so that there is always room for its voters. Mending reinstates it.
func (n *nemesis) drain(m *machine) func() {
	if n.drained == nil && (m.Kind == member.Edge || len(n.city.OfKind(member.Regional)) > 3) {
		n.drained = m
	}
	if n.drained == nil {
		return nil
	}
	standing := pick(n.rand, member.Draining, member.Draining, member.Active)
	n.anywhere(fmt.Sprint("make ", n.drained.Name, " ", standing), func(at *node.Node, done func(*call.Error)) { at.SetStanding(n.drained.Name, standing, done) })
	return nil
}

// remove retires an edge's disk while the edge may be running. It comes back with an empty one, and is reinstated at the end.
func (n *nemesis) remove(m *machine) func() {
	if n.damaged != nil || n.drained != nil || m.Kind != member.Edge {
		return nil
	}
	n.damaged, n.drained, m.oldDisk = m, m, true
	n.stats["disks lost"]++
	n.records = append(n.records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(n.now), End: history.Time(time.Hour)}})
	n.anywhere("remove "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	return nil
}

func (n *nemesis) deploy(*machine) func() {
	n.release++
	n.anywhere("deploy", n.deployment(pick(n.rand, n.groups...).Function, n.release%3))
	return nil
}

func (n *nemesis) copyDisks() {
	for _, m := range n.machines {
		n.copies[m] = append(n.copies[m], m.disk.afterCrash(n.rand.IntN(len(m.disk.turnEnds)+1)))
	}
	if n.now < n.until {
		n.after(n.upTo(n.length/2), n.copyDisks)
	}
}

// loseDisk damages no more than a minority of any group's disks at a time, which is all that the system promises to survive.
func (n *nemesis) loseDisk(m *machine, replacement *disk) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged = m
	m.replaceDisk(replacement)
	n.watchRepair(0)
	if n.twoBadDisks {
		return n.loseSecondDisk(m)
	}
	return m.start
}

// watchRepair allows the next loss once the cluster has looked whole at so many glances in a row.
func (n *nemesis) watchRepair(glances int) {
	switch {
	case n.now >= n.until:
	case glances == 6:
		n.damaged = nil
	case n.weakness() != "":
		n.after(100*time.Millisecond, func() { n.watchRepair(0) })
	default:
		n.after(100*time.Millisecond, func() { n.watchRepair(glances + 1) })
	}
}
