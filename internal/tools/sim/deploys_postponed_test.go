package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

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

var _ = deploysStories.tell(
	story{"a deploy mends a message and a timer while a site holds up its migration", causal, func(s *stage) {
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
)

// callRenamed deploys a migration that renames a write, while a site is out, and calls both names.
func (g aside) callRenamed() error {
	s := g.stage
	s.isolate(s.c)
	manifest := functions["mended kv"].manifest()
	delete(manifest.Methods, "add")
	s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: "renamed", Export: "mended kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
	old, renamed := g.callWith("", s.owner, "add", `{"key":"n"}`, ""), g.callWith("", s.owner, "plus", `{"key":"n"}`, "")
	s.heal()
	s.deployExport("mended kv")
	if old.Err != nil && renamed.Err != nil {
		return fmt.Errorf("the old name gives %w, and the new %w", old.Err, renamed.Err)
	}
	return nil
}

func TestARenamedMethodCanBeCalledWhileASiteIsOut(t *testing.T) {
	t.Parallel()
	holds(t, func(s *stage) error { return s.carefulAt(s.c).callRenamed() })
}

func TestARenamedMethodCanBeCalledWhileASiteWithLocalWritesIsOut(t *testing.T) {
	t.Parallel()
	shows(t, "postponed-migration-stops-renamed-method", func(s *stage) error { return s.asideAt(s.c).callRenamed() })
}
