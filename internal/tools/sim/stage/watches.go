package stage

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
)

func PlayOnce(t *testing.T, kind sim.GroupKind, play func(*Stage)) {
	t.Helper()
	if failure := (Story{Kind: kind, Play: play}).Take(1); failure != "" {
		t.Fatal(failure)
	}
}

// Shrink gives a node 4,096 places for calls in flight, and 4 MiB for calls that wait at their owner.
func (s *Stage) Shrink(m *sim.Machine) {
	m.MemoryMiB = 256
	s.Restart(m)
	s.Pass(5 * time.Second)
}

// Start makes an unrecorded call, and gives the place where its reply will be.
func (s *Stage) Start(entry *sim.Machine, req call.Request) *call.Reply {
	reply := new(call.Reply)
	entry.Process.Post(func() { entry.Process.Node.Call(req, func(r call.Reply) { *reply = r }) })
	s.Pass(100 * time.Microsecond)
	return reply
}

func (s *Stage) Reading(g *sim.TrackedGroup, timeout time.Duration) call.Request {
	return call.Request{Group: g.Group, Method: "dump", Argument: []byte("{}"), Timeout: timeout}
}

func PlayerNumber(n int) call.Caller { return call.Caller{Kind: call.Player, ID: fmt.Sprint("p", n)} }

func (s *Stage) Version() uint64 { return s.ReplyTo(s.Owner, s.Dump()).Version }

// OpenTo deploys a kv that greets, and whose methods have this access.
func (s *Stage) OpenTo(access function.Access) {
	manifest := sim.Functions[greetingExport].Manifest()
	for name, m := range manifest.Methods {
		manifest.Methods[name] = function.Method{Write: m.Write, Access: access}
	}
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: fmt.Sprint("greeting", access), Export: greetingExport}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.Pass(time.Second)
	for _, entry := range []*sim.Machine{s.C, s.D} {
		s.Do(entry, s.Dump()) // has it hear of the deploy
	}
	s.Pass(time.Second)
}

// WatchAs begins a watch, a moment after the last, and gives the place where its reply will be.
func (s *Stage) WatchAs(caller call.Caller, entry *sim.Machine, method string, after uint64, session string) *call.Reply {
	return s.BeginWatch(entry, call.Request{Method: method, Argument: []byte("{}"), Caller: caller, Session: session, After: after})
}

func (s *Stage) BeginWatch(entry *sim.Machine, req call.Request) *call.Reply {
	reply := new(call.Reply)
	req.Group, req.Watch, req.Timeout = s.G.Group, true, 15*time.Second
	entry.Process.Post(func() { entry.Process.Node.Call(req, func(r call.Reply) { *reply = r }) })
	s.Pass(10 * time.Microsecond)
	return reply
}

func (s *Stage) NewSign() call.Group {
	sign, manifest := call.Group{Function: "sign", Name: "gate"}, sim.Functions["sign"].Manifest()
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("sign", function.Code{Module: "sign", Export: "sign"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.Pass(time.Second)
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(sign, call.Causal, done) })
	s.Demand("move", Moving(sign, s.Owner))
	return sign
}
