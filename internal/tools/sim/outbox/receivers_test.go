package outbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// letPlayersTell gives each player three groups to create.
func letPlayersTell(s *stage.Stage) {
	manifest := sim.Functions[stage.SendingExport].Manifest()
	manifest.Methods["tell"] = function.Method{Write: true, Access: function.AnyPlayer}
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: stage.SendingExport, Export: stage.SendingExport}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.Demand("set", func(at *node.Node, done func(*call.Error)) {
		at.SwapSetting(service.PlayersSetting, nil, []byte(`{"groups_per_hour":0.001,"group_burst":3}`), done)
	})
	s.Pass(5 * time.Second)
}

func tell(g stage.Aside, at *sim.Machine, to string, want call.Code) {
	req := stage.Invoking(g.Group, "tell", `{"key":"`+to+`"}`, "")
	req.Caller = stage.PlayerNumber(1)
	if err := g.CallAt(at, req).Err; err == nil && want != "" || err != nil && (err.Code != want || err.MaybeApplied) {
		g.Failf("a send to %s gives %+v", to, err)
	}
	g.Pass(time.Second)
}

func TestAPlayerPaysOnlyForTheReceiversThatItCreates(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		letPlayersTell(s)
		g := s.FarAt(s.C)
		tellFriend := func(at *sim.Machine, name string) {
			s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(stage.Named("kv", name), call.Causal, done) })
			tell(g, at, name, "")
		}
		for i := range 5 {
			tellFriend(s.C, fmt.Sprint("friend", i))
		}
		for i := range 3 {
			tell(g, s.C, fmt.Sprint("stranger", i), "")
		}
		tell(g, s.C, "one too many", call.Overloaded)
		tell(g, s.C, "stranger0", "")
		tellFriend(s.C, "last friend")
	})
}

// moveAmidBroadcast has a player send to so many groups that exist. The sender moves before the messages leave, and comes back.
// It gives the outcome of that player's first send to a new group.
func moveAmidBroadcast(s *stage.Stage, friends int, directoryOut bool) error {
	letPlayersTell(s)
	g, names := s.AsideAt(), make([]string, friends)
	for i := range names {
		names[i] = fmt.Sprint("friend", i)
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(stage.Named("kv", names[i]), call.Causal, done) })
	}
	s.Demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(g.Group, 10*time.Second, done) })
	lift := func() {}
	if directoryOut {
		lift = s.Drop(s.Owner, stage.Anyone, wire.Call)
	}
	tell(g, s.Owner, strings.Join(names, ","), "")
	lift()
	g.Abroad()
	s.Pass(time.Minute)
	g.Settle()
	req := stage.Invoking(g.Group, "tell", `{"key":"stranger"}`, "")
	req.Caller = stage.PlayerNumber(1)
	if err := g.CallAt(s.Owner, req).Err; err != nil {
		return fmt.Errorf("a player that has created no group is refused: %w", err)
	}
	return nil
}

func TestAMoveAmidABroadcastLeavesItsPlayerFreeToCreate(t *testing.T) {
	t.Parallel()
	for _, friends := range []int{300, 3} {
		stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
			if err := moveAmidBroadcast(s, friends, false); err != nil {
				s.Failf("after a send to %d: %v", friends, err)
			}
		})
	}
}

func TestAMoveAmidABroadcastWithNoDirectoryLeavesItsPlayerFreeToCreate(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Causal, "unchecked-broadcast-stays-charged", func(s *stage.Stage) error { return moveAmidBroadcast(s, 10, true) })
}

func TestABroadcastPaysForItsNewReceivers(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		letPlayersTell(s)
		g := s.AsideAt()
		tell(g, s.Owner, "a,b,c,d,e", "")
		g.Abroad()
		g.Settle()
		tell(g, s.Owner, "one too many", call.Overloaded)
	})
}
