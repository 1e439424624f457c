package admin

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const adminTimeout = 20 * time.Second // for operations that may copy a whole group

// manage sends an operator's call to a group of a deployed function.
func (s *Service) manage(group call.Group, c *route.Call, options route.Options, done func(*route.Answer)) {
	s.lanes.Resolve(group, call.Caller{}, func(err *call.Error) {
		if c.Group = state.GroupOf(group); err != nil {
			done(&route.Answer{Err: err})
		} else {
			s.lanes.Send(c, options, done)
		}
	})
}

// Create implements service.Node.
func (s *Service) Create(group call.Group, level call.Level, done func(*call.Error)) {
	if level.String() == "" {
		done(call.Errorf(call.BadRequest, "a group's consistency is strict, bounded or causal"))
		return
	}
	s.manage(group, &route.Call{Op: route.Touch}, route.Options{Create: level}, func(a *route.Answer) {
		switch {
		case a.Deleted:
			done(call.Errorf(call.Conflict, "group %q was deleted, and its name can't be used again", group))
		case a.Err != nil:
			done(&call.Error{Code: a.Err.Code, Detail: a.Err.Detail, Trace: a.Err.Trace, MaybeApplied: a.Err.MaybeApplied || a.Err.Code == call.NoQuorum || a.Err.Code == call.Timeout})
		case a.Level != level:
			done(call.Errorf(call.Conflict, "group %q exists, and is %s", group, a.Level))
		default:
			done(nil)
		}
	})
}

// Inspect implements service.Node.
func (s *Service) Inspect(group call.Group, done func(service.GroupInfo, *call.Error)) {
	s.manage(group, &route.Call{Op: route.Inspect}, route.Options{}, func(a *route.Answer) {
		var info service.GroupInfo
		if a.Err == nil && json.Unmarshal(a.Result, &info) != nil {
			a.Err = call.Errorf(call.Timeout, "the owner's answer was unreadable")
		}
		if a.Err == nil || a.Err.Code != call.NoQuorum && a.Err.Code != call.Timeout {
			done(info, a.Err)
			return
		}
		s.lanes.FindStranded(state.GroupOf(group), func(stranded bool) {
			err := *a.Err
			if stranded {
				err.Detail += "; it needs `tagalong recover`: " + service.NeverAnswers
			}
			done(info, &err)
		})
	})
}

// Move implements service.Node.
func (s *Service) Move(group call.Group, to string, done func(*call.Error)) {
	id := member.IDOf(to)
	move := func(unread *call.Error) {
		switch m := s.catalog.Member(id); {
		case m == nil && unread != nil:
			done(unread)
		case m == nil || m.Name != to:
			done(call.Errorf(call.NotFound, "there is no node %q", to))
		case m.Standing != member.Active:
			done(call.Errorf(call.Conflict, "node %q is %s", to, m.Standing))
		default:
			c, options := &route.Call{Op: route.Move, Argument: wire.Encode(&route.Destination{Node: id})}, route.Options{Timeout: adminTimeout / 2, Writes: true}
			s.manage(group, c, options, func(a *route.Answer) { done(a.Err) })
		}
	}
	if s.catalog.Member(id) == nil {
		s.catalog.Refresh(move)
	} else {
		move(nil)
	}
}

// Delete implements service.Node.
func (s *Service) Delete(group call.Group, done func(*call.Error)) { s.Under(0).Delete(group, done) }

// Delete implements service.Importer. It reads the root first, as the end of a life span does: a group can't tell a feed of its end afterwards.
func (s importer) Delete(group call.Group, done func(*call.Error)) {
	if s.barrier != 0 || mutant.On("a group is deleted by an old catalog") {
		s.delete(group, done)
		return
	}
	s.catalog.Refresh(func(unread *call.Error) {
		if unread != nil {
			done(call.Errorf(call.NoQuorum, "%q was not deleted, since the root is out of reach: %s", group, unread.Detail))
		} else {
			s.delete(group, done)
		}
	})
}

func (s importer) delete(group call.Group, done func(*call.Error)) {
	s.manage(group, &route.Call{Op: route.Delete, Began: s.barrier, Restores: s.barrier != 0}, route.Options{Writes: true}, func(a *route.Answer) {
		if a.Deleted {
			a.Err = nil
		}
		done(a.Err)
	})
}

// Export implements service.Node.
func (s *Service) Export(group call.Group, done func([]byte, *call.Error)) {
	s.refuseUnused(group, func(err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			s.export(group, nil, done)
		}
	})
}

// ContinueExport implements service.Node.
func (s *Service) ContinueExport(group call.Group, previous []byte, done func([]byte, *call.Error)) {
	if span := state.LastSpan(previous); span.Next != "" {
		s.export(group, &span, done)
	} else {
		done(nil, nil)
	}
}

// BulkExport implements service.Bulk.
func (s *Service) BulkExport(group call.Group, done func([]byte, *call.Error)) {
	c := &route.Call{Op: route.Export, Argument: wire.Encode(&route.Exporting{MaxBytes: service.MaxBulkGroupBytes}), Lazy: true}
	s.manage(group, c, route.Options{Bulk: true}, func(a *route.Answer) { done(a.Result, a.Err) })
}

func (s *Service) export(group call.Group, after *state.Span, done func([]byte, *call.Error)) {
	c := &route.Call{Op: route.Export, Argument: wire.Encode(&route.Exporting{After: after})}
	s.manage(group, c, route.Options{Timeout: adminTimeout}, func(a *route.Answer) { done(a.Result, a.Err) })
}

// Patch implements service.Changes.
func (s *Service) Patch(group call.Group, patch []byte, done func(service.Patched, *call.Error)) {
	c := &route.Call{Op: route.Patch, Argument: patch, ID: s.newRequestID()}
	s.manage(group, c, route.Options{Timeout: adminTimeout, Writes: true}, func(a *route.Answer) {
		var patched service.Patched
		if a.Err == nil && json.Unmarshal(a.Result, &patched) != nil {
			a.Err = &call.Error{Code: call.Timeout, Detail: "the owner's answer was unreadable", MaybeApplied: true}
		}
		done(patched, a.Err)
	})
}
