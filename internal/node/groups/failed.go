package groups

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// review lists, retries or discards a group's failed messages and timers, and its kept writes.
func (s *Server) review(g *group, c *route.Call) {
	var review service.Review
	if json.Unmarshal(c.Argument, &review) != nil {
		return
	}
	if review.Action == service.ListFailed {
		s.listFailed(g, c, review.Cursor)
		return
	}
	if v := s.admitOnce(g, c); v == stop {
		return
	}
	if review.Action == service.RetryFailed && len(review.IDs) == 1 {
		if kept, ok := state.KeptNamed(g.Keys(), review.IDs[0]); ok {
			s.retryKept(g, c, kept)
			return
		}
	}
	named := func(f state.Failed) bool { return len(review.IDs) == 0 || slices.Contains(review.IDs, f.ID) }
	d, now := g.admitted(changeKeys), s.Time.Now().UnixMilli()
	if !s.Invoker.Outdated(g.Group, &g.Header) {
		d.OweHooks(nil) // an earlier release may have listed a failed migration that is no longer owed
	}
	var done service.Reviewed
	switch review.Action {
	case service.RetryFailed:
		done.Count = d.Retry(named, now) + d.Resend(review.IDs, now)
	case service.RetryOutdated:
		done.Count = d.Retry(s.Failures.Outdated(g.Group), now)
	case service.DiscardFailed:
		if stalled(g, review.IDs) {
			s.Router.Answer(c, route.Refusal(call.Conflict, "the writes that a migration fails on have been acknowledged, and can't be discarded: deploy one that takes them"))
			return
		}
		var open bool
		if done.IDs, open = d.Discard(review.IDs, now); len(done.IDs) == 0 && open {
			s.Router.Answer(c, route.NotNow(call.Conflict, "that message is being sent again, and its receiver has yet to answer"))
			return
		}
		done.Count = len(done.IDs)
	}
	if done.Count == 0 && len(review.IDs) > 0 {
		a := s.answer(g)
		a.Err = call.Errorf(call.NotFound, "%q has no failed message, timer or write %.40q: it may have run by now", g.Group, review.IDs[0])
		s.replyAfterRead(g, c, core.Linearizable, a)
		return
	}
	result, _ := json.Marshal(done) // has nothing that could fail
	if c.ID != "" {
		d.Record(c.ID, state.Record{Digest: state.Digest("", nil), Result: result})
	}
	s.commit(g, c, d, func(a *route.Answer) { a.Result = result })
}

// goOnRetrying does a retry's next slice once the last has committed. What a fault leaves undone is tried after its usual wait.
func (s *Server) goOnRetrying(g *group, rest *state.Retrying) {
	g.Pins++
	g.Read(core.Committed, func(ok bool) {
		s.betweenRuns(g, func() {
			g.Pins--
			switch d, why := g.begin(changeKeys); {
			case why != nil || !g.QuorumInReach():
			case !ok:
				s.goOnRetrying(g, rest)
			default:
				d.RetrySlice(rest, s.Time.Now().UnixMilli())
				s.write(g, d, promptly)
			}
		})
	})
}

// stalled reports whether the IDs name only streams.
func stalled(g *group, ids []string) bool {
	streams := 0
	state.ScanFailed(g.Keys(), "", func(f state.Failed) bool {
		if f.Stall != nil && slices.Contains(ids, f.ID) {
			streams++
		}
		return true
	})
	return streams > 0 && streams == len(ids)
}

func (s *Server) listFailed(g *group, c *route.Call, cursor string) {
	const pageItems, pageBytes = 200, 1 << 20
	from, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil {
		s.Router.Answer(c, route.Refusal(call.BadRequest, "%.40q is not a cursor that a list gave", cursor))
		return
	}
	page, bytes := service.Reviewed{Count: int(state.FailedCount(g.Keys()))}, 0
	state.ScanFailed(g.Keys(), string(from), func(f state.Failed) bool {
		if len(page.Failed) == pageItems || bytes > pageBytes {
			page.Next = base64.RawURLEncoding.EncodeToString([]byte(f.Key))
			return false
		}
		item := s.describeFailed(g.Group, f)
		page.Failed, bytes = append(page.Failed, item), bytes+len(item.Argument)+len(item.ArgumentBase64)+len(f.Key)+len(item.Changes)
		return true
	})
	a := s.answer(g)
	a.Result, _ = json.Marshal(page) // has nothing that could fail
	s.replyAfterRead(g, c, core.Linearizable, a)
}

func (s *Server) describeFailed(group state.Group, f state.Failed) service.Failed {
	const latest = 253_402_300_799_000 // that JSON can hold
	item := service.Failed{ID: f.ID, Cause: f.Cause, Version: f.Version, Attempts: f.Attempts, Since: time.UnixMilli(min(max(f.Since, 0), latest)).UTC()}
	var argument []byte
	switch {
	case f.Stall != nil:
		item.Kind, item.To, item.Method = "writes", group.Public(), function.MigrateMethod
	case f.Kept != nil:
		item.Kind, item.To, item.Method, argument = "write", group.Public(), f.Kept.Run.Method, f.Kept.Argument()
		item.Site, item.Player, item.Changes = s.Links.Name(f.Kept.Record.Node), f.Kept.Record.Player, describeEffects(f.Kept.Effects)
	case f.OutboxMessage != nil && f.OutboxMessage.To.Endpoint():
		var r outbound.Request
		_ = wire.Decode(f.OutboxMessage.Argument, &r) // or the cause says so
		item.Kind, item.To, item.Method, argument = "request", f.OutboxMessage.To.Common().Public(), strings.TrimSpace(r.Method+" "+r.Path), r.Body
	case f.OutboxMessage != nil:
		item.Kind, item.To, item.Method, argument = "message", f.OutboxMessage.To.Public(), f.OutboxMessage.Method, f.OutboxMessage.Argument
	default:
		item.Kind, item.To, item.Method, argument = "timer", group.Public(), f.Timer.Method, f.Timer.Argument
		item.Timer = strings.ToValidUTF8(f.Timer.Name, "\uFFFD")
	}
	if utf8.Valid(argument) {
		item.Argument = string(argument)
	} else {
		item.ArgumentBase64 = argument
	}
	return item
}
