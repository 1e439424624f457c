package sim

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// A duel is a group with a life span, of any level and either kind of name, and its backup from when it counted one.
type duel struct {
	*stage
	name    call.Group
	level   call.Level
	archive []byte
	steps   int // of restores
}

const duelLasts = 40 * time.Second

func (s *stage) beginDuel(minted bool) *duel {
	d := &duel{stage: s, name: named("brief", "duel"), level: pick(s.rand, call.Strict, call.Bounded, call.Causal)}
	if s.deployBrief("kv", d.level, duelLasts); minted {
		d.name = s.mintBrief(s.owner)
	}
	s.expect(s.owner.Name, firstAdd(d.name), `{"count":1}`)
	d.archive = s.saved(d.name)
	return d
}

// order goes by a regional, since the edges may be out.
func (d *duel) order(what string, run func(*node.Node, func(*call.Error))) {
	d.await(repairWithin, func() string {
		if err := d.command(d.byName["r1"], run); err != nil {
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
func (d *duel) goesOn(entries ...*machine) {
	for i, m := range entries {
		add := invoking(d.name, "add", `{"key":"n","n":1}`, fmt.Sprint("add ", d.unique()))
		if reply := d.callAt(m, add); reply.Err != nil && reply.Err.Code == call.NotFound {
			d.failf("%s has been revived, and %s says: %v", d.name, m.Name, reply.Err)
		}
		d.expect(m.Name, add, fmt.Sprintf(`{"count":%d}`, i+2))
	}
}

func (d *duel) moveTo(voters ...*machine) {
	d.await(progressWithin, func() string {
		d.voter(&group{Group: d.name}, voters...)
		d.pass(300 * ms)
		for _, m := range voters {
			if v := m.disk.voterOf(d.name); v == nil || v.Unsettled() || v.Promised.Owner != voters[0].id() || len(v.Header.Config.Voters) != len(voters) {
				return fmt.Sprint(d.name, " doesn't move to ", m.Name)
			}
		}
		return ""
	})
}

func (d *duel) mustLeaveOnly(generation state.Generation) {
	d.await(repairWithin, func() string {
		if slices.ContainsFunc(d.machines, func(m *machine) bool {
			v := m.disk.voterOf(d.name)
			return v != nil && state.GenerationOf(v.MintedUnder) != generation
		}) {
			return "a voter of an earlier generation stays"
		}
		return ""
	})
}

var _ = backupsStories.tell(
	story{"a group ends and is revived, again and again", strict, func(s *stage) {
		d := s.beginDuel(s.rand.IntN(2) == 0)
		for range 3 {
			s.mustEnd(d.name)
			d.restore()
			s.expect(s.c.Name, firstAdd(d.name), `{"count":1}`)
			d.goesOn(s.machines...)
			s.restart(pick(s.rand, s.machines...)) // which checks its census
		}
	}, nil},

	story{"a group is revived while its last voters await their release", strict, func(s *stage) {
		d := s.beginDuel(s.rand.IntN(2) == 0)
		d.moveTo(s.owner, s.a, s.c)
		// The directory hears of the end, and the owner never hears that it has.
		edges := []*machine{s.owner, s.a, s.c}
		deaf := false
		hear := s.once(s.sever(&cut{blocks: func(from, to *machine) bool {
			v := s.owner.disk.voterOf(d.name)
			deaf = deaf || v != nil && v.Header.Deleted
			return deaf && !slices.Contains(edges, from) && slices.Contains(edges, to)
		}}))
		d.erase()
		d.restore()
		hear()
		d.goesOn(edges...)
		d.mustLeaveOnly(state.Generation(0).Revival())
	}, []string{"a deleted group's owner answers by itself"}},

	story{"a revived group comes to a node that has missed its end", strict, func(s *stage) {
		d := s.beginDuel(s.rand.IntN(2) == 0)
		d.moveTo(s.owner, s.a, s.b)
		old := s.a.disk.voterOf(d.name).ID
		s.drop(anyone, s.a, wire.Release)
		lift := s.drop(anyone, s.a, wire.Update)
		d.erase()
		s.pass(time.Second)
		lift()
		d.restore()
		if d.moveTo(s.c, s.a, s.b); s.a.disk.voterOf(d.name).ID == old {
			s.failf("a voter serves in two generations")
		}
		s.c.crash()
		d.goesOn(s.a, s.b)
	}, []string{"a voter outlasts its generation"}},

	story{"a copy sleeps through its group's end and revival", strict, func(s *stage) {
		d := s.beginDuel(s.rand.IntN(2) == 0)
		count := invoking(d.name, "count", `{"key":"n"}`, "")
		d.goesOn(slices.Repeat([]*machine{s.owner}, 20)...)
		for range 3 {
			s.expect(s.d.Name, count, `{"count":21}`)
			s.pass(100 * ms)
		}
		d.erase()
		resume := s.once(s.d.pause())
		d.restore()
		s.pass(3 * time.Second)
		resume()
		s.pass(time.Second)
		for range 10 {
			s.expect(s.d.Name, count, `{"count":1}`)
			s.pass(300 * ms)
		}
	}, []string{"a revived group counts from one"}},

	story{"a request to revive a group comes after its restore", strict, func(s *stage) {
		d := s.beginDuel(s.rand.IntN(2) == 0)
		over := d.nextBarrier()
		d.nextBarrier()
		d.erase()
		_ = s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Under(over).Revive(d.name, d.level, done) })
		s.mustEnd(d.name)
	}, nil},

	story{"a minted name is revived before or after the horizon passes it", strict, func(s *stage) {
		d := s.beginDuel(true)
		if s.mustEnd(d.name); s.rand.IntN(2) == 0 {
			s.outlive(d.name)
		}
		s.deployBrief("kv", d.level, 24*time.Hour)
		d.restore()
		s.passEras(6)
		d.goesOn(s.machines...)
		d.erase()
		s.passEras(3)
		d.restore()
		d.goesOn(s.machines...)
	}, []string{"a revived name is forgotten"}},
)
