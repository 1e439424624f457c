package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/service"
)

// Messages and timers that have failed. internal/api/openapi.yaml describes the fields.
type (
	Failed        = service.Failed
	FailingGroups = schema.FailingGroups
)

// FailingGroups gives a page of the groups that keep failed messages or timers. The first cursor is empty.
func (a *Admin) FailingGroups(ctx context.Context, cursor string) (FailingGroups, error) {
	return exchange[FailingGroups](ctx, a.web, http.MethodGet, a.url+"/v1/failed?cursor="+url.QueryEscape(cursor), nil)
}

// Failed gives a page of the failed messages that a group has sent, and of its failed timers.
// The first cursor and the one after the last page are empty.
func (a *Admin) Failed(ctx context.Context, function, group, cursor string) (failed []Failed, next string, err error) {
	page, err := exchange[service.Reviewed](ctx, a.web, http.MethodGet, a.groupURL(function, group)+"/failed?cursor="+url.QueryEscape(cursor), nil)
	return page.Failed, page.Next, err
}

// RetryFailed has those with the IDs, or all, tried again now. With a message go the other failed ones to its receiver, in order.
func (a *Admin) RetryFailed(ctx context.Context, function, group string, ids ...string) (count int, err error) {
	done, err := exchange[service.Reviewed](ctx, a.web, http.MethodPost, a.groupURL(function, group)+"/failed/retry", schema.FailedIDs{IDs: ids})
	return done.Count, err
}

// DiscardFailed drops failed messages, and cancels failed timers. Those whose IDs it gives back will never run.
// It leaves any that has run by now, or that is being sent again at this moment.
func (a *Admin) DiscardFailed(ctx context.Context, function, group string, ids ...string) (discarded []string, err error) {
	done, err := exchange[service.Reviewed](ctx, a.web, http.MethodPost, a.groupURL(function, group)+"/failed/discard", schema.FailedIDs{IDs: ids})
	return done.IDs, err
}

// KeepCounts has no group forget a message count for the time that it gives. A backup and a restore rely on the counts.
func (a *Admin) KeepCounts(ctx context.Context) (time.Duration, error) {
	kept, err := exchange[schema.CountsKept](ctx, a.web, http.MethodPost, a.url+"/v1/keep-counts", nil)
	return time.Duration(kept.ForMs) * time.Millisecond, err
}
