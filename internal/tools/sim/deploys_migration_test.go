package sim

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// The migration of "paying kv" hands a counter to another group, rolls a die for every value, and gives those a lifetime.
func init() {
	paying := functions["kv"]
	paying.methods = maps.Clone(paying.methods)
	paying.methods["novel"] = method{false, func(*invocation) object { return object{} }}
	paying.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		if c.Group.Name != "aside" {
			return object{}
		}
		c.emit(function.Effect{Op: function.Send, To: named("kv", "bank"), Method: "add", Value: encode(argument{Key: "n", N: c.count("c/n")})})
		c.emit(function.Effect{Op: function.Delete, Key: "c/n"})
		for i, key := range slices.Sorted(maps.Keys(collect(c, "v/", asText))) {
			c.emit(function.Effect{Op: function.Put, Key: "v/" + key, Value: []byte(strconv.FormatUint(c.Seed>>i, 36)), At: c.Now.Add(time.Hour).UnixMilli()})
		}
		return object{}
	}}
	functions["paying kv"] = paying
}

// In kv a group can't "digest". In "mended kv" it can, "add" is "plus" as well, and there is a migration.
func init() {
	kv := functions["kv"]
	kv.methods["digest"] = method{true, func(*invocation) object { return nil }}
	kv.methods["feed"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Send, To: named("kv", "aside"), Method: "digest", Value: []byte("{}")})
		return object{}
	}}
	kv.methods["snack"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.SetTimer, Key: "snack", Method: "digest", Value: []byte("{}"), At: c.Now.UnixMilli()})
		return object{}
	}}
	kv.methods["tell"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Send, To: named("kv", "aside"), Method: c.arg.Key, Value: encode(argument{Key: "n", N: 1})})
		return object{}
	}}
	kv.methods = maps.Clone(kv.methods)
	kv.methods["digest"] = method{true, func(c *invocation) object { return object{"count": c.add("c/n", 10)} }}
	kv.methods["plus"] = kv.methods["add"]
	kv.methods[function.MigrateMethod] = method{true, func(*invocation) object { return object{} }}
	functions["mended kv"] = kv
}

func (s *stage) deployExport(export string) {
	code := function.Code{Module: "release" + strconv.Itoa(100+s.unique()), Export: export}
	manifest := functions[export].manifest()
	s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

// mustRun demands that a call is answered under a version of the function, and by a node unless that is nil.
func (g aside) mustRun(entry *machine, method, argument string, version uint64, by *machine) {
	reply := g.callAt(entry, invoking(g.Group, method, argument, ""))
	if reply.Err != nil || reply.FunctionVersion != version || by != nil && reply.Node != by.Name {
		g.failf("%s at %s gives %v, from %s under version %d", method, entry.Name, reply.Err, reply.Node, reply.FunctionVersion)
	}
}

var _ = deploysStories.tell(
	story{"a deploy mends a message and a timer while a site is out", causal, func(s *stage) {
		g := s.asideAt()
		s.expect(s.a.Name, invoking(named("kv", "feeder"), "feed", `{}`, ""), `{}`)
		s.expect(s.owner.Name, invoking(g.Group, "snack", `{}`, ""), `{}`)
		s.pass(40 * time.Second)
		g.settle(s.c)
		back := s.isolate(s.c)
		s.deployExport("mended kv")
		s.pass(4 * time.Second)
		back()
		s.pass(2 * time.Second)
		g.mustCount(21)
	}, nil},

	story{"a step comes with a renamed method while a site is cut off", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.isolate(s.c)
		manifest := functions["mended kv"].manifest()
		manifest.Migrations = []string{"migrate"}
		deploy := func(module string) {
			s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
				at.Deploy("kv", function.Code{Module: module, Export: "mended kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		delete(manifest.Methods, "add")
		deploy("renamed")
		g.mustRun(s.owner, "plus", `{"key":"n"}`, 2, s.owner)
		manifest.Methods = functions["mended kv"].manifest().Methods
		deploy("both names")
	}, nil},

	story{"a group that has only been read is not migrated", causal, func(s *stage) {
		g := aside{s, named("kv", "aside")}
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
		g.settle(s.c)
		s.deployExport("paying kv")
		g.mustRun(s.c, "count", `{"key":"n"}`, 2, nil)
		if info, _ := s.inspect(s.owner, &group{Group: g.Group}); info.Version != 0 {
			s.failf("the group has had %d writes", info.Version)
		}
	}, nil},
)
