package overload

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAnEvictedWriteEndsAtOnceAndMayHaveBeenApplied(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		s.SettleOn(s.Owner, s.A, s.B)
		lift, evicted := s.Hold(stage.Anyone, s.Owner, wire.Ack), false
		defer lift()
		write := s.Start(s.A, call.Request{
			Group: s.G.Group, Method: "delete", ID: s.TimedID(0), Argument: []byte(`{"key":"absent"}`), Caller: stage.PlayerNumber(1),
			Timeout: time.Minute, Eviction: func() bool { return evicted },
		})
		s.Pass(20 * ms)
		evicted = true
		if s.Pass(50 * ms); write.Err == nil || write.Err.Code != call.Overloaded || !write.Err.MaybeApplied {
			s.Failf("the write got %+v", write.Err)
		}
	})
}

func TestAFullOwnerRefusesItsLargestHolder(t *testing.T) {
	t.Parallel()
	for _, watch := range []bool{false, true} {
		stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
			s.Shrink(s.Owner)
			s.OpenTo(function.AnyPlayer)
			s.SettleOn(s.Owner, s.A, s.B)
			seen := s.ReplyTo(s.Owner, s.Dump())
			token, _ := session.Parse(seen.Session)
			if !watch {
				token.Past.Seq += 1 << 40
			}
			wait := func(player, bytes int) *call.Reply {
				read := s.Reading(s.G, 20*time.Second)
				read.Caller, read.Session, read.Argument = stage.PlayerNumber(player), token.String(), []byte("{}"+strings.Repeat(" ", bytes))
				read.Watch, read.After = watch, seen.Version
				return s.Start(s.Owner, read)
			}
			for i := range 20 {
				wait(1, 200_000+i)
			}
			s.Pass(100 * ms)
			quiet := wait(2, 300_000)
			if s.Pass(500 * ms); quiet.Err != nil {
				s.Failf("a player with one call (a watch: %v) got %v", watch, quiet.Err)
			}
		})
	}
}

func TestABusyGroupTakesNoRoomFromAnother(t *testing.T) {
	t.Parallel()
	for _, watch := range []bool{false, true} {
		stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
			s.Shrink(s.Owner)
			s.OpenTo(function.AnyPlayer)
			s.SettleOn(s.Owner, s.A, s.B)
			other := stage.Named(s.G.Function, "other")
			s.Demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(other, call.Causal, done) })
			s.Demand("move", stage.Moving(other, s.Owner))
			quiet, busy := waitingAt(s, other, watch), waitingAt(s, s.G.Group, watch)
			early := quiet(1, 30_000)
			var crowd []*call.Reply
			for i := range 450 {
				crowd = append(crowd, busy(10+i, 8000+i))
			}
			largest := quiet(3, call.MaxArgumentBytes-2)
			late := quiet(2, 30_000)
			s.Pass(100 * ms)
			full := slices.ContainsFunc(crowd, func(r *call.Reply) bool { return r.Err != nil && r.Err.Code == call.Overloaded })
			if early.Err != nil || late.Err != nil || early.Result != nil || !full {
				s.Failf("calls (watches: %v) before and after a crowd's got %v and %v, and the crowd filled its share: %v", watch, early.Err, late.Err, full)
			}
			if largest.Err != nil {
				s.Failf("the largest call (a watch: %v) got %v", watch, largest.Err)
			}
		})
	}
}

func TestAFullEntryTakesPlacesBackFromThoseWhoHoldMany(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.C)
		s.OpenTo(function.AnyPlayer)
		s.SettleOn(s.Owner, s.A, s.B)
		defer s.Hold(s.C, stage.Anyone, wire.Call)()
		calls := 0
		wait := func(player int) *call.Reply {
			calls++
			read := s.Reading(s.G, time.Minute)
			read.Group.Name, read.Caller = stage.PlayerNumber(calls).ID, stage.PlayerNumber(player)
			return s.Start(s.C, read)
		}
		for player := range 700 {
			if err := wait(player).Err; err != nil {
				s.Failf("beside %d players, one that holds nothing gets %v", player, err)
			}
			for range 4000 / (player + 1) {
				if wait(player).Err != nil {
					break
				}
			}
			s.Pass(2 * ms)
		}
	})
}

// waitingAt gives the way to start calls that wait at a group's owner.
func waitingAt(s *stage.Stage, g call.Group, watch bool) func(player, bytes int) *call.Reply {
	read := s.Reading(s.G, 20*time.Second)
	read.Group = g
	seen := s.CallAt(s.Owner, read)
	token, _ := session.Parse(seen.Session)
	if !watch {
		token.Past.Seq += 1 << 40
	}
	read.Session, read.Watch, read.After = token.String(), watch, seen.Version
	return func(player, bytes int) *call.Reply {
		read.Caller, read.Argument = stage.PlayerNumber(player), []byte("{}"+strings.Repeat(" ", bytes))
		defer s.Pass(ms)
		return s.Start(s.Owner, read)
	}
}

func TestSeveralBusyGroupsLeaveRoomForTheLargestCall(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "four-busy-groups-leave-no-room", func(s *stage.Stage) error {
		s.Shrink(s.Owner)
		s.OpenTo(function.AnyPlayer)
		var groups []func(player, bytes int) *call.Reply
		for _, name := range []string{"quiet", "a", "b", "c", "d"} {
			g := stage.Named(s.G.Function, name)
			s.Demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(g, call.Causal, done) })
			s.Demand("move", stage.Moving(g, s.Owner))
			groups = append(groups, waitingAt(s, g, false))
		}
		for i := range 600 {
			groups[1+i%4](10+i, 8000+i)
		}
		largest := groups[0](1, call.MaxArgumentBytes-2)
		if s.Pass(100 * ms); largest.Err != nil {
			return largest.Err
		}
		return nil
	})
}
