package stage

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
)

// CutEdges cuts all edges off from the regionals.
func (s *Stage) CutEdges() (lift func()) { return s.Isolate(s.Owner, s.A, s.C, s.D) }

func (s *Stage) DeployBound(bound time.Duration) *call.Error {
	return s.DeployBoundAt(s.Owner, bound, sim.Functions["kv"].Manifest().Level)
}

func (s *Stage) DeployBoundAt(m *sim.Machine, bound time.Duration, level call.Level) *call.Error {
	manifest := sim.Functions["kv"].Manifest()
	manifest.Bound, manifest.Level = bound, level
	return s.Command(m, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: "bound " + bound.String(), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
}

func (s *Stage) DeployExport(export string) {
	code := function.Code{Module: "release" + strconv.Itoa(100+s.Unique()), Export: export}
	manifest := sim.Functions[export].Manifest()
	s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

// MustRun demands that a call is answered under a version of the function, and by a node unless that is nil.
func (g Aside) MustRun(entry *sim.Machine, method, argument string, version uint64, by *sim.Machine) {
	reply := g.CallAt(entry, Invoking(g.Group, method, argument, ""))
	if reply.Err != nil || reply.FunctionVersion != version || by != nil && reply.Node != by.Name {
		g.Failf("%s at %s gives %v, from %s under version %d", method, entry.Name, reply.Err, reply.Node, reply.FunctionVersion)
	}
}

func (s *Stage) ReplyTo(entry *sim.Machine, r *sim.Request) call.Reply {
	return sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Attempt(r, entry, time.Second, then) })
}

// DeployBesideFullDisks deploys a module that some nodes can't load, the owner among them.
func (s *Stage) DeployBesideFullDisks(full ...*sim.Machine) {
	for _, m := range full {
		m.CantLoad = true
	}
	code := function.Code{Module: "a new module", Export: "kv"}
	s.Demand("the deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", code, sim.Functions["kv"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
}
