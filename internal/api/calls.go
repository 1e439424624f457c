package api

import (
	"slices"

	"tagalong/internal/api/calllog"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// mostGatheredCalls bounds what all nodes together send for one query.
const mostGatheredCalls = 32 << 10

// listCalls gathers the late and failed calls of every entry.
func (s *Server) listCalls(x *exchange) *call.Error {
	values := x.URL.Query()
	q := schema.CallQuery{
		Player: values.Get("player"), Group: call.Group{Function: values.Get("function"), Name: values.Get("group")},
		Outcome: schema.Outcome(values.Get("outcome")), Limit: schema.UsualCallLimit,
	}
	switch err := x.query("limit", &q.Limit); {
	case err != nil:
		return err
	case q.Limit < 1 || q.Limit > schema.MaxCallLimit:
		return call.Errorf(call.BadRequest, "the limit must be from 1 to %d, not %d", schema.MaxCallLimit, q.Limit)
	case q.Outcome != "" && !slices.Contains(schema.Outcomes[:], q.Outcome):
		return call.Errorf(call.BadRequest, "the outcome must be one of %v, not %.40q", schema.Outcomes, q.Outcome)
	case max(len(q.Player), len(q.Function), len(q.Name)) > call.MaxNameBytes:
		return call.Errorf(call.BadRequest, "a name has %d bytes at most", call.MaxNameBytes)
	}
	members, err := s.roster(x.Context())
	if err != nil {
		return err
	}
	nodes, each := present(members), q
	if q.Player == "" { // a player has been at few entries
		each.Limit = min(q.Limit, max(mostGatheredCalls/max(len(nodes), 1), 1))
	}
	answers := s.gather(x.Context(), nodes, func(string) question { return question{Calls: &each} }, statusWait)
	var found schema.LoggedCalls
	for _, node := range nodes {
		var calls []schema.LoggedCall
		if answers[node].decode(&calls) != nil {
			found.Silent = append(found.Silent, node)
			continue
		}
		for _, c := range calls {
			c.Entry = node
			found.Calls = append(found.Calls, c)
		}
	}
	found.Calls = orEmpty(calllog.Newest(found.Calls, q.Limit))
	return x.send(found, nil)
}
