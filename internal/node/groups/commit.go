package groups

import (
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// write makes a draft the group's next state, and takes the draft back. Every change that an owner makes goes through here,
// so this is where all that follows from a change begins: its feed hears of it, its messages leave, and its commit wakes watchers and waiting calls.
//
// Done is told whether the write has committed. With none, the write is lazy unless watchers wait for it.
func (s *Server) write(g *group, admitted draft, done func(ok bool)) {
	d := admitted.Draft
	if d.Header.Level == call.Causal {
		s.noteEra(g, d)
	}
	s.outbox.MarkUnposted(d)
	g.outbox.NoteRequests(d)
	s.feeder.Record(g.Replica, d)
	s.planEnd(g, d) // last, since the feeder may put the wake off
	s.stampTime(g, d)
	s.nearlyFull.note(g.Group, d.Header.Bytes)
	changes := d.Changes()
	large, posts := largeBytes(state.Size(changes)), state.Posts(changes)
	var ended func(ok bool)
	if done != nil || large > 0 || g.watched() && d.Header.Version != g.Header.Version {
		s.largeWrites.Add(large)
		ended = func(ok bool) {
			s.largeWrites.Add(-large)
			if done != nil {
				done(ok)
			}
			if ok && g.Owns() {
				s.committed(g)
			}
		}
	}
	g.carryOverhead(d)
	if g.Write(d.Header, changes, ended); g.Header.Position.Seq != d.Seq() && !mutant.Any() {
		panic(fmt.Sprintf("write %d to %q has been drafted as %d, which its fences and eras name", g.Header.Position.Seq, g.Group, d.Seq()))
	}
	if d.Retrying != nil {
		s.goOnRetrying(g, d.Retrying)
	}
	s.Table.ReleaseDraft(d)
	if posts {
		s.outbox.Deliver(&g.outbox)
	}
}

// promptly is the done of a write that is in a hurry, and has nobody to tell.
func promptly(bool) {}

// commit is write for a call, which it answers once the draft has committed. Finish, if not nil, completes the answer.
func (s *Server) commit(g *group, c *route.Call, d draft, finish func(*route.Answer)) {
	a := new(route.Answer)
	s.write(g, d, func(ok bool) { s.settleWrite(g, c, ok, a) })
	*a = s.answerNow(g)
	if finish != nil {
		finish(a)
	}
	s.shortcut(g, c, a)
}

func (s *Server) committed(g *group) {
	if g.watched() {
		s.stirWatches(g)
	}
	if !g.running {
		s.resume(g)
	}
}

// largeBytes is the size of a write if it is worth counting, and otherwise zero.
func largeBytes(size int) int {
	if size > 256<<10 {
		return size
	}
	return 0
}

// checkRoom refuses a caller's large write while others fill the node. Their runs all began before any had shown its size,
// and until it commits each is in memory several times: in its answer, its record, the log and its followers' frames.
func (s *Server) checkRoom(size int) *call.Error {
	if largeBytes(size) > 0 && s.largeWrites.Total() > 0 && s.largeWrites.Total()+size > 2*s.maxWaitingBytes {
		return call.Errorf(call.Overloaded, "large writes that have yet to commit fill the %d MiB that %s has for them", 2*s.maxWaitingBytes>>20, s.Links.Name(s.Self))
	}
	return nil
}
