package api

import (
	"cmp"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// mintNames charges a player for the groups now: their births will ask nobody who could count them.
func (s *Server) mintNames(x *exchange) *call.Error {
	body := schema.NamesWanted{Count: 1}
	if err := cmp.Or(checkFunction(x.names[0]), s.lockout(x.who.Caller)); err != nil {
		return err
	}
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Count < 1 || body.Count > schema.MaxNamesAtOnce {
		return call.Errorf(call.BadRequest, `"count" must be from 1 to %d`, schema.MaxNamesAtOnce)
	}
	count, err := x.who.player.BeginMint(body.Count, time.Now())
	if err != nil {
		return err
	}
	minted, err := Ask(x.Context(), s, func(n service.Node, done func(schema.Names, *call.Error)) {
		n.Mint(x.names[0], body.Prefix, count, x.who.Caller, func(names []string, err *call.Error) { done(schema.Names{Names: names}, err) })
	})
	x.who.player.EndMint(count, len(minted.Names), time.Now())
	return x.send(minted, err)
}
