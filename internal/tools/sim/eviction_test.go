package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

func TestAnEvictedWriteEndsAtOnceAndMayHaveBeenApplied(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		s.settleOn(s.owner, s.a, s.b)
		lift, evicted := s.hold(anyone, s.owner, wire.Ack), false
		defer lift()
		write := s.start(s.a, call.Request{
			Group: s.g.Group, Method: "delete", ID: s.timedID(0), Argument: []byte(`{"key":"absent"}`), Caller: playerNumber(1),
			Timeout: time.Minute, Eviction: func() bool { return evicted },
		})
		s.pass(20 * ms)
		evicted = true
		if s.pass(50 * ms); write.Err == nil || write.Err.Code != call.Overloaded || !write.Err.MaybeApplied {
			s.failf("the write got %+v", write.Err)
		}
	})
}

func TestAFullOwnerRefusesItsLargestHolder(t *testing.T) {
	t.Parallel()
	for _, watch := range []bool{false, true} {
		playOnce(t, causal, func(s *stage) {
			s.shrink(s.owner)
			s.openTo(function.AnyPlayer)
			s.settleOn(s.owner, s.a, s.b)
			seen := s.replyTo(s.owner, s.dump())
			token, _ := session.Parse(seen.Session)
			if !watch {
				token.Past.Seq += 1 << 40
			}
			wait := func(player, bytes int) *call.Reply {
				read := s.reading(s.g, 20*time.Second)
				read.Caller, read.Session, read.Argument = playerNumber(player), token.String(), []byte("{}"+strings.Repeat(" ", bytes))
				read.Watch, read.After = watch, seen.Version
				return s.start(s.owner, read)
			}
			for i := range 20 {
				wait(1, 200_000+i)
			}
			s.pass(100 * ms)
			quiet := wait(2, 300_000)
			if s.pass(500 * ms); quiet.Err != nil {
				s.failf("a player with one call (a watch: %v) got %v", watch, quiet.Err)
			}
		})
	}
}

func TestABusyGroupTakesNoRoomFromAnother(t *testing.T) {
	t.Parallel()
	for _, watch := range []bool{false, true} {
		playOnce(t, causal, func(s *stage) {
			s.shrink(s.owner)
			s.openTo(function.AnyPlayer)
			s.settleOn(s.owner, s.a, s.b)
			other := named(s.g.Function, "other")
			s.demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(other, call.Causal, done) })
			s.demand("move", moving(other, s.owner))
			quiet, busy := s.waitingAt(other, watch), s.waitingAt(s.g.Group, watch)
			early := quiet(1, 30_000)
			var crowd []*call.Reply
			for i := range 450 {
				crowd = append(crowd, busy(10+i, 8000+i))
			}
			largest := quiet(3, call.MaxArgumentBytes-2)
			late := quiet(2, 30_000)
			s.pass(100 * ms)
			full := slices.ContainsFunc(crowd, func(r *call.Reply) bool { return r.Err != nil && r.Err.Code == call.Overloaded })
			if early.Err != nil || late.Err != nil || early.Result != nil || !full {
				s.failf("calls (watches: %v) before and after a crowd's got %v and %v, and the crowd filled its share: %v", watch, early.Err, late.Err, full)
			}
			if largest.Err != nil {
				s.failf("the largest call (a watch: %v) got %v", watch, largest.Err)
			}
		})
	}
}

func TestAFullEntryTakesPlacesBackFromThoseWhoHoldMany(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.c)
		s.openTo(function.AnyPlayer)
		s.settleOn(s.owner, s.a, s.b)
		defer s.hold(s.c, anyone, wire.Call)()
		calls := 0
		wait := func(player int) *call.Reply {
			calls++
			read := s.reading(s.g, time.Minute)
			read.Group.Name, read.Caller = playerNumber(calls).ID, playerNumber(player)
			return s.start(s.c, read)
		}
		for player := range 700 {
			if err := wait(player).Err; err != nil {
				s.failf("beside %d players, one that holds nothing gets %v", player, err)
			}
			for range 4000 / (player + 1) {
				if wait(player).Err != nil {
					break
				}
			}
			s.pass(2 * ms)
		}
	})
}

// waitingAt gives the way to start calls that wait at a group's owner.
func (s *stage) waitingAt(g call.Group, watch bool) func(player, bytes int) *call.Reply {
	read := s.reading(s.g, 20*time.Second)
	read.Group = g
	seen := s.callAt(s.owner, read)
	token, _ := session.Parse(seen.Session)
	if !watch {
		token.Past.Seq += 1 << 40
	}
	read.Session, read.Watch, read.After = token.String(), watch, seen.Version
	return func(player, bytes int) *call.Reply {
		read.Caller, read.Argument = playerNumber(player), []byte("{}"+strings.Repeat(" ", bytes))
		defer s.pass(ms)
		return s.start(s.owner, read)
	}
}

func TestSeveralBusyGroupsLeaveRoomForTheLargestCall(t *testing.T) {
	t.Parallel()
	shows(t, "four-busy-groups-leave-no-room", func(s *stage) error {
		s.shrink(s.owner)
		s.openTo(function.AnyPlayer)
		var groups []func(player, bytes int) *call.Reply
		for _, name := range []string{"quiet", "a", "b", "c", "d"} {
			g := named(s.g.Function, name)
			s.demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(g, call.Causal, done) })
			s.demand("move", moving(g, s.owner))
			groups = append(groups, s.waitingAt(g, false))
		}
		for i := range 600 {
			groups[1+i%4](10+i, 8000+i)
		}
		largest := groups[0](1, call.MaxArgumentBytes-2)
		if s.pass(100 * ms); largest.Err != nil {
			return largest.Err
		}
		return nil
	})
}
