package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

func playOnce(t *testing.T, kind groupKind, play func(*stage)) {
	t.Helper()
	if failure := (story{kind: kind, play: play}).take(1); failure != "" {
		t.Fatal(failure)
	}
}

// shrink gives a node 4,096 places for calls in flight, and 4 MiB for calls that wait at their owner.
func (s *stage) shrink(m *machine) {
	m.MemoryMiB = 256
	s.restart(m)
	s.pass(5 * time.Second)
}

// start makes an unrecorded call, and gives the place where its reply will be.
func (s *stage) start(entry *machine, req call.Request) *call.Reply {
	reply := new(call.Reply)
	entry.process.post(func() { entry.process.node.Call(req, func(r call.Reply) { *reply = r }) })
	s.pass(100 * time.Microsecond)
	return reply
}

func (s *stage) reading(g *group, timeout time.Duration) call.Request {
	return call.Request{Group: g.Group, Method: "dump", Argument: []byte("{}"), Timeout: timeout}
}

func TestIdleWatchesTakeNoPlaceOfACall(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.c)
		watch := s.reading(s.g, 15*time.Second)
		watch.Watch, watch.After = true, s.version()
		for i := range 4500 {
			watch.Argument = fmt.Appendf(nil, `{"key":"%d"}`, i) // so that they share no read
			s.start(s.c, watch)
		}
		if reply := s.callAt(s.c, s.reading(s.g, time.Second)); reply.Err != nil {
			s.failf("beside idle watches, a call got %v", reply.Err)
		}
	})
}

func TestCallsToAGroupThatIsOutLeavePlacesForOthers(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.c)
		out, r1, r2 := s.g, s.byName["r1"], s.byName["r2"]
		s.g = s.addGroup("kv", call.Strict)
		s.do(s.c, s.put())
		s.settleOn(s.c, r1, r2)
		s.isolate(s.owner, s.a, s.b)
		var last *call.Reply
		for range 4500 {
			last = s.start(s.c, s.reading(out, 20*time.Second))
		}
		if s.pass(10 * ms); last.Err == nil || last.Err.Code != call.Overloaded || last.Err.MaybeApplied {
			s.failf("a call that found no place got %+v", last)
		}
		if reply := s.callAt(s.c, s.reading(s.g, time.Second)); reply.Err != nil {
			s.failf("a call to a sound group got %v", reply.Err)
		}
	})
}

func TestACutOffSiteReadsWhileItsPlacesAreTaken(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		s.shrink(s.c)
		var others []*group
		for range 16 {
			others = append(others, s.addGroup("kv", call.Strict))
		}
		s.useCopy(s.c)
		s.isolate(s.c)
		for i := range 4500 {
			s.start(s.c, s.reading(others[i%len(others)], 20*time.Second))
		}
		if reply := s.callAt(s.c, s.reading(s.g, 500*ms)); reply.Err != nil {
			s.failf("a read of the node's own site got %v", reply.Err)
		}
	})
}

func TestACallThatLeavesBeforeItsGroupIsBornSaysSo(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		late := s.reading(s.addGroup("kv", call.Strict), time.Second)
		late.Waited = 990 * ms
		lift := s.hold(anyone, s.c, wire.Answer)
		reply := s.callAt(s.c, late)
		if lift(); reply.Err == nil || !reply.MayHaveCreated {
			s.failf("a call that asked for a birth got %+v", reply)
		}
		s.do(s.c, s.dump())
		lift = s.hold(anyone, s.c, wire.Answer)
		reply = s.callAt(s.c, s.reading(s.g, 50*ms))
		if lift(); reply.Err == nil || reply.MayHaveCreated {
			s.failf("a call to a group that exists got %+v", reply)
		}
	})
}

func TestAForgedSessionTakesOnlyItsPlayersShareOfTheOwner(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		s.shrink(s.owner)
		s.openTo(function.AnyPlayer)
		s.settleOn(s.owner, s.a, s.b)
		seen := s.replyTo(s.owner, s.dump())
		token, err := session.Parse(seen.Session)
		if err != nil {
			s.failf("%v", err)
		}
		token.Past.Seq += 1 << 40
		forged := s.reading(s.g, 20*time.Second)
		forged.Caller, forged.Session, forged.Argument = playerNumber(1), token.String(), []byte("{}"+strings.Repeat(" ", 500_000))
		for range 12 {
			s.start(s.owner, forged)
		}
		s.pass(100 * ms)
		watch := s.watchAs(playerNumber(2), s.owner, "dump", seen.Version, seen.Session)
		s.pass(100 * ms)
		s.do(s.owner, s.put())
		if s.pass(time.Second); watch.Err != nil || watch.Version <= seen.Version {
			s.failf("another player's watch got %+v, %v", watch, watch.Err)
		}
	})
}

func TestOnePlayersWaitingCallsLeaveRoomAtTheOwner(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.owner)
		s.openTo(function.AnyPlayer)
		s.settleOn(s.owner, s.a, s.b)
		s.slowCalls, s.slowTime = 1, 40*ms
		argument := []byte(`{"key":"absent"}` + strings.Repeat(" ", 200_000))
		write := func(player int) *call.Reply {
			return s.start(s.owner, call.Request{Group: s.g.Group, Method: "delete", ID: s.timedID(0), Argument: argument, Caller: playerNumber(player), Timeout: 5 * time.Second})
		}
		var last *call.Reply
		for range 25 {
			last = write(1)
		}
		quiet := write(2)
		if s.pass(3 * time.Second); last.Err == nil || last.Err.Code != call.Overloaded || quiet.Err != nil || quiet.Version == 0 {
			s.failf("the busy player got %v, and the quiet one %v at version %d", last.Err, quiet.Err, quiet.Version)
		}
	})
}

func TestLargeWritesThatHaveYetToCommitHaveALimit(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.owner)
		var groups []*group
		for range 30 {
			s.g = s.addGroup("kv", call.Strict)
			s.do(s.owner, s.put())
			s.settleOn(s.owner, s.a, s.b)
			groups = append(groups, s.g)
		}
		s.slowCalls, s.slowTime = 1, 40*ms // so all have begun before any has shown its size
		lift := s.hold(anyone, s.owner, wire.Ack)
		refused := 0
		for _, s.g = range groups {
			large := s.put()
			large.arg.Value = new(strings.Repeat("x", 500_000))
			s.stranger().attempt(large, s.owner, 3*time.Second, func(reply call.Reply) {
				if reply.Err != nil && reply.Err.Code == call.Overloaded && !reply.Err.MaybeApplied {
					refused++
				}
			})
		}
		s.pass(100 * ms)
		var small call.Reply
		s.stranger().attempt(s.put(), s.owner, 3*time.Second, func(reply call.Reply) { small = reply })
		s.pass(100 * ms)
		lift()
		if s.pass(3 * time.Second); small.Err != nil || small.Version == 0 {
			s.failf("a small write beside them got %+v", small)
		}
		if refused < 10 || refused > 25 {
			s.failf("%d of 30 writes of 500 kB were refused, by a node with 8 MiB for them", refused)
		}
		s.stranger().must(s.put(), s.owner, time.Second)
	})
}

func TestOneGroupsUnsyncedWritesLeaveOthersServed(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.shrink(s.owner)
		s.settleOn(s.owner, s.a, s.b)
		calm := s.g
		s.g = s.addGroup("kv", call.Strict)
		s.do(s.owner, s.put())
		s.settleOn(s.owner, s.a, s.b)
		var busy, quiet call.Reply
		free := s.owner.stallDisk()
		for range 40 {
			large := s.put()
			large.arg.Value = new(strings.Repeat("x", 200_000))
			s.stranger().attempt(large, s.owner, 3*time.Second, func(reply call.Reply) { busy = reply })
			s.pass(10 * ms)
		}
		s.g = calm
		s.stranger().attempt(s.put(), s.owner, 3*time.Second, func(reply call.Reply) { quiet = reply })
		if s.pass(100 * ms); quiet.Version != 0 || busy.Err == nil || busy.Err.Code != call.Overloaded {
			s.failf("while megabytes waited for the disk, the busy group got %v, and another write reached version %d", busy.Err, quiet.Version)
		}
		read := s.callAt(s.owner, s.reading(calm, 100*ms)) // which would wait for that write, had it run
		free()
		if s.pass(time.Second); read.Err != nil || quiet.Err != nil || quiet.Version == 0 {
			s.failf("in the quiet group, a read got %v, and a write %v at version %d", read.Err, quiet.Err, quiet.Version)
		}
	})
}
