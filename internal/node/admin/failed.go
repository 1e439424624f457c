package admin

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// Review implements service.Failures.
func (s *Service) Review(group call.Group, review service.Review, done func(service.Reviewed, *call.Error)) {
	if review.Action == service.RetryFailed && len(review.IDs) > 1 {
		s.retryInOrder(group, review.IDs, done)
	} else {
		s.review(group, review, done)
	}
}

// retryInOrder retries all that isn't a kept write in one step, and then each of those in a step of its own, as their sites took them.
func (s *Service) retryInOrder(group call.Group, ids []string, done func(service.Reviewed, *call.Error)) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), func(a, b string) int {
		return cmp.Or(strings.Compare(state.KeptKey(a), state.KeptKey(b)), strings.Compare(a, b))
	}))
	var total service.Reviewed
	var step func()
	step = func() {
		size := slices.IndexFunc(ids, func(id string) bool { return state.KeptKey(id) != "" })
		if size < 0 {
			size = len(ids)
		}
		size = max(size, 1)
		s.review(group, service.Review{Action: service.RetryFailed, IDs: ids[:size]}, func(r service.Reviewed, err *call.Error) {
			total.Count, ids = total.Count+r.Count, ids[size:]
			switch {
			case err != nil && (err.Code != call.NotFound || len(ids)+total.Count == 0):
				done(total, err)
			case len(ids) == 0:
				done(total, nil)
			default:
				s.mesh.Later(step)
			}
		})
	}
	step()
}

func (s *Service) review(group call.Group, review service.Review, done func(service.Reviewed, *call.Error)) {
	c := &route.Call{Op: route.Review}
	c.Argument, _ = json.Marshal(review) // has nothing that could fail
	if review.Action == service.DiscardFailed {
		c.ID = s.newRequestID() // so that a repeat says what was discarded
	}
	s.manage(group, c, route.Options{Writes: review.Action != service.ListFailed}, func(a *route.Answer) {
		var reviewed service.Reviewed
		if a.Err == nil && json.Unmarshal(a.Result, &reviewed) != nil {
			a.Err = call.Errorf(call.Timeout, "the owner's answer was unreadable")
		}
		done(reviewed, a.Err)
	})
}

// FailingGroups implements service.Failures.
func (s *Service) FailingGroups(from string, limit int) []service.FailingGroup {
	groups := s.lanes.FailingGroups(from, limit)
	slices.SortFunc(groups, func(a, b service.FailingGroup) int {
		return cmp.Compare(state.GroupOf(a.Group), state.GroupOf(b.Group))
	})
	return groups[:min(len(groups), limit)]
}
