package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
)

// The migration of "parade" adds a hundred to its count.
func init() {
	functions["parade"] = native{level: call.Causal, methods: map[string]method{
		"stand": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Put, Key: "p/" + c.arg.Key, Value: []byte("x")})
			return object{}
		}},
		"add":                             functions["kv"].methods["add"],
		"count":                           functions["kv"].methods["count"],
		function.MigrationMethod("bonus"): {true, func(c *invocation) object { return object{"count": c.add("c/n", 100)} }},
	}}
}

func TestNothingWaitsForSitesOfWhichOneIsAlwaysOut(t *testing.T) {
	t.Parallel()
	p := calm(smallCity(city.Near, 1, 3, 50, 5))
	p.policy = placement.Static
	s := &stage{world: newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}
	s.owner = s.byName["r1"]
	g, edges := aside{s, named("parade", "town")}, s.allOf(member.Edge)
	deploy := func(steps ...string) {
		manifest := functions["parade"].manifest()
		if manifest.LocalKeys, manifest.Migrations = "p/", steps; len(steps) == 0 {
			delete(manifest.Methods, function.MigrationMethod("bonus"))
		}
		s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
			at.Deploy("parade", function.Code{Module: fmt.Sprint(steps), Export: "parade"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		}))
	}
	stand := func(at *machine) call.Reply {
		return g.callWith("", at, "stand", `{"key":"`+at.Name+`"}`, s.timedID(0))
	}
	wantCount := func(n int) {
		s.expect(s.owner.Name, invoking(g.Group, "add", `{"key":"n","n":0}`, ""), fmt.Sprintf(`{"count":%d}`, n))
	}
	// Each outage begins before the last ends, and its site has a write that nobody else has.
	back := func() {}
	besideOutage := func(what string, work func()) {
		out := edges[7*s.unique()%len(edges)]
		for _, m := range edges {
			g.callWith("", m, "count", countN, "")
		}
		s.mustWork(stand(out).Err)
		last := back
		back = s.isolate(out)
		last()
		s.pass(4 * time.Second)
		if info, _ := s.inspect(s.owner, &group{Group: g.Group}); len(info.Copies) < len(edges)-2 || stand(out).Saved != call.SavedLocal {
			s.failf("before the %s, the group has %d sites, or %s takes no write", what, len(info.Copies), out.Name)
		}
		began := s.now
		if work(); s.now-began > 10*time.Second {
			s.failf("the %s takes %v", what, s.now-began)
		}
	}
	if failure := s.try(func() {
		s.found()
		deploy()
		g.add(s.owner)
		besideOutage("migration", func() {
			deploy("bonus")
			wantCount(101)
		})
		var archive *state.Archive
		besideOutage("backup", func() {
			archive = g.export()
			g.add(s.owner)
		})
		besideOutage("restore", func() {
			archive.Exact = true
			s.importUnder(s.raiseBarrier(1), g.Group, archive.Bytes())
			wantCount(101)
		})
		besideOutage("delete", func() {
			s.mustWork(g.delete())
			s.mustGet(call.NotFound, g.callWith("", s.owner, "count", countN, ""))
		})
	}); failure != "" {
		t.Fatal(failure)
	}
}
