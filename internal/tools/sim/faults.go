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

// Nemesis makes the faults of a plan.
type Nemesis struct {
	*World
	Kit      map[string]Fault // is faults, which may not refer to itself
	Until    time.Duration
	undo     []func() // of every fault, each of which works once
	ambushes []ambush

	copies  map[*Machine][]*Disk
	damaged *Machine // its disk was lost, and the repair isn't known to be complete
	Drained *Machine
	removed []*Machine // see removeSeveral
	release int
}

// Fault hits a machine, and gives what ends the fault, if anything does.
type Fault func(n *Nemesis, m *Machine) (undo func())

var Faults = map[string]Fault{
	"crash": func(_ *Nemesis, m *Machine) func() {
		m.Crash()
		return m.Start
	},
	"restart": func(n *Nemesis, m *Machine) func() {
		m.Crash()
		n.After(n.UpTo(5*time.Millisecond), m.Start)
		return nil
	},
	"power cut": func(n *Nemesis, _ *Machine) func() {
		for _, m := range n.Machines {
			m.CrashKeeping(0)
			m.Watermark = env.Watermark{}
		}
		return func() {
			for _, m := range n.Machines {
				n.After(Between(n.Rand, time.Millisecond, 300*time.Millisecond), m.Start)
			}
		}
	},
	"pause":      func(_ *Nemesis, m *Machine) func() { return m.Pause() },
	"stall disk": func(_ *Nemesis, m *Machine) func() { return m.StallDisk() },
	"stall, then crash": func(_ *Nemesis, m *Machine) func() {
		free := m.StallDisk()
		return func() {
			m.CrashKeeping(0)
			free()
			m.Start()
		}
	},
	"isolate": func(n *Nemesis, m *Machine) func() {
		return n.cutOff(func(from, to *Machine) bool { return from == m || to == m })
	},
	"mute":   func(n *Nemesis, m *Machine) func() { return n.cutOff(func(from, _ *Machine) bool { return from == m }) },
	"deafen": func(n *Nemesis, m *Machine) func() { return n.cutOff(func(_, to *Machine) bool { return to == m }) },
	"partition": func(n *Nemesis, m *Machine) func() {
		inside, oneWay := n.Rand.Uint64()|1<<m.index, n.Chance(0.3)
		n.Tracef("world", "one side is %b, from the right; one way: %v", inside%(1<<len(n.Machines)), oneWay)
		return n.cutOff(func(from, to *Machine) bool {
			a, b := inside>>from.index&1, inside>>to.index&1
			return a > b || a < b && !oneWay
		})
	},
	"cut links": func(n *Nemesis, m *Machine) func() {
		peers := n.Rand.Uint64()
		n.Tracef("world", "its links to %b, from the right", peers%(1<<len(n.Machines)))
		return n.cutOff(func(from, to *Machine) bool {
			return from == m && peers>>to.index&1 > 0 || to == m && peers>>from.index&1 > 0
		})
	},
	"step clock": func(n *Nemesis, m *Machine) func() {
		n.SetClock(m, n.DrawSkew())
		return nil
	},
	"move": (*Nemesis).move,
	// The node that ran a group's last call is likely to be its owner.
	"depose": func(n *Nemesis, m *Machine) func() {
		if g := Pick(n.Rand, n.Groups...); g.lastNode != nil {
			m = g.lastNode
		}
		return n.cutOff(func(from, to *Machine) bool { return from == m || to == m })
	},
	"hold messages": func(n *Nemesis, m *Machine) func() {
		only, outward := KindsOf(Pick(n.Rand, tender...)), n.Chance(0.5)
		n.Tracef("world", "those of kinds %b; outward: %v", only, outward)
		return n.Sever(&Cut{Only: only, Holds: true, Blocks: func(from, to *Machine) bool { return outward && from == m || !outward && to == m }})
	},
	// Request records, copies, proofs and idle groups all run out, at no cost in events.
	"long night": func(n *Nemesis, _ *Machine) func() {
		if n.Now < time.Minute && n.Chance(0.3) {
			night := Between(n.Rand, 5*time.Second, 15*time.Minute)
			n.Now += night
			n.Until += night
			if night > 9*time.Minute {
				n.untraceable = n.Serial
			}
			n.WokeAt, n.skipped = n.Now, n.skipped+night
		}
		return nil
	},
	"upgrade": (*Nemesis).upgrade,
	"stop":    (*Nemesis).stop,
	"damage":  (*Nemesis).damage,
	"remove":  (*Nemesis).remove,
	"usurp":   (*Nemesis).usurp,
	"reseat":  (*Nemesis).reconfigure,
	"drain":   (*Nemesis).drain,
	"deploy":  (*Nemesis).deploy,
	"wipe":    func(n *Nemesis, m *Machine) func() { return n.LoseDisk(m, NewDisk()) },
	"old disk": func(n *Nemesis, m *Machine) func() {
		if len(n.copies[m]) == 0 {
			return nil
		}
		return n.LoseDisk(m, Pick(n.Rand, n.copies[m]...).AfterCrash(0))
	},
}

var faultNames = slices.Sorted(maps.Keys(Faults))

func (n *Nemesis) Begin(w *World) {
	*n = Nemesis{World: w, Kit: Faults, Until: w.Now + w.Length, copies: map[*Machine][]*Disk{}}
	w.Net.weather = w.weather
	if slices.Contains(w.Faults, "old disk") || slices.Contains(w.Faults, "damage") {
		n.copyDisks()
	}
	n.next()
}

func (n *Nemesis) next() {
	n.After(n.UpTo(n.FaultGap), func() {
		if n.Now >= n.Until {
			return
		}
		if n.Chance(n.Aim) {
			n.lieInWait()
		} else {
			n.Strike(Pick(n.Rand, n.Faults...), Pick(n.Rand, n.Machines...))
		}
		n.next()
	})
}

func (n *Nemesis) lieInWait() {
	kind := KindsOf(Pick(n.Rand, tender...))
	if n.weather.victims != 0 && n.Chance(0.5) {
		kind = n.weather.victims
	}
	at := Pick(n.Rand, moment{midTurn: kind}, moment{heard: kind}, moment{heard: kind}, moment{said: kind}, moment{said: kind}, moment{replied: true})
	n.ambushes = recent(n.ambushes, ambush{Pick(n.Rand, n.Faults...), at, Pick(n.Rand, 0, 0, 1, n.Rand.IntN(8))})
}

func (n *Nemesis) awaitsMidTurn() bool {
	return slices.ContainsFunc(n.ambushes, func(a ambush) bool { return a.midTurn != 0 })
}

// notice tells the nemesis that a node has acted.
func (n *Nemesis) notice(m *Machine, did moment) {
	for i := range n.ambushes {
		a := &n.ambushes[i]
		if a.midTurn&did.midTurn|a.heard&did.heard|a.said&did.said == 0 && (!a.replied || !did.replied) {
			continue
		}
		if a.skip--; a.skip < 0 {
			name := a.fault
			n.ambushes = slices.Delete(n.ambushes, i, i+1)
			n.Strike(name, m)
			return
		}
	}
}

func (n *Nemesis) Strike(name string, m *Machine) {
	n.Tracef("world", "FAULT %s at %s", name, m.Name)
	n.Stats["faults"]++
	end := n.Kit[name](n, m)
	if end != nil {
		undo := func() {
			if once := end; once != nil {
				end = nil
				n.Tracef("world", "END of %s at %s", name, m.Name)
				once()
			}
		}
		n.undo = append(n.undo, undo)
		n.After(Between(n.Rand, n.FaultLength/20, n.FaultLength), undo)
	}
	// Bad luck comes in runs: the next node to act, perhaps in answer to this fault, may be hit too.
	if n.Chance(n.Aim / 2) {
		n.lieInWait()
	}
}

// Heal ends every fault. Wall clocks are put right too.
func (n *Nemesis) Heal() {
	n.Tracef("world", "HEALS")
	n.ambushes, n.Until, n.Net.weather = nil, n.Now, weather{}
	for _, undo := range n.undo {
		undo()
	}
	for _, m := range n.Machines {
		if _, next := n.Releases(); slices.Contains(n.Faults, "upgrade") {
			m.Install(next)
		}
		m.Skew = 0
		m.Start()
	}
	// A disk that may yet be found old or retired is a fault that hasn't ended.
	if n.damaged != nil {
		n.Pass(time.Second)
		if n.damaged == n.Drained {
			n.Pass(call.DefaultTimeout)
		}
	}
}

func (n *Nemesis) cutOff(blocks func(from, to *Machine) bool) func() {
	return n.Sever(&Cut{Blocks: blocks, Holds: n.Chance(0.3)})
}

func (w *World) DrawSkew() time.Duration {
	return Pick[time.Duration](w.Rand, -1, 1) * Between(w.Rand, time.Millisecond, 48*time.Hour)
}

// Anywhere runs an operator's command on a node that is up, if there is one.
func (n *Nemesis) Anywhere(what string, command func(*node.Node, func(*call.Error))) {
	if p := Pick(n.Rand, n.Machines...).Process; p != nil {
		n.Tracef("operator", "asks %s to %s", p.Name, what)
		p.Operate(command, func(err *call.Error) { n.Tracef("operator", "%s: %v", what, err) })
	}
}

func (n *Nemesis) move(*Machine) func() {
	g, to := Pick(n.Rand, n.Groups...), Pick(n.Rand, n.Machines...)
	n.Anywhere(fmt.Sprint("move ", g.Group, " to ", to.Name), func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, to.Name, done) })
	return nil
}

func (n *Nemesis) usurp(m *Machine) func() {
	for _, g := range n.Groups {
		if n.Chance(0.6) {
			m.Bid(g)
		} else {
			m.Campaign(g)
		}
	}
	return nil
}

func (m *Machine) Campaign(g *TrackedGroup) {
	if p := m.Process; p != nil {
		p.Post(func() { p.Node.Campaign(g.Group) })
	}
}

// Suspect has the machine bid for the group with the next call that it gets.
func (m *Machine) Suspect(g *TrackedGroup) {
	if p := m.Process; p != nil {
		p.Post(func() { p.Node.Suspect(g.Group) })
	}
}

// Bid has the machine bid for the group with a call of its own.
func (m *Machine) Bid(g *TrackedGroup) {
	m.Suspect(g)
	c := m.Stranger()
	c.Attempt(c.Invent(g, m.Chance(0.7)), m, time.Second, func(call.Reply) {})
}

// reconfigure draws three or five voters that a planner could have chosen.
func (n *Nemesis) reconfigure(*Machine) func() {
	if n.backstops && n.Chance(0.7) {
		n.Voter(Pick(n.Rand, n.Groups...), n.drawBackstopped()...)
		return nil
	}
	voters, size := n.drawVoters(), Pick(n.Rand, 3, 3, 5)
	if n.twoBadDisks {
		size = 5
	}
	if size <= len(voters) && slices.ContainsFunc(voters[:size], func(m *Machine) bool { return m.Kind == member.Regional }) {
		n.Voter(Pick(n.Rand, n.Groups...), voters[:size]...)
	}
	return nil
}

// drawVoters gives a machine of each domain, in any order.
func (w *World) drawVoters() (voters []*Machine) {
	for _, i := range w.Rand.Perm(len(w.Machines)) {
		if m := w.Machines[i]; !slices.ContainsFunc(voters, func(other *Machine) bool { return other.Domain == m.Domain }) {
			voters = append(voters, m)
		}
	}
	return voters
}

// Voter asks whoever owns a group to move it to some machines, owner first.
func (w *World) Voter(g *TrackedGroup, voters ...*Machine) {
	var names []string
	for _, m := range voters {
		names = append(names, m.Name)
	}
	w.Tracef("operator", "voters %s on %v", g.Group, names)
	for _, m := range w.Machines {
		if p := m.Process; p != nil {
			p.Post(func() { p.Node.Reconfigure(g.Group, names) })
		}
	}
}

// drain picks one node for a whole run, so that there is always room for its voters. Mending reinstates it.
func (n *Nemesis) drain(m *Machine) func() {
	if n.Drained == nil && (m.Kind == member.Edge || len(n.City.OfKind(member.Regional)) > 3) {
		n.Drained = m
	}
	if n.Drained == nil {
		return nil
	}
	standing := Pick(n.Rand, member.Draining, member.Draining, member.Active)
	n.Anywhere(fmt.Sprint("make ", n.Drained.Name, " ", standing), func(at *node.Node, done func(*call.Error)) { at.SetStanding(n.Drained.Name, standing, done) })
	return nil
}

// remove retires an edge's disk while the edge may be running. It comes back with an empty one, and is reinstated at the end.
func (n *Nemesis) remove(m *Machine) func() {
	if n.damaged != nil || n.Drained != nil || m.Kind != member.Edge {
		return nil
	}
	n.damaged, n.Drained, m.OldDisk = m, m, true
	n.Stats["disks lost"]++
	n.Records = append(n.Records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(n.Now), End: history.Time(time.Hour)}})
	n.Anywhere("remove "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	return nil
}

func (n *Nemesis) deploy(*Machine) func() {
	n.release++
	n.Anywhere("deploy", n.Deployment(Pick(n.Rand, n.Groups...).Function, n.release%3))
	return nil
}

func (n *Nemesis) copyDisks() {
	for _, m := range n.Machines {
		n.copies[m] = append(n.copies[m], m.Disk.AfterCrash(n.Rand.IntN(len(m.Disk.TurnEnds)+1)))
	}
	if n.Now < n.Until {
		n.After(n.UpTo(n.Length/2), n.copyDisks)
	}
}

// LoseDisk damages no more than a minority of any group's disks at a time, which is all that the system promises to survive.
func (n *Nemesis) LoseDisk(m *Machine, replacement *Disk) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged = m
	m.ReplaceDisk(replacement)
	n.watchRepair(0)
	if n.twoBadDisks {
		return n.loseSecondDisk(m)
	}
	return m.Start
}

// watchRepair allows the next loss once the cluster has looked whole at so many glances in a row.
func (n *Nemesis) watchRepair(glances int) {
	switch {
	case n.Now >= n.Until:
	case glances == 6:
		n.damaged = nil
	case n.Weakness() != "":
		n.After(100*time.Millisecond, func() { n.watchRepair(0) })
	default:
		n.After(100*time.Millisecond, func() { n.watchRepair(glances + 1) })
	}
}
