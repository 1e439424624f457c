package sim

import (
	"maps"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// Each release of a moving function keeps its keys under a prefix of its own, and its migration takes them there.
// To its clients it is the plain function, so the checker notices a write that a deploy leaves behind.
func init() {
	for _, name := range []string{"kv", "presence"} {
		moving := functions[name]
		moving.methods = maps.Clone(moving.methods)
		for called, m := range moving.methods {
			moving.methods[called] = method{m.write, underPrefix(m.run)}
		}
		functions["settled "+name] = moving
		moving.methods = maps.Clone(moving.methods)
		moving.methods[function.MigrateMethod] = method{true, moveKeys}
		functions["moving "+name] = moving
	}
}

type prefixed struct {
	function.State
	prefix string
}

func (p prefixed) Get(key string) ([]byte, bool) { return p.State.Get(p.prefix + key) }

func (p prefixed) Scan(prefix, from string, visit func(key, value []byte) bool) {
	p.State.Scan(p.prefix+prefix, p.prefix+from, func(key, value []byte) bool { return visit(key[len(p.prefix):], value) })
}

func underPrefix(run func(*invocation) object) func(*invocation) object {
	return func(c *invocation) object {
		inner, prefix := *c, c.Code.Module+":"
		inner.Invocation = new(*c.Invocation)
		inner.State = prefixed{c.State, prefix}
		result := run(&inner)
		for _, e := range inner.effects {
			e.Key = prefix + e.Key
			c.emit(e)
		}
		return result
	}
}

// moveKeys goes by a key of its own, as the docs advise, so to run it again on migrated state mends nothing.
func moveKeys(c *invocation) object {
	const layoutKey = "~layout"
	if layout := c.text(layoutKey); layout != nil && *layout == c.Code.Module {
		return object{}
	}
	c.put(layoutKey, c.Code.Module)
	c.State.Scan("", "", func(stored, value []byte) bool {
		if stored[0] == '~' {
			return false
		}
		key := c.Code.Module + ":" + string(stored[strings.IndexByte(string(stored), ':')+1:])
		c.emit(function.Effect{Op: function.Delete, Key: string(stored)})
		if strings.Contains(key, ":c/") && c.Seed%2 == 0 { // a put moves a counter too
			c.emit(function.Effect{Op: function.Add, Key: key, N: function.Counter(value)})
		} else {
			c.put(key, string(value))
		}
		return true
	})
	return object{}
}

func (w *world) movingDeployment(name string) func(*node.Node, func(*call.Error)) {
	code := function.Code{Module: "layout" + strconv.Itoa(w.unique()), Export: "moving " + name}
	manifest := functions[code.Export].manifest()
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy(name, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// migrateAt deploys through a node, and calls the group, which migrates.
func (s *stage) migrateAt(m *machine) {
	deploy := s.movingDeployment("kv")
	s.await(progressWithin, func() string {
		if err := s.command(m, deploy); err != nil {
			return err.Error()
		}
		return ""
	})
	s.stranger().must(s.add(0), m, progressWithin)
}

var _ = copiesStories.tell(
	story{"sites are cut off and written to, through two deploys", causal, func(s *stage) {
		s.useCopy(s.c)
		s.useCopy(s.d)
		s.do(s.owner, s.add(0))
		s.isolate(s.c)
		player := s.newClient(s.c)
		for _, r := range []*request{s.add(0), s.put(), s.add(0)} {
			s.as(player, s.c, r)
		}
		s.migrateAt(s.owner)
		s.useCopy(s.d)
		s.isolate(s.d)
		s.do(s.d, s.add(0))
		s.migrateAt(s.owner)
	}, nil},
)

func TestDeploysThatMoveEveryKeyLoseNoCausalWrite(t *testing.T) {
	t.Parallel()
	playCausal(t, func(w *world) {
		w.faults = append(w.faults, "deploy", "deploy", "isolate")
		w.nemesis.kit["deploy"] = func(n *nemesis, _ *machine) func() {
			n.anywhere("deploy", n.movingDeployment(pick(n.rand, n.groups...).Function))
			return nil
		}
	})
}
