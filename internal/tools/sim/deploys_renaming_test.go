package sim

import (
	"maps"
	"time"

	"tagalong/internal/function"
)

// A write of kv sets a team and its banner to one colour, for Lat milliseconds if that is given. In "renaming kv" a team is a squad.
func init() {
	paint := func(key string) method {
		return method{true, func(c *invocation) object {
			for _, key := range []string{key, "v/banner"} {
				c.emit(function.Effect{Op: function.Put, Key: key, Value: []byte(*c.arg.Value), At: min(c.arg.Lat, 1) * (c.Now.UnixMilli() + c.arg.Lat)})
			}
			return object{}
		}}
	}
	functions["kv"].methods["paint"] = paint("v/team")
	renaming := functions["kv"]
	renaming.methods = maps.Clone(renaming.methods)
	renaming.methods["paint"] = paint("v/squad")
	renaming.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		if team := c.text("v/team"); team != nil {
			c.put("v/squad", *team)
			c.emit(function.Effect{Op: function.Delete, Key: "v/team"})
		}
		return object{}
	}}
	functions["renaming kv"] = renaming
}

// renameBeside has a group painted, and then renamed and called while a cut-off site holds a write. It gives the cut some time.
func (s *stage) renameBeside(painted, method, argument string, lasts time.Duration, meanwhile func(aside)) aside {
	g := s.asideAt(s.c)
	s.expect(s.c.Name, invoking(g.Group, "paint", painted, ""), `{}`)
	s.pass(time.Second)
	back := s.isolate(s.c, s.d)
	g.mustRun(s.c, method, argument, 1, s.c)
	s.deployExport("renaming kv")
	meanwhile(g)
	s.pass(lasts)
	back()
	s.pass(10 * time.Second)
	return g
}

var _ = deploysStories.tell(
	story{"a write of two keys is late for the renaming of one", causal, func(s *stage) {
		g := s.renameBeside(`{"value":"red"}`, "paint", `{"value":"red"}`, time.Second, func(g aside) {
			s.expect(s.owner.Name, invoking(g.Group, "paint", `{"value":"blue"}`, ""), `{}`)
		})
		s.expect(s.a.Name, invoking(g.Group, "dump", `{}`, ""), `{"counts":{"n":1},"values":{"banner":"red","squad":"red"}}`)
	}, nil},

	story{"a delete is late for a renaming, and for its key's old end", causal, func(s *stage) {
		g := s.renameBeside(`{"value":"red","lat":8000}`, "delete", `{"key":"team"}`, 8*time.Second, func(g aside) { g.add(s.owner) })
		s.expect(s.a.Name, invoking(g.Group, "dump", `{}`, ""), `{"counts":{"n":2},"values":{}}`)
	}, nil},

	story{"a pot is taken at a cut-off site, and again after a deploy", causal, func(s *stage) {
		s.strand(s.counting("add", 10, 0))
		s.stranded(s.counting("take", 0, 0))
		s.migrateAt(s.owner)
		player := s.newClient(s.owner)
		player.must(s.counting("take", 0, 0), s.owner, progressWithin)
		player.must(s.counting("add", 3, 0), s.owner, progressWithin)
	}, nil},
)
