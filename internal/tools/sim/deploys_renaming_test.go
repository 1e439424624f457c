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
