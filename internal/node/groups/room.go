package groups

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A group's mail can leave only as other groups run it. So if mail kept a group from running messages, a ring of full ones would never drain.
// Only new work is refused for that. journal/decisions/messages-and-backups/room-for-owed-work.md has the reasons.

// Messages that keep breeding stop at maxBredBytes of mail. The others have room beyond that, or a ring that is so full could never drain.
const maxBredBytes, maxMailBytes = 4 * call.MaxGroupBytes, 5 * call.MaxGroupBytes

// overhead is kept only while a group is near its limit, since the first count reads all its mail.
type overhead struct {
	state.Overhead
	// These name the state that it is of.
	checksum state.Checksum
	bytes    int64
}

func (o *overhead) isOf(h *state.Header) bool {
	return o != nil && o.checksum == h.Checksum && o.bytes == h.Bytes
}

func (g *group) countOverhead() state.Overhead {
	if !g.overhead.isOf(&g.Header) {
		g.overhead = &overhead{state.CountOverhead(g.Group, g.Keys()), g.Header.Checksum, g.Header.Bytes}
	}
	return g.overhead.Overhead
}

// carryOverhead comes just before a draft is written.
func (g *group) carryOverhead(d *state.Draft) {
	if g.overhead.isOf(&g.Header) && d.Header.Bytes > call.MaxGroupBytes/2 {
		*g.overhead = overhead{d.OverheadFrom(g.overhead.Overhead), d.Header.Checksum, d.Header.Bytes}
	} else {
		g.overhead = nil
	}
}

// sizesFor gives a group's size before and after a run, as that is judged.
func (g *group) sizesFor(c *route.Call, d *state.Draft) (before, after int64) {
	if before, after = g.Header.Bytes, d.Header.Bytes; after <= call.MaxGroupBytes || c.Op == route.Invoke && !g.Header.Failing || mutant.On("owed work is refused for room") {
		return before, after
	}
	was := g.countOverhead()
	is := d.OverheadFrom(was)
	if before, after = before-was.Doubts, after-is.Doubts; c.Op == route.Invoke {
		return before, after
	}
	if (c.Op == route.Fire || c.Op == route.Seat) && is.Mail > was.Mail { // no other group waits for those
		return before - was.Causes, after - is.Causes
	}
	return before - was.Causes - was.Mail, after - is.Causes - is.Mail
}

// checkLimits refuses or puts off a run that its group or its node has no room for, or its player no allowance.
func (s *Server) checkLimits(g *group, c *route.Call, job *invoke.Job, d *state.Draft, run function.Outcome) verdict {
	effects := run.Effects
	before, after := g.sizesFor(c, d)
	after -= d.FreeTombstones(effects)
	tooLarge := invoke.CheckGrowth(g.Group, before, after)
	if tooLarge != nil && s.mayFitAfterExpiry(d, after-call.MaxGroupBytes) {
		s.Invoker.Overturn(job, nil)
		s.putOffForExpiry(g, c, job)
		return stop
	}
	relays := c.Op == route.Deliver && slices.ContainsFunc(effects, func(e function.Effect) bool { return e.Op == function.Send })
	if tooLarge == nil && relays && (s.awaitsRoomForMail(g, c) || g.outrunsItsMail(c, d)) {
		// This ends the attempt with no outcome, so that its sender's next wake makes it again. The answer shows that the group is in reach.
		a := s.answer(g)
		a.Err = call.Errorf(call.Overloaded, "the message waits for room in %q", g.Group)
		s.Invoker.Overturn(job, a.Err)
		s.Router.Answer(c, a)
		return stop
	}
	if relays {
		tooLarge = cmp.Or(g.checkMail(c, d, effects), tooLarge)
	}
	err := cmp.Or(tooLarge, s.checkSends(g, c, effects))
	if err == nil && c.Op == route.Invoke {
		err = s.checkRoom(state.Size(d.Changes()) + len(run.Result))
	}
	if err != nil {
		s.Invoker.Overturn(job, err)
		s.refuse(g, c, job, function.Outcome{Err: err})
		return stop
	}
	v := s.chargeForReceivers(g, c, effects)
	if v == stop {
		s.Invoker.Overturn(job, nil)
	}
	return v
}

// checkFeed refuses a write that a complete feed might have to drop. A message is sent again, and a timer stays due.
func (s *Server) checkFeed(g *group, c *route.Call) verdict {
	err := s.feeder.Refusal(g.Replica)
	if err == nil {
		return goOn
	}
	s.Counters.FeedRefusals++
	s.Router.Answer(c, &route.Answer{Err: err})
	return stop
}

// awaitsRoomForMail lets a group that is full of mail take more only from one that is as full. So the fullest of a ring can always send,
// and a receiver that is out makes none grow without end.
func (s *Server) awaitsRoomForMail(g *group, c *route.Call) bool {
	if g.Header.Bytes <= call.MaxGroupBytes || mutant.On("a full group takes any message") {
		return false
	}
	mail := g.countOverhead().Mail
	return mail > call.MaxGroupBytes && mail>>20 > int64(mutant.Zero("a full group takes no message from a fuller one", c.OutboxMessage.SenderMiB))
}

// outrunsItsMail is true of a group's message to itself, such as for a broadcast's next page, whose run will fit once other groups have taken theirs.
// They don't wait for that run: while a receiver puts this group off it is the fuller one, and can send.
func (g *group) outrunsItsMail(c *route.Call, d *state.Draft) bool {
	excess := d.Header.Bytes - call.MaxGroupBytes
	return excess > 0 && state.Group(c.Caller.ID) == g.Group && g.countOverhead().Leaving >= excess && !mutant.On("a group takes any message from itself")
}

// checkMail bounds the mail that messages' runs leave in a group.
func (g *group) checkMail(c *route.Call, d *state.Draft, effects []function.Effect) *call.Error {
	limit := int64(maxMailBytes)
	if breeds(c, effects) {
		limit = maxBredBytes
	}
	if d.Header.Bytes <= limit || d.OverheadFrom(g.countOverhead()).Mail <= limit {
		return nil
	}
	return call.Crashf("%q would have over %d MiB of messages to send: they breed faster than they run", g.Group, limit>>20)
}

// breeds reports whether a message's run sends several, or a larger one.
func breeds(c *route.Call, effects []function.Effect) bool {
	sends, bytes := 0, 0
	for _, e := range effects {
		if e.Op == function.Send {
			sends, bytes = sends+1, bytes+len(e.Value)
		}
	}
	return sends > 1 || bytes > len(c.Argument)
}

// checkSends lets owed work add to failed messages that only await their turn.
func (s *Server) checkSends(g *group, c *route.Call, effects []function.Effect) *call.Error {
	if g.Header.Failing && (c.Op == route.Deliver || c.Op == route.Migrate) && !mutant.On("mended messages jam their sender") {
		effects = slices.DeleteFunc(slices.Clone(effects), func(e function.Effect) bool {
			return e.Op != function.Send || !state.StillFails(g.Keys(), state.GroupOf(e.To), s.VersionOf(state.GroupOf(e.To)))
		})
	}
	return invoke.CheckSends(g.Group, &g.Header, g.Keys(), effects)
}
