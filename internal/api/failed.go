package api

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	failingPerPage = 200
	maxFailedIDs   = 1000
)

type failingQuestion struct {
	From string `json:"from"`
}

// listFailing merges the nodes' own lists.
func (s *Server) listFailing(x *exchange) *call.Error {
	members, err := s.roster(x.Context())
	if err != nil {
		return err
	}
	q, nodes := question{Failing: &failingQuestion{x.URL.Query().Get("cursor")}}, present(members)
	answers := s.gather(x.Context(), nodes, func(string) question { return q }, statusWait)
	page := schema.FailingGroups{Groups: []service.FailingGroup{}, Silent: []string{}}
	for _, node := range nodes {
		var own []service.FailingGroup
		if answers[node].decode(&own) != nil {
			page.Silent = append(page.Silent, node)
		}
		page.Groups = append(page.Groups, own...)
	}
	if len(page.Silent) > 0 {
		if err := s.addOrphans(x.Context(), q.Failing.From, &page); err != nil {
			return err
		}
	}
	slices.SortStableFunc(page.Groups, func(a, b service.FailingGroup) int { return cmp.Compare(a.String(), b.String()) })
	// An owner that has been replaced may not know it yet.
	page.Groups = slices.CompactFunc(page.Groups, func(a, b service.FailingGroup) bool { return a.Group == b.Group })
	if len(page.Groups) > failingPerPage {
		page.Groups, page.Next = page.Groups[:failingPerPage], page.Groups[failingPerPage].String()
	}
	return x.send(page, nil)
}

// addOrphans has the other replicas speak for owners that are silent. A failure is stored by most of its group's voters,
// so the page is then whole unless most of some group's are silent. If it is whole, it names no node.
func (s *Server) addOrphans(ctx context.Context, from string, page *schema.FailingGroups) *call.Error {
	type search struct {
		groups []service.FailingGroup
		silent []string
	}
	found, err := Ask(ctx, s, func(n service.Node, done func(search, *call.Error)) {
		n.FailingReplicas(from, failingPerPage+1, func(groups []service.FailingGroup, silent []string) { done(search{groups, silent}, nil) })
	})
	if err != nil {
		return err
	}
	page.Groups = append(page.Groups, found.groups...)
	if page.Silent = slices.DeleteFunc(page.Silent, func(node string) bool { return !slices.Contains(found.silent, node) }); len(page.Silent) == 0 {
		return nil
	}
	hidden, err := s.countShortfall(ctx, service.Absence{Nodes: page.Silent, Out: found.silent})
	if err == nil && hidden.Groups == 0 && len(hidden.Uncounted) == 0 {
		page.Silent = page.Silent[:0]
	}
	return err
}

func (s *Server) review(action service.Action) func(*exchange) *call.Error {
	return onGroup(func(x *exchange, group call.Group) *call.Error {
		var body schema.FailedIDs
		if err := x.decode(&body); err != nil {
			return err
		}
		if len(body.IDs) > maxFailedIDs || len(body.IDs) == 0 && action == service.DiscardFailed {
			return call.Errorf(call.BadRequest, `the body must give "ids": from 1 to %d of those that the group lists`, maxFailedIDs)
		}
		review := service.Review{Action: action, Cursor: x.URL.Query().Get("cursor"), IDs: body.IDs}
		reviewed, err := Ask(x.Context(), s, func(n service.Node, done func(service.Reviewed, *call.Error)) { n.Review(group, review, done) })
		if err == nil && action == service.ListFailed {
			err = s.readRoot(x)
		}
		return x.send(reviewed, err)
	})
}

func (s *Server) keepCounts(x *exchange) *call.Error {
	return x.send(schema.CountsKept{ForMs: service.CountsKeptFor.Milliseconds()}, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
		n.SetSetting(service.KeepCountsUntil, strconv.AppendInt(nil, n.Time().Add(service.CountsKeptFor).UnixMilli(), 10), done)
	}))
}
