package watches

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestIdleWatchesTakeNoPlaceOfACall(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.C)
		watch := s.Reading(s.G, 15*time.Second)
		watch.Watch, watch.After = true, s.Version()
		for i := range 4500 {
			watch.Argument = fmt.Appendf(nil, `{"key":"%d"}`, i) // so that they share no read
			s.Start(s.C, watch)
		}
		if reply := s.CallAt(s.C, s.Reading(s.G, time.Second)); reply.Err != nil {
			s.Failf("beside idle watches, a call got %v", reply.Err)
		}
	})
}

func TestCallsToAGroupThatIsOutLeavePlacesForOthers(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.C)
		out, r1, r2 := s.G, s.ByName["r1"], s.ByName["r2"]
		s.G = s.AddGroup("kv", call.Strict)
		s.Do(s.C, s.Put())
		s.SettleOn(s.C, r1, r2)
		s.Isolate(s.Owner, s.A, s.B)
		var last *call.Reply
		for range 4500 {
			last = s.Start(s.C, s.Reading(out, 20*time.Second))
		}
		if s.Pass(10 * ms); last.Err == nil || last.Err.Code != call.Overloaded || last.Err.MaybeApplied {
			s.Failf("a call that found no place got %+v", last)
		}
		if reply := s.CallAt(s.C, s.Reading(s.G, time.Second)); reply.Err != nil {
			s.Failf("a call to a sound group got %v", reply.Err)
		}
	})
}

func TestACutOffSiteReadsWhileItsPlacesAreTaken(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		s.Shrink(s.C)
		var others []*sim.TrackedGroup
		for range 16 {
			others = append(others, s.AddGroup("kv", call.Strict))
		}
		s.UseCopy(s.C)
		s.Isolate(s.C)
		for i := range 4500 {
			s.Start(s.C, s.Reading(others[i%len(others)], 20*time.Second))
		}
		if reply := s.CallAt(s.C, s.Reading(s.G, 500*ms)); reply.Err != nil {
			s.Failf("a read of the node's own site got %v", reply.Err)
		}
	})
}

func TestACallThatLeavesBeforeItsGroupIsBornSaysSo(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		late := s.Reading(s.AddGroup("kv", call.Strict), time.Second)
		late.Waited = 990 * ms
		lift := s.Hold(stage.Anyone, s.C, wire.Answer)
		reply := s.CallAt(s.C, late)
		if lift(); reply.Err == nil || !reply.MayHaveCreated {
			s.Failf("a call that asked for a birth got %+v", reply)
		}
		s.Do(s.C, s.Dump())
		lift = s.Hold(stage.Anyone, s.C, wire.Answer)
		reply = s.CallAt(s.C, s.Reading(s.G, 50*ms))
		if lift(); reply.Err == nil || reply.MayHaveCreated {
			s.Failf("a call to a group that exists got %+v", reply)
		}
	})
}

func TestAForgedSessionTakesOnlyItsPlayersShareOfTheOwner(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		s.Shrink(s.Owner)
		s.OpenTo(function.AnyPlayer)
		s.SettleOn(s.Owner, s.A, s.B)
		seen := s.ReplyTo(s.Owner, s.Dump())
		token, err := session.Parse(seen.Session)
		if err != nil {
			s.Failf("%v", err)
		}
		token.Past.Seq += 1 << 40
		forged := s.Reading(s.G, 20*time.Second)
		forged.Caller, forged.Session, forged.Argument = stage.PlayerNumber(1), token.String(), []byte("{}"+strings.Repeat(" ", 500_000))
		for range 12 {
			s.Start(s.Owner, forged)
		}
		s.Pass(100 * ms)
		watch := s.WatchAs(stage.PlayerNumber(2), s.Owner, "dump", seen.Version, seen.Session)
		s.Pass(100 * ms)
		s.Do(s.Owner, s.Put())
		if s.Pass(time.Second); watch.Err != nil || watch.Version <= seen.Version {
			s.Failf("another player's watch got %+v, %v", watch, watch.Err)
		}
	})
}

func TestOnePlayersWaitingCallsLeaveRoomAtTheOwner(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.Owner)
		s.OpenTo(function.AnyPlayer)
		s.SettleOn(s.Owner, s.A, s.B)
		s.SlowCalls, s.SlowTime = 1, 40*ms
		argument := []byte(`{"key":"absent"}` + strings.Repeat(" ", 200_000))
		write := func(player int) *call.Reply {
			return s.Start(s.Owner, call.Request{Group: s.G.Group, Method: "delete", ID: s.TimedID(0), Argument: argument, Caller: stage.PlayerNumber(player), Timeout: 5 * time.Second})
		}
		var last *call.Reply
		for range 25 {
			last = write(1)
		}
		quiet := write(2)
		if s.Pass(3 * time.Second); last.Err == nil || last.Err.Code != call.Overloaded || quiet.Err != nil || quiet.Version == 0 {
			s.Failf("the busy player got %v, and the quiet one %v at version %d", last.Err, quiet.Err, quiet.Version)
		}
	})
}

func TestLargeWritesThatHaveYetToCommitHaveALimit(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.Owner)
		var groups []*sim.TrackedGroup
		for range 30 {
			s.G = s.AddGroup("kv", call.Strict)
			s.Do(s.Owner, s.Put())
			s.SettleOn(s.Owner, s.A, s.B)
			groups = append(groups, s.G)
		}
		s.SlowCalls, s.SlowTime = 1, 40*ms // so all have begun before any has shown its size
		lift := s.Hold(stage.Anyone, s.Owner, wire.Ack)
		refused := 0
		for _, s.G = range groups {
			large := s.Put()
			large.Arg.Value = new(strings.Repeat("x", 500_000))
			s.Stranger().Attempt(large, s.Owner, 3*time.Second, func(reply call.Reply) {
				if reply.Err != nil && reply.Err.Code == call.Overloaded && !reply.Err.MaybeApplied {
					refused++
				}
			})
		}
		s.Pass(100 * ms)
		var small call.Reply
		s.Stranger().Attempt(s.Put(), s.Owner, 3*time.Second, func(reply call.Reply) { small = reply })
		s.Pass(100 * ms)
		lift()
		if s.Pass(3 * time.Second); small.Err != nil || small.Version == 0 {
			s.Failf("a small write beside them got %+v", small)
		}
		if refused < 10 || refused > 25 {
			s.Failf("%d of 30 writes of 500 kB were refused, by a node with 8 MiB for them", refused)
		}
		s.Stranger().Must(s.Put(), s.Owner, time.Second)
	})
}

func TestOneGroupsUnsyncedWritesLeaveOthersServed(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Shrink(s.Owner)
		s.SettleOn(s.Owner, s.A, s.B)
		calm := s.G
		s.G = s.AddGroup("kv", call.Strict)
		s.Do(s.Owner, s.Put())
		s.SettleOn(s.Owner, s.A, s.B)
		var busy, quiet call.Reply
		free := s.Owner.StallDisk()
		for range 40 {
			large := s.Put()
			large.Arg.Value = new(strings.Repeat("x", 200_000))
			s.Stranger().Attempt(large, s.Owner, 3*time.Second, func(reply call.Reply) { busy = reply })
			s.Pass(10 * ms)
		}
		s.G = calm
		s.Stranger().Attempt(s.Put(), s.Owner, 3*time.Second, func(reply call.Reply) { quiet = reply })
		if s.Pass(100 * ms); quiet.Version != 0 || busy.Err == nil || busy.Err.Code != call.Overloaded {
			s.Failf("while megabytes waited for the disk, the busy group got %v, and another write reached version %d", busy.Err, quiet.Version)
		}
		read := s.CallAt(s.Owner, s.Reading(calm, 100*ms)) // which would wait for that write, had it run
		free()
		if s.Pass(time.Second); read.Err != nil || quiet.Err != nil || quiet.Version == 0 {
			s.Failf("in the quiet group, a read got %v, and a write %v at version %d", read.Err, quiet.Err, quiet.Version)
		}
	})
}
