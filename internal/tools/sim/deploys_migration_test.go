package sim

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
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

func (s *stage) deployExport(export string) {
	code := function.Code{Module: "release" + strconv.Itoa(100+s.unique()), Export: export}
	manifest := functions[export].manifest()
	manifest.LocalWrites = true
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
	story{"a pot is moved with a put, and taken, while a cut-off site has an add to it", causal, func(s *stage) {
		s.strand(s.counting("add", 10, 0))
		s.stranded(s.counting("add", 1, 0))
		s.migrateAt(s.owner)
		s.stranger().must(s.counting("take", 0, 0), s.owner, progressWithin)
	}, nil},

	story{"a migration with messages, chance and lifetimes meets a cut-off site's writes", causal, func(s *stage) {
		g := s.asideAt(s.c)
		g.mustRun(s.owner, "put", `{"key":"b","value":"old"}`, 1, nil)
		back := s.isolate(s.c, s.d)
		g.addLocally(s.c)
		g.mustRun(s.c, "put", `{"key":"a","value":"late"}`, 1, s.c)
		s.deployExport("paying kv")
		s.expect(s.owner.Name, invoking(g.Group, "delete", `{"key":"b"}`, ""), `{}`)
		back()
		s.pass(10 * time.Second)
		s.expect(s.a.Name, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":2}`)
		if got := s.callAt(s.c, invoking(g.Group, "get", `{"key":"b"}`, "")).Result; !bytes.Contains(got, []byte(`"value":null`)) {
			s.failf("the deleted key gives %s", got)
		}
	}, []string{"group migrates beside open streams"}},

	story{"a deploy's code is the next to run, when all sites are in reach", causal, func(s *stage) {
		g := s.farAt(s.c, s.d)
		g.addEarly(s.c)
		s.deployExport("paying kv")
		g.mustRun(s.d, "count", `{"key":"n"}`, 2, nil)
		s.pass(time.Second)
		g.mustRun(s.c, "novel", `{}`, 2, s.c)
		s.expect(s.a.Name, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":2}`)
	}, nil},

	story{"the old code serves at the other sites while one holds up a migration", causal, func(s *stage) {
		g := s.farAt(s.c, s.d)
		back := s.isolate(s.c)
		s.deployExport("paying kv")
		g.mustRun(s.d, "count", `{"key":"n"}`, 1, nil)
		s.pass(5 * time.Second)
		g.mustRun(s.d, "bump", `{"key":"n","n":1}`, 1, s.d)
		if reply := s.callAt(s.d, invoking(g.Group, "novel", `{}`, "")); reply.Err == nil || reply.Err.Code != call.NoQuorum {
			s.failf("a method that only the new code has gives %v", reply.Err)
		}
		if named := s.owner.status().HoldingUp; !slices.Equal(named, []string{s.c.Name}) {
			s.failf("the owner's status names %v", named)
		}
		back()
		if s.pass(6 * time.Second); len(s.owner.status().HoldingUp) > 0 {
			s.failf("the owner's status names a node that is back")
		}
		s.expect(s.a.Name, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":2}`)
		g.mustRun(s.d, "novel", `{}`, 2, s.d)
	}, nil},

	story{"a site is cut off after a deploy, before its group has been called", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.deployExport("paying kv")
		s.pass(time.Second)
		back := s.isolate(s.c)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "count", `{"key":"n"}`, 1, s.c)
		g.mustRun(s.c, "add", `{"key":"n","n":1}`, 1, s.c)
		back()
		s.pass(5 * time.Second)
		g.mustRun(s.d, "count", `{"key":"n"}`, 2, nil)
		s.pass(time.Second)
		s.expect(s.a.Name, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":2}`)
	}, nil},

	story{"an owner with a site is cut off after a deploy, and read at once", causal, func(s *stage) {
		g := s.asideAt(s.owner)
		s.deployExport("paying kv")
		s.pass(time.Second)
		s.isolate(s.owner)
		s.callAt(s.owner, invoking(g.Group, "count", `{"key":"n"}`, ""))
		s.pass(5 * time.Second)
		g.mustRun(s.owner, "add", `{"key":"n","n":1}`, 1, s.owner)
	}, []string{"a cut-off owner ends streams"}},

	story{"a site is asked to end its stream, and is cut off before it has", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.drop(anyone, s.c, wire.Update)
		g.addEarly(s.c)
		s.deployExport("paying kv")
		g.mustRun(s.owner, "count", `{"key":"n"}`, 1, nil)
		s.isolate(s.c)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "add", `{"key":"n","n":1}`, 1, s.c)
	}, nil},

	story{"a group's only write is at a cut-off site when its function is deployed", causal, func(s *stage) {
		g := aside{s, named("kv", "aside")}
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
		g.settle(s.c, s.a)
		back := s.isolate(s.c, s.d)
		g.addLocally(s.c)
		s.deployExport("paying kv")
		s.pass(time.Second)
		g.add(s.a)
		back()
		s.pass(10 * time.Second)
		s.expect(s.a.Name, invoking(named("kv", "bank"), "count", `{"key":"n"}`, ""), `{"count":2}`)
	}, []string{"new group's sites run any version"}},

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
