package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"tagalong/internal/service"
)

// What a function's feed gives, and what a patch takes. docs/feed.md describes the fields.
type (
	FeedQuery  = service.FeedQuery
	ChangePage = service.ChangePage
	Change     = service.Change
	Contents   = service.Contents
	Key        = service.Key
	Timer      = service.Timer
	Text       = service.Text
	Patched    = service.Patched
)

// Changes gives the page of a function's feed that follows a cursor. It doesn't wait for more.
// A change may come again: skip one whose version isn't above the last of its group.
func (a *Admin) Changes(ctx context.Context, function string, q FeedQuery) (ChangePage, error) {
	query := url.Values{"cursor": {q.Cursor}, "reader": {strconv.Itoa(q.Reader)}, "readers": {strconv.Itoa(q.Readers)}}
	return exchange[ChangePage](ctx, a.web, http.MethodGet, a.functionURL(function)+"/changes?"+query.Encode(), nil)
}

// Patch gives a group just these keys in one write, and just these timers unless they are nil.
// It is a Conflict unless the group is at the version.
func (a *Admin) Patch(ctx context.Context, function, group string, ifVersion uint64, contents Contents) (Patched, error) {
	return exchange[Patched](ctx, a.web, http.MethodPut, a.groupURL(function, group)+"/contents?if_version="+strconv.FormatUint(ifVersion, 10), contents)
}
