package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const sendingExport = "kv that sends"

func init() {
	sending := functions["kv"]
	sending.methods = maps.Clone(sending.methods)
	sending.methods["tell"] = method{true, func(c *invocation) object {
		for to := range strings.SplitSeq(c.arg.Key, ",") {
			c.emit(function.Effect{Op: function.Send, To: named("kv", to), Method: "jot", Value: []byte(`{"key":"told"}`)})
		}
		return object{}
	}}
	functions[sendingExport] = sending
}

// letPlayersTell gives each player three groups to create.
func (s *stage) letPlayersTell() {
	manifest := functions[sendingExport].manifest()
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

// moveAmidBroadcast has a player send to so many groups that exist. The sender moves before the messages leave, and comes back.
// It gives the outcome of that player's first send to a new group.
func (s *stage) moveAmidBroadcast(friends int, directoryOut bool) error {
	s.letPlayersTell()
	g, names := s.asideAt(), make([]string, friends)
	for i := range names {
		names[i] = fmt.Sprint("friend", i)
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(named("kv", names[i]), call.Causal, done) })
	}
	s.demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(g.Group, 10*time.Second, done) })
	lift := func() {}
	if directoryOut {
		lift = s.drop(s.owner, anyone, wire.Call)
	}
	g.tell(s.owner, strings.Join(names, ","), "")
	lift()
	g.abroad()
	s.pass(time.Minute)
	g.settle()
	req := invoking(g.Group, "tell", `{"key":"stranger"}`, "")
	req.Caller = playerNumber(1)
	if err := g.callAt(s.owner, req).Err; err != nil {
		return fmt.Errorf("a player that has created no group is refused: %w", err)
	}
	return nil
}

func TestAMoveAmidABroadcastLeavesItsPlayerFreeToCreate(t *testing.T) {
	t.Parallel()
	for _, friends := range []int{300, 3} {
		playOnce(t, causal, func(s *stage) {
			if err := s.moveAmidBroadcast(friends, false); err != nil {
				s.failf("after a send to %d: %v", friends, err)
			}
		})
	}
}

func TestAMoveAmidABroadcastWithNoDirectoryLeavesItsPlayerFreeToCreate(t *testing.T) {
	t.Parallel()
	showsAt(t, causal, "unchecked-broadcast-stays-charged", func(s *stage) error { return s.moveAmidBroadcast(10, true) })
}

func TestABroadcastPaysForItsNewReceivers(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		s.letPlayersTell()
		g := s.asideAt()
		g.tell(s.owner, "a,b,c,d,e", "")
		g.abroad()
		g.settle()
		g.tell(s.owner, "one too many", call.Overloaded)
	})
}
