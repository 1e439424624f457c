package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

func init() {
	ringing := func(name string) method {
		return method{true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.SetTimer, Key: "crop", Method: name, Value: []byte("{}"), At: c.now() + 1000, N: 1000})
			return object{}
		}}
	}
	counting := func(stat string) method {
		return method{true, func(c *invocation) object {
			c.world.stats[stat]++
			return object{}
		}}
	}
	functions["farm"] = native{level: call.Strict, methods: map[string]method{"plant": ringing("grow"), "grow": counting("growths")}}
	functions["farm renamed"] = native{level: call.Strict, methods: map[string]method{function.MigrateMethod: ringing("harvest"), "harvest": counting("harvests")}}

	look := method{false, func(*invocation) object { return object{} }}
	functions["room"] = native{level: call.Causal, methods: map[string]method{"look": look}}
	functions["room migrating"] = native{level: call.Causal, methods: map[string]method{"look": look, function.MigrateMethod: counting("rooms migrated")}}
}

var _ = deploysStories.tell(
	story{"a deploy renames an idle group's timer, and its migration sets it again", strict, func(s *stage) {
		s.deployAs("farm", "farm", function.AnyPlayer)
		s.write(call.Group{Function: "farm", Name: "ann"}, "plant", argument{})
		s.deployAs("farm", "farm renamed", function.AnyPlayer)
		if !s.within(5*time.Second, func() bool { return s.stats["harvests"] > 0 }) {
			s.failf("the timer has stopped")
		}
	}, []string{"a renamed timer begins no migration"}},

	story{"a causal group that nobody has written is watched through a deploy", strict, func(s *stage) {
		s.deployAs("room", "room", function.AnyPlayer)
		look := invoking(call.Group{Function: "room", Name: "empty"}, "look", `{}`, "")
		for range 5 {
			s.callAt(s.d, look)
			s.callAt(s.c, look)
			s.pass(200 * ms)
		}
		until := s.now + 6*time.Second
		var watch func(call.Reply)
		watch = func(last call.Reply) {
			if next := look; s.now < until {
				next.Watch, next.After, next.Timeout = true, last.Version, 5*time.Second
				s.send(s.d, next, watch)
			}
		}
		watch(call.Reply{})
		s.pass(time.Second)
		s.deployAs("room", "room migrating", function.AnyPlayer)
		s.pass(time.Second)
		s.pass(8 * time.Second)
		if s.callAt(s.d, look); s.stats["rooms migrated"] > 0 {
			s.failf("the group has been migrated")
		}
	}, nil},

	story{"a causal group that nobody has written is exported and imported before a deploy", strict, func(s *stage) {
		s.deployAs("room", "room", function.AnyPlayer)
		look := invoking(call.Group{Function: "room", Name: "empty"}, "look", `{}`, "")
		for range 5 {
			s.callAt(s.d, look)
			s.pass(200 * ms)
		}
		var archive []byte
		s.demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(look.Group, func(part []byte, err *call.Error) {
				archive = part
				done(err)
			})
		})
		s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(look.Group, archive, done) })
		s.deployAs("room", "room migrating", function.AnyPlayer)
		s.pass(3 * time.Second)
		s.callAt(s.d, look)
		if s.pass(3 * time.Second); s.stats["rooms migrated"] > 0 {
			s.failf("the group has been migrated")
		}
	}, nil},
)
