package deploys

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func addTo(s *stage.Stage, g call.Group) call.Reply {
	return s.CallAt(s.Owner, stage.Invoking(g, "add", `{"key":"n","n":1}`, ""))
}

func mustLive(s *stage.Stage, g call.Group) {
	if reply := s.CallAt(s.Owner, stage.Invoking(g, "count", `{"key":"n"}`, "")); reply.Err != nil {
		s.Failf("%s, whose life span isn't over, gives %v", g, reply.Err)
	}
}

// lifeModel is what the manual says of one group's end.
type lifeModel struct {
	deployed    time.Duration
	began, span time.Duration // a span of zero is none
}

func (m *lifeModel) deploy(span time.Duration) {
	if m.deployed = span; m.span != 0 && (span == 0 || span > m.span) {
		m.span = span
	}
}

func (m *lifeModel) write(now time.Duration) {
	if m.span == 0 {
		m.began = now
	}
	m.span = m.deployed
}

func (m *lifeModel) overdue(now time.Duration) bool { return m.span != 0 && now >= m.began+m.span }

// drawLifespans holds a group to the model, through random deploys and uses.
func drawLifespans(s *stage.Stage) {
	level, g := sim.Pick(s.Rand, call.Strict, call.Bounded, call.Causal), stage.Aside{Stage: s, Group: stage.Named("brief", "drawn")}
	s.Fed = s.Chance(0.5)
	var model lifeModel
	export := "kv"
	deploy := func(span time.Duration) {
		export = sim.Pick(s.Rand, export, "mended kv") // whose hook must be kept
		s.DeployBrief(export, level, span)
		model.deploy(span)
	}
	write := func() {
		model.write(s.Now)
		s.MustWork(addTo(s, g.Group).Err)
	}
	deploy(time.Minute)
	write()
	const longestStep = 5 * time.Second
	for step := 0; step < 20 && !model.overdue(s.Now+longestStep); step++ {
		switch s.Rand.IntN(8) {
		case 0, 1, 2:
			deploy(sim.Pick(s.Rand, 0, 8*time.Second, 8*time.Second, time.Minute))
		case 3:
			write()
		case 4:
			s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, sim.Pick(s.Rand, s.A, s.C).Name, done) })
		case 5:
			model.began = s.Now
			archive := g.Export()
			archive.Answered = true // in case a hook has been replaced
			s.MustWork(g.Restore(archive))
		default:
			s.Pass(4 * time.Second)
			mustLive(s, g.Group)
		}
	}
	if model.span == 0 {
		s.Pass(time.Minute)
		mustLive(s, g.Group)
		return
	}
	if left := model.began + model.span - s.Now; left > time.Second {
		s.Pass(left - time.Second)
		mustLive(s, g.Group)
	}
	s.MustEnd(g.Group)
}

var _ = Stories.Tell(
	stage.Story{Name: "groups are read, migrated and moved under a shorter life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		level := sim.Pick(s.Rand, call.Strict, call.Causal)
		s.DeployBrief("kv", level, time.Hour)
		read, moved, written := stage.Named("brief", "read"), stage.Named("brief", "moved"), stage.Named("brief", "written")
		for _, g := range []call.Group{read, moved, written} {
			s.MustWork(addTo(s, g).Err)
		}
		s.DeployBrief("mended kv", level, time.Second)
		mustLive(s, read)
		s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(moved, s.C.Name, done) })
		s.MustWork(addTo(s, written).Err)
		s.Pass(5 * time.Second)
		mustLive(s, read)
		mustLive(s, moved)
		s.MustEnd(written)
	}},

	stage.Story{Name: "a life span is taken away, and deployed again once its old date has passed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 10*time.Second)
		written, idle := stage.Named("brief", "written"), stage.Named("brief", "idle")
		s.MustWork(addTo(s, written).Err)
		s.Pass(5 * time.Second)
		s.MustWork(addTo(s, idle).Err) // its wake comes under the next life span
		s.DeployBrief("kv", call.Strict, 0)
		s.Pass(5 * time.Second)
		s.DeployBrief("kv", call.Strict, 10*time.Second)
		s.MustWork(addTo(s, written).Err)
		s.Pass(9 * time.Second)
		mustLive(s, written)
		s.MustEnd(written)
		mustLive(s, idle)
	}},

	stage.Story{Name: "groups whose life span has not begun are imported", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 0)
		old, emptied := stage.Aside{Stage: s, Group: stage.Named("brief", "old")}, stage.Aside{Stage: s, Group: stage.Named("brief", "emptied")}
		s.MustWork(addTo(s, old.Group).Err)
		s.DeployBrief("mended kv", call.Strict, 3*time.Second)
		mustLive(s, old.Group) // which migrates it
		s.MustWork(old.Restore(old.Export()))
		s.MustWork(addTo(s, emptied.Group).Err)
		s.MustWork(emptied.Restore(&state.Archive{Level: call.Strict}))
		s.Pass(10 * time.Second)
		for _, g := range []call.Group{old.Group, emptied.Group} {
			mustLive(s, g)
			s.MustWork(addTo(s, g).Err)
			s.MustEnd(g)
		}
	}},

	stage.Story{Name: "idle groups are imported under a shorter life span, from new archives and old", Kind: stage.Strict, Play: func(s *stage.Stage) {
		timeless, long := stage.Aside{Stage: s, Group: stage.Named("brief", "timeless")}, stage.Aside{Stage: s, Group: stage.Named("brief", "long")}
		s.DeployBrief("kv", call.Strict, 0)
		s.MustWork(addTo(s, timeless.Group).Err)
		s.DeployBrief("kv", call.Strict, 40*time.Second)
		s.MustWork(addTo(s, long.Group).Err)
		s.DeployBrief(sim.Pick(s.Rand, "kv", "mended kv"), call.Strict, 2*time.Second)
		for _, g := range []stage.Aside{timeless, long} {
			mustLive(s, g.Group) // which may migrate it
			archive := g.Export()
			archive.Lasting, archive.Exact = false, s.Chance(0.5)
			s.MustWork(g.Restore(archive))
		}
		s.Pass(35 * time.Second)
		mustLive(s, long.Group)
		s.MustEnd(long.Group)
		mustLive(s, timeless.Group)
	}},

	stage.Story{Name: "a repeating timer always has a message on its way, beyond a life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("chatterer", call.Strict, 3*time.Second)
		g := stage.Named("brief", "chatting")
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{}`)
		s.SlowCalls, s.SlowTime = 1, 100*ms
		s.MustEnd(g)
	}},

	stage.Story{Name: "a group with a feed is written all through a long reprieve", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Fed = true
		s.DeployBrief("kv", call.Strict, time.Hour)
		g := stage.Named("brief", "busy")
		s.MustWork(addTo(s, g).Err)
		s.Sleep(6 * time.Minute)
		s.DeployBrief("kv", call.Strict, time.Second)
		for until := s.Now + 2*time.Minute; addTo(s, g).Err == nil; s.Pass(5 * time.Second) {
			if s.Now > until {
				s.Failf("a group that was overdue by 6 minutes has lived 2 more")
			}
		}
		s.MustEnd(g)
	}},

	stage.Story{Name: "a minted group that nobody writes is watched through a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, time.Second)
		g := s.MintBrief(s.Owner)
		watch := stage.Invoking(g, "count", `{"key":"n"}`, "")
		mustLive(s, g)
		watch.Watch, watch.Timeout = true, 10*time.Second
		s.Send(s.Owner, watch, func(call.Reply) {})
		s.Pass(100 * ms)
		s.DeployBrief("kv", call.Strict, 2*time.Second)
		s.Pass(10 * time.Second)
		s.Outlive(g)
	}},

	stage.Story{Name: "life spans are deployed at random, between a group's reads, writes, moves and imports", Kind: stage.Strict, Play: drawLifespans},

	stage.Story{Name: "life spans are deployed at random, among faults", Kind: stage.Strict, Play: func(s *stage.Stage) { s.PlayLifespans() }},
)
