package copies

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
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestNothingWaitsForSitesOfWhichOneIsAlwaysOut(t *testing.T) {
	t.Parallel()
	p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 50, 5))
	p.Policy = placement.Static
	s := &stage.Stage{World: sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}
	s.Owner = s.ByName["r1"]
	g, edges := stage.Aside{Stage: s, Group: stage.Named("parade", "town")}, s.AllOf(member.Edge)
	deploy := func(steps ...string) {
		manifest := sim.Functions["parade"].Manifest()
		if manifest.LocalKeys, manifest.Migrations = "p/", steps; len(steps) == 0 {
			delete(manifest.Methods, function.MigrationMethod("bonus"))
		}
		s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
			at.Deploy("parade", function.Code{Module: fmt.Sprint(steps), Export: "parade"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		}))
	}
	stand := func(at *sim.Machine) call.Reply {
		return g.CallWith("", at, "stand", `{"key":"`+at.Name+`"}`, s.TimedID(0))
	}
	wantCount := func(n int) {
		s.Expect(s.Owner.Name, stage.Invoking(g.Group, "add", `{"key":"n","n":0}`, ""), fmt.Sprintf(`{"count":%d}`, n))
	}
	// Each outage begins before the last ends, and its site has a write that nobody else has.
	back := func() {}
	besideOutage := func(what string, work func()) {
		out := edges[7*s.Unique()%len(edges)]
		for _, m := range edges {
			g.CallWith("", m, "count", stage.CountN, "")
		}
		s.MustWork(stand(out).Err)
		last := back
		back = s.Isolate(out)
		last()
		s.Pass(4 * time.Second)
		if info, _ := s.Inspect(s.Owner, &sim.TrackedGroup{Group: g.Group}); len(info.Copies) < len(edges)-2 || stand(out).Saved != call.SavedLocal {
			s.Failf("before the %s, the group has %d sites, or %s takes no write", what, len(info.Copies), out.Name)
		}
		began := s.Now
		if work(); s.Now-began > 10*time.Second {
			s.Failf("the %s takes %v", what, s.Now-began)
		}
	}
	if failure := s.Try(func() {
		s.Found()
		deploy()
		g.Add(s.Owner)
		besideOutage("migration", func() {
			deploy("bonus")
			wantCount(101)
		})
		var archive *state.Archive
		besideOutage("backup", func() {
			archive = g.Export()
			g.Add(s.Owner)
		})
		besideOutage("restore", func() {
			archive.Exact = true
			barrier := s.RaiseBarrier(1)
			s.MustWork(s.Command(s.ByName["r2"], func(at *node.Node, done func(*call.Error)) { at.Under(barrier).Import(g.Group, archive.Bytes(), done) }))
			wantCount(101)
		})
		besideOutage("delete", func() {
			s.MustWork(g.Delete())
			s.MustGet(call.NotFound, g.CallWith("", s.Owner, "count", stage.CountN, ""))
		})
	}); failure != "" {
		t.Fatal(failure)
	}
}
