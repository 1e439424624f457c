package api

import (
	"context"
	"net/http"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// onGroup checks the names of an endpoint under /v1/groups/{function}/{group}, and holds it to its timeout.
func onGroup(serve func(*exchange, call.Group) *call.Error) func(*exchange) *call.Error {
	return func(x *exchange) *call.Error {
		group := call.Group{Function: x.names[0], Name: x.names[1]}
		if err := checkGroup(group); err != nil {
			return err
		}
		timeout, err := x.timeout()
		if err != nil {
			return err
		}
		if timeout > 0 {
			ctx, cancel := context.WithDeadline(x.Context(), x.arrived.Add(timeout))
			defer cancel()
			x.Request = x.WithContext(ctx)
		}
		if err = serve(x, group); err != nil && x.Method == http.MethodGet {
			return &call.Error{Code: err.Code, Detail: err.Detail} // it can't have applied
		}
		return err
	}
}

func (s *Server) createGroup(x *exchange, group call.Group) *call.Error {
	return s.orderAtLevel(x, func(n service.Node, level call.Level, done func(*call.Error)) { n.Create(group, level, done) })
}

func (s *Server) reviveGroup(x *exchange, group call.Group) *call.Error {
	barrier := x.barrier()
	return s.orderAtLevel(x, func(n service.Node, level call.Level, done func(*call.Error)) {
		n.Under(barrier).Revive(group, level, done)
	})
}

// orderAtLevel serves a request whose body is a group's level.
func (s *Server) orderAtLevel(x *exchange, order func(service.Node, call.Level, func(*call.Error))) *call.Error {
	var body schema.GroupLevel
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Consistency == 0 {
		return call.Errorf(call.BadRequest, `the body must give "consistency": strict, bounded or causal`)
	}
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { order(n, body.Consistency, done) }))
}

func (s *Server) inspectGroup(x *exchange, group call.Group) *call.Error {
	info, err := Ask(x.Context(), s, func(n service.Node, done func(service.GroupInfo, *call.Error)) { n.Inspect(group, done) })
	info.Replicas, info.Copies, info.RecentMoves = orEmpty(info.Replicas), orEmpty(info.Copies), orEmpty(info.RecentMoves)
	return x.send(info, err)
}

func (s *Server) moveGroup(x *exchange, group call.Group) *call.Error {
	var body schema.Destination
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.To == "" {
		return call.Errorf(call.BadRequest, `the body must give "to": a node's name`)
	}
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.Move(group, body.To, done) }))
}

func (s *Server) deleteGroup(x *exchange, group call.Group) *call.Error {
	barrier := x.barrier()
	return x.send(struct{}{}, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.Under(barrier).Delete(group, done) }))
}

func (s *Server) holdMessages(x *exchange, group call.Group) *call.Error {
	body := schema.Hold{ForMs: -1}
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.ForMs < 0 || body.ForMs > call.MaxHold.Milliseconds() {
		return call.Errorf(call.BadRequest, `the body must give "for_ms": from 0 to %d`, call.MaxHold.Milliseconds())
	}
	d, barrier := time.Duration(body.ForMs)*time.Millisecond, x.barrier()
	late, err := Ask(x.Context(), s, func(n service.Node, done func(bool, *call.Error)) { n.Under(barrier).Hold(group, d, done) })
	return x.send(schema.Held{Hold: body, WrittenLate: late}, err)
}

func (s *Server) listGroups(x *exchange) *call.Error {
	if err := checkFunction(x.names[0]); err != nil {
		return err
	}
	query, which := x.URL.Query(), service.LivingGroups
	switch deleted, revived := query.Get("deleted") == "true", query.Get("revived") == "true"; {
	case deleted && revived:
		return call.Errorf(call.BadRequest, `give "deleted" or "revived", not both`)
	case deleted:
		which = service.DeletedGroups
	case revived:
		which = service.RevivedGroups
	}
	return x.send(Ask(x.Context(), s, func(n service.Node, done func(schema.GroupPage, *call.Error)) {
		n.List(x.names[0], query.Get("cursor"), which, func(names []string, next string, err *call.Error) {
			done(schema.GroupPage{Groups: orEmpty(names), Next: next}, err)
		})
	}))
}
