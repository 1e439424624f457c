package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

const sendingExport = "kv that sends"

func init() {
	sending := functions["kv"]
	sending.methods = maps.Clone(sending.methods)
	sending.methods["tell"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Send, To: named("kv", c.arg.Key), Method: "jot", Value: []byte(`{"key":"told"}`)})
		return object{}
	}}
	functions[sendingExport] = sending
}

// letPlayersTell gives each player three groups to create.
func (s *stage) letPlayersTell() {
	manifest := functions[sendingExport].manifest()
	manifest.LocalWrites = true
	manifest.Methods["tell"] = function.Method{Write: true, Access: function.AnyPlayer}
	s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: sendingExport, Export: sendingExport}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.demand("set", func(at *node.Node, done func(*call.Error)) {
		at.SwapSetting(service.PlayersSetting, nil, []byte(`{"groups_per_hour":0.001,"group_burst":3}`), done)
	})
	s.pass(5 * time.Second)
}

func (g aside) tell(at *machine, to string, want call.Code) {
	req := invoking(g.Group, "tell", `{"key":"`+to+`"}`, "")
	req.Caller = playerNumber(1)
	if err := g.callAt(at, req).Err; err == nil && want != "" || err != nil && (err.Code != want || err.MaybeApplied) {
		g.failf("a send to %s gives %+v", to, err)
	}
	g.pass(time.Second)
}

func TestAPlayerPaysOnlyForTheReceiversThatItCreates(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		s.letPlayersTell()
		g := s.farAt(s.c)
		tellFriend := func(at *machine, name string) {
			s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(named("kv", name), call.Causal, done) })
			g.tell(at, name, "")
		}
		for i := range 5 {
			tellFriend(s.c, fmt.Sprint("friend", i))
		}
		for i := range 3 {
			g.tell(s.c, fmt.Sprint("stranger", i), "")
		}
		g.tell(s.c, "one too many", call.Overloaded)
		g.tell(s.c, "stranger0", "")
		tellFriend(s.c, "last friend")
	})
}
