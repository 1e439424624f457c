package apitest

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// Review implements service.Failures, for a group with one failed message.
func (n inner) Review(group call.Group, review service.Review, done func(service.Reviewed, *call.Error)) {
	reviewed := service.Reviewed{Count: 1, IDs: review.IDs}
	if review.Action == service.ListFailed {
		reviewed.Failed = []service.Failed{{ID: "1", Kind: "message", To: group, Method: "put", Cause: "refused", Attempts: 1, Since: n.Time()}}
	}
	done(reviewed, nil)
}

// FailingGroups implements service.Failures, with one group that is named after the node.
func (n inner) FailingGroups(string, int) []service.FailingGroup {
	return []service.FailingGroup{{Group: call.Group{Function: "f", Name: n.Name}, Failed: 1}}
}

// FailingReplicas implements service.Failures.
func (n inner) FailingReplicas(_ string, _ int, done func([]service.FailingGroup, []string)) {
	var all []string
	for _, m := range n.members {
		all = append(all, m.Name)
	}
	done(nil, all)
}
