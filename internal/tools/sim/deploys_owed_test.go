package sim

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// A wall counts under one key in its old form, and under another in its new one. Its migration moves the count, adds to it, or fails.
func init() {
	wall := func(key string, migration func(*invocation) object) native {
		methods := map[string]method{
			"add":   {true, func(c *invocation) object { return object{"count": c.add(key, 1)} }},
			"count": {false, func(c *invocation) object { return object{"count": c.count(key)} }},
		}
		if migration != nil {
			methods[function.MigrateMethod] = method{true, migration}
		}
		return native{level: call.Causal, methods: methods}
	}
	functions["old wall"], functions["new wall"] = wall("old", nil), wall("new", nil)
	functions["failing wall"] = wall("new", func(*invocation) object { return nil })
	functions["growing wall"] = wall("new", func(c *invocation) object { return object{"count": c.add("new", 100)} })
	functions["moving wall"] = wall("new", func(c *invocation) object {
		c.add("new", c.count("old"))
		c.emit(function.Effect{Op: function.Delete, Key: "old"})
		return object{}
	})
}

// deployWall is a rollback if that release of the export has been deployed before.
func (s *stage) deployWall(export string, release int) { s.deployWallWith(export, release, true) }

func (s *stage) deployWallWith(export string, release int, localWrites bool) {
	manifest := functions[export].manifest()
	manifest.LocalWrites = localWrites
	s.deployWallAs(export, release, manifest)
}

func (s *stage) deployWallAs(export string, release int, manifest function.Manifest) {
	s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("wall", function.Code{Module: fmt.Sprint(export, release), Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

// oldWallAt makes a wall of the old form, with a count of 1 and some sites.
func (s *stage) oldWallAt(sites ...*machine) aside {
	s.deployWall("old wall", 1)
	g := aside{s, named("wall", "park")}
	g.add(s.owner)
	g.settle(sites...)
	return g
}

// postponeWall leaves a migration waiting for the site at c.
func (g aside) postponeWall(export string) (back func()) {
	back = g.isolate(g.c)
	g.deployWall(export, 1)
	g.mustCount(1)
	return back
}

var _ = deploysStories.tell(

	story{"a deploy shuts players out of a shared watch, while its migration is postponed", causal, func(s *stage) {
		deploy := func(export string, access function.Access) {
			manifest := functions[export].manifest()
			manifest.LocalWrites, manifest.Methods["count"] = true, function.Method{Access: access}
			s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
				at.Deploy("wall", function.Code{Module: export, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		g := s.oldWallAt(s.c)
		deploy("old wall", function.AnyPlayer)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		watch := invoking(g.Group, "count", `{}`, "")
		watch.After = s.callAt(s.owner, watch).Version
		watch.Watch, watch.Timeout = true, 15*time.Second
		replies := make([]call.Reply, 4)
		for i, caller := range []call.Caller{{}, {}, playerNumber(1), playerNumber(2)} {
			watch.Caller = caller
			s.send(s.d, watch, func(reply call.Reply) { replies[i] = reply })
			s.pass(ms)
		}
		s.pass(100 * ms)
		deploy("moving wall", function.NoPlayers)
		g.add(s.owner)
		s.pass(3 * time.Second)
		for i, reply := range replies {
			if forbidden := reply.Err != nil && reply.Err.Code == call.Forbidden; forbidden != (i >= 2) {
				s.failf("watcher %d got %+v", i, reply)
			}
		}
	}, []string{"old code shares an answer that new code bars"}},

	story{"a dropped migration falls to an owner that has never loaded it", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		back := g.postponeWall("moving wall")
		s.deployWall("new wall", 1)
		s.restart(s.owner)
		s.pass(3 * time.Second)
		g.settle()
		g.mustCount(1)
		s.owner.cantLoad = true
		back()
		for i := range 20 {
			s.expect(s.b.Name, invoking(g.Group, "add", `{}`, fmt.Sprint("add ", i)), fmt.Sprintf(`{"count":%d}`, i+2))
			s.pass(50 * ms)
		}
		s.owner.cantLoad = false
	}, nil},
)
