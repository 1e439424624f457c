package backups

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A duel is a group with a life span, of any level and either kind of name, and its backup from when it counted one.
type duel struct {
	*stage.Stage
	name    call.Group
	level   call.Level
	archive []byte
	steps   int // of restores
}

const duelLasts = 40 * time.Second

func beginDuel(s *stage.Stage, minted bool) *duel {
	d := &duel{Stage: s, name: stage.Named("brief", "duel"), level: sim.Pick(s.Rand, call.Strict, call.Bounded, call.Causal)}
	if s.DeployBrief("kv", d.level, duelLasts); minted {
		d.name = s.MintBrief(s.Owner)
	}
	s.Expect(s.Owner.Name, stage.FirstAdd(d.name), `{"count":1}`)
	d.archive = s.Saved(d.name)
	return d
}

// order goes by a regional, since the edges may be out.
func (d *duel) order(what string, run func(*node.Node, func(*call.Error))) {
	d.Await(sim.RepairWithin, func() string {
		if err := d.Command(d.ByName["r1"], run); err != nil {
			return fmt.Sprintf("%s fails: %v", what, err)
		}
		return ""
	})
}

func (d *duel) nextBarrier() (barrier uint64) {
	d.steps++
	d.order("raise a barrier", func(n *node.Node, done func(*call.Error)) {
		n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: d.steps, After: n.Barrier()}, func(raised uint64, err *call.Error) {
			barrier = raised
			done(err)
		})
	})
	return barrier
}

func (d *duel) erase() {
	d.order("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(d.name, done) })
}

func (d *duel) restore() {
	imports := d.nextBarrier()
	d.order("revive", func(n *node.Node, done func(*call.Error)) { n.Under(imports).Revive(d.name, d.level, done) })
	d.order("import", func(n *node.Node, done func(*call.Error)) { n.Under(imports).Import(d.name, d.archive, done) })
	release := d.nextBarrier()
	d.order("release", func(n *node.Node, done func(*call.Error)) { n.Under(release).HoldMessages(d.name, 0, done) })
}

// goesOn has each entry add one to what was restored. None may say that the group is deleted.
func (d *duel) goesOn(entries ...*sim.Machine) {
	for i, m := range entries {
		add := stage.Invoking(d.name, "add", `{"key":"n","n":1}`, fmt.Sprint("add ", d.Unique()))
		if reply := d.CallAt(m, add); reply.Err != nil && reply.Err.Code == call.NotFound {
			d.Failf("%s has been revived, and %s says: %v", d.name, m.Name, reply.Err)
		}
		d.Expect(m.Name, add, fmt.Sprintf(`{"count":%d}`, i+2))
	}
}

func (d *duel) moveTo(voters ...*sim.Machine) {
	d.Await(sim.ProgressWithin, func() string {
		d.Voter(&sim.TrackedGroup{Group: d.name}, voters...)
		d.Pass(300 * ms)
		for _, m := range voters {
			if v := m.Disk.VoterOf(d.name); v == nil || v.Unsettled() || v.Promised.Owner != stage.ID(voters[0]) || len(v.Header.Config.Voters) != len(voters) {
				return fmt.Sprint(d.name, " doesn't move to ", m.Name)
			}
		}
		return ""
	})
}

func (d *duel) mustLeaveOnly(generation state.Generation) {
	d.Await(sim.RepairWithin, func() string {
		if slices.ContainsFunc(d.Machines, func(m *sim.Machine) bool {
			v := m.Disk.VoterOf(d.name)
			return v != nil && state.GenerationOf(v.MintedUnder) != generation
		}) {
			return "a voter of an earlier generation stays"
		}
		return ""
	})
}

var _ = Stories.Tell(
	stage.Story{Name: "a group ends and is revived, again and again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, s.Rand.IntN(2) == 0)
		for range 3 {
			s.MustEnd(d.name)
			d.restore()
			s.Expect(s.C.Name, stage.FirstAdd(d.name), `{"count":1}`)
			d.goesOn(s.Machines...)
			s.Restart(sim.Pick(s.Rand, s.Machines...)) // which checks its census
		}
	}},

	stage.Story{Name: "a group is revived while its last voters await their release", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, s.Rand.IntN(2) == 0)
		d.moveTo(s.Owner, s.A, s.C)
		// The directory hears of the end, and the owner never hears that it has.
		edges := []*sim.Machine{s.Owner, s.A, s.C}
		deaf := false
		hear := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool {
			v := s.Owner.Disk.VoterOf(d.name)
			deaf = deaf || v != nil && v.Header.Deleted
			return deaf && !slices.Contains(edges, from) && slices.Contains(edges, to)
		}}))
		d.erase()
		d.restore()
		hear()
		d.goesOn(edges...)
		d.mustLeaveOnly(state.Generation(0).Revival())
	}, Catches: []string{"a deleted group's owner answers by itself"}},

	stage.Story{Name: "a revived group comes to a node that has missed its end", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, s.Rand.IntN(2) == 0)
		d.moveTo(s.Owner, s.A, s.B)
		old := s.A.Disk.VoterOf(d.name).ID
		s.Drop(stage.Anyone, s.A, wire.Release)
		lift := s.Drop(stage.Anyone, s.A, wire.Update)
		d.erase()
		s.Pass(time.Second)
		lift()
		d.restore()
		if d.moveTo(s.C, s.A, s.B); s.A.Disk.VoterOf(d.name).ID == old {
			s.Failf("a voter serves in two generations")
		}
		s.C.Crash()
		d.goesOn(s.A, s.B)
	}, Catches: []string{"a voter outlasts its generation"}},

	stage.Story{Name: "a copy sleeps through its group's end and revival", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, s.Rand.IntN(2) == 0)
		count := stage.Invoking(d.name, "count", `{"key":"n"}`, "")
		d.goesOn(slices.Repeat([]*sim.Machine{s.Owner}, 20)...)
		for range 3 {
			s.Expect(s.D.Name, count, `{"count":21}`)
			s.Pass(100 * ms)
		}
		d.erase()
		resume := s.Once(s.D.Pause())
		d.restore()
		s.Pass(3 * time.Second)
		resume()
		s.Pass(time.Second)
		for range 10 {
			s.Expect(s.D.Name, count, `{"count":1}`)
			s.Pass(300 * ms)
		}
	}, Catches: []string{"a revived group counts from one"}},

	stage.Story{Name: "a request to revive a group comes after its restore", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, s.Rand.IntN(2) == 0)
		over := d.nextBarrier()
		d.nextBarrier()
		d.erase()
		_ = s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Under(over).Revive(d.name, d.level, done) })
		s.MustEnd(d.name)
	}},

	stage.Story{Name: "a minted name is revived before or after the horizon passes it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		d := beginDuel(s, true)
		if s.MustEnd(d.name); s.Rand.IntN(2) == 0 {
			s.Outlive(d.name)
		}
		s.DeployBrief("kv", d.level, 24*time.Hour)
		d.restore()
		s.PassEras(6)
		d.goesOn(s.Machines...)
		d.erase()
		s.PassEras(3)
		d.restore()
		d.goesOn(s.Machines...)
	}, Catches: []string{"a revived name is forgotten"}},
)
