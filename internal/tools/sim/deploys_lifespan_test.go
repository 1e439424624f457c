package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
)

// A chatterer is a reporter that ticks faster than its messages run.
func init() {
	methods := map[string]method{"report": {true, func(c *invocation) object { return functions["reporter"].methods["report"].run(c) }}}
	methods["add"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.SetTimer, Key: "report", Method: "report", Value: c.Argument, At: c.now() + 10, N: 10})
		return object{}
	}}
	functions["chatterer"] = native{level: call.Strict, methods: methods}
}

func (s *stage) addTo(g call.Group) call.Reply {
	return s.callAt(s.owner, invoking(g, "add", `{"key":"n","n":1}`, ""))
}

func (s *stage) mustLive(g call.Group) {
	if reply := s.callAt(s.owner, invoking(g, "count", `{"key":"n"}`, "")); reply.Err != nil {
		s.failf("%s, whose life span isn't over, gives %v", g, reply.Err)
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
func (s *stage) drawLifespans() {
	level, g := pick(s.rand, call.Strict, call.Bounded, call.Causal), aside{s, named("brief", "drawn")}
	s.fed = s.chance(0.5)
	var model lifeModel
	export := "kv"
	deploy := func(span time.Duration) {
		export = pick(s.rand, export, "mended kv") // whose hook must be kept
		s.deployBrief(export, level, span)
		model.deploy(span)
	}
	write := func() {
		model.write(s.now)
		s.mustWork(s.addTo(g.Group).Err)
	}
	deploy(time.Minute)
	write()
	const longestStep = 5 * time.Second
	for step := 0; step < 20 && !model.overdue(s.now+longestStep); step++ {
		switch s.rand.IntN(8) {
		case 0, 1, 2:
			deploy(pick(s.rand, 0, 8*time.Second, 8*time.Second, time.Minute))
		case 3:
			write()
		case 4:
			s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, pick(s.rand, s.a, s.c).Name, done) })
		case 5:
			model.began = s.now
			archive := g.export()
			archive.Answered = true // in case a hook has been replaced
			s.mustWork(g.restore(archive))
		default:
			s.pass(4 * time.Second)
			s.mustLive(g.Group)
		}
	}
	if model.span == 0 {
		s.pass(time.Minute)
		s.mustLive(g.Group)
		return
	}
	if left := model.began + model.span - s.now; left > time.Second {
		s.pass(left - time.Second)
		s.mustLive(g.Group)
	}
	s.mustEnd(g.Group)
}

var _ = deploysStories.tell(
	story{"groups are read, migrated and moved under a shorter life span", strict, func(s *stage) {
		level := pick(s.rand, call.Strict, call.Causal)
		s.deployBrief("kv", level, time.Hour)
		read, moved, written := named("brief", "read"), named("brief", "moved"), named("brief", "written")
		for _, g := range []call.Group{read, moved, written} {
			s.mustWork(s.addTo(g).Err)
		}
		s.deployBrief("mended kv", level, time.Second)
		s.mustLive(read)
		s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(moved, s.c.Name, done) })
		s.mustWork(s.addTo(written).Err)
		s.pass(5 * time.Second)
		s.mustLive(read)
		s.mustLive(moved)
		s.mustEnd(written)
	}, nil},

	story{"a life span is taken away, and deployed again once its old date has passed", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 10*time.Second)
		written, idle := named("brief", "written"), named("brief", "idle")
		s.mustWork(s.addTo(written).Err)
		s.pass(5 * time.Second)
		s.mustWork(s.addTo(idle).Err) // its wake comes under the next life span
		s.deployBrief("kv", call.Strict, 0)
		s.pass(5 * time.Second)
		s.deployBrief("kv", call.Strict, 10*time.Second)
		s.mustWork(s.addTo(written).Err)
		s.pass(9 * time.Second)
		s.mustLive(written)
		s.mustEnd(written)
		s.mustLive(idle)
	}, nil},

	story{"groups whose life span has not begun are imported", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 0)
		old, emptied := aside{s, named("brief", "old")}, aside{s, named("brief", "emptied")}
		s.mustWork(s.addTo(old.Group).Err)
		s.deployBrief("mended kv", call.Strict, 3*time.Second)
		s.mustLive(old.Group) // which migrates it
		s.mustWork(old.restore(old.export()))
		s.mustWork(s.addTo(emptied.Group).Err)
		s.mustWork(emptied.restore(&state.Archive{Level: call.Strict}))
		s.pass(10 * time.Second)
		for _, g := range []call.Group{old.Group, emptied.Group} {
			s.mustLive(g)
			s.mustWork(s.addTo(g).Err)
			s.mustEnd(g)
		}
	}, nil},

	story{"idle groups are imported under a shorter life span, from new archives and old", strict, func(s *stage) {
		timeless, long := aside{s, named("brief", "timeless")}, aside{s, named("brief", "long")}
		s.deployBrief("kv", call.Strict, 0)
		s.mustWork(s.addTo(timeless.Group).Err)
		s.deployBrief("kv", call.Strict, 40*time.Second)
		s.mustWork(s.addTo(long.Group).Err)
		s.deployBrief(pick(s.rand, "kv", "mended kv"), call.Strict, 2*time.Second)
		for _, g := range []aside{timeless, long} {
			s.mustLive(g.Group) // which may migrate it
			archive := g.export()
			archive.Lasting, archive.Exact = false, s.chance(0.5)
			s.mustWork(g.restore(archive))
		}
		s.pass(35 * time.Second)
		s.mustLive(long.Group)
		s.mustEnd(long.Group)
		s.mustLive(timeless.Group)
	}, nil},

	story{"a repeating timer always has a message on its way, beyond a life span", strict, func(s *stage) {
		s.deployBrief("chatterer", call.Strict, 3*time.Second)
		g := named("brief", "chatting")
		s.expect(s.owner.Name, firstAdd(g), `{}`)
		s.slowCalls, s.slowTime = 1, 100*ms
		s.mustEnd(g)
	}, nil},

	story{"a group with a feed is written all through a long reprieve", strict, func(s *stage) {
		s.fed = true
		s.deployBrief("kv", call.Strict, time.Hour)
		g := named("brief", "busy")
		s.mustWork(s.addTo(g).Err)
		s.sleep(6 * time.Minute)
		s.deployBrief("kv", call.Strict, time.Second)
		for until := s.now + 2*time.Minute; s.addTo(g).Err == nil; s.pass(5 * time.Second) {
			if s.now > until {
				s.failf("a group that was overdue by 6 minutes has lived 2 more")
			}
		}
		s.mustEnd(g)
	}, nil},

	story{"a minted group that nobody writes is watched through a deploy", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, time.Second)
		g := s.mintBrief(s.owner)
		watch := invoking(g, "count", `{"key":"n"}`, "")
		s.mustLive(g)
		watch.Watch, watch.Timeout = true, 10*time.Second
		s.send(s.owner, watch, func(call.Reply) {})
		s.pass(100 * ms)
		s.deployBrief("kv", call.Strict, 2*time.Second)
		s.pass(10 * time.Second)
		s.outlive(g)
	}, nil},

	story{"life spans are deployed at random, between a group's reads, writes, moves and imports", strict, (*stage).drawLifespans, nil},

	story{"life spans are deployed at random, among faults", strict, func(s *stage) { s.playLifespans() }, nil},
)
