package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"tagalong/internal/service"
)

// What a function's feed gives, and what a patch takes. docs/guide/feed.md describes the fields.
type (
	FeedQuery     = service.FeedQuery
	FeedStatus    = service.FeedStatus
	FeedReader    = service.FeedReader
	FeedRetention = service.FeedRetention
	ChangePage    = service.ChangePage
	Change        = service.Change
	Contents      = service.Contents
	Key           = service.Key
	Timer         = service.Timer
	Text          = service.Text
	Patched       = service.Patched
)

// Changes gives the page of a function's feed that follows a cursor. It doesn't wait for more.
// A change may come again: skip one whose version isn't above the last of its group.
// It fails with FeedGap if the feed lacks changes that follow the cursor, unless the query accepts that.
func (a *Admin) Changes(ctx context.Context, function string, q FeedQuery) (ChangePage, error) {
	query := url.Values{"cursor": {q.Cursor}, "reader": {strconv.Itoa(q.Reader)}, "readers": {strconv.Itoa(q.Readers)}}
	if q.As != "" {
		query.Set("as", q.As)
	}
	if q.AcceptGap {
		query.Set("accept_gap", "true")
	}
	return exchange[ChangePage](ctx, a.web, http.MethodGet, a.functionURL(function)+"/changes?"+query.Encode(), nil)
}

// Acknowledge says that one of a function's named readers has stored all changes up to a cursor, so that the feed may drop them.
// About once a second is enough.
func (a *Admin) Acknowledge(ctx context.Context, function, reader, cursor string) error {
	_, err := exchange[struct{}](ctx, a.web, http.MethodPost, a.readerURL(function, reader)+"/ack", service.FeedAcknowledgement{Cursor: cursor})
	return err
}

// Feed says what a function's feed keeps, and how far its named readers have got.
func (a *Admin) Feed(ctx context.Context, function string) (FeedStatus, error) {
	return exchange[FeedStatus](ctx, a.web, http.MethodGet, a.functionURL(function)+"/feed", nil)
}

// SetFeedRetention changes how much a function's feed keeps.
func (a *Admin) SetFeedRetention(ctx context.Context, function string, retention FeedRetention) (FeedStatus, error) {
	return exchange[FeedStatus](ctx, a.web, http.MethodPatch, a.functionURL(function)+"/feed", retention)
}

// DropReader has a feed keep nothing for one of its named readers, which may then miss changes.
func (a *Admin) DropReader(ctx context.Context, function, reader string) (FeedStatus, error) {
	return exchange[FeedStatus](ctx, a.web, http.MethodPost, a.readerURL(function, reader)+"/drop", nil)
}

// ReinstateReader undoes DropReader, for the changes from now on.
func (a *Admin) ReinstateReader(ctx context.Context, function, reader string) (FeedStatus, error) {
	return exchange[FeedStatus](ctx, a.web, http.MethodPost, a.readerURL(function, reader)+"/reinstate", nil)
}

func (a *Admin) readerURL(function, reader string) string {
	return a.functionURL(function) + "/feed/readers/" + url.PathEscape(reader)
}

// Patch gives a group just these keys in one write, and just these timers unless they are nil.
// It is a Conflict unless the group is at the version.
func (a *Admin) Patch(ctx context.Context, function, group string, ifVersion uint64, contents Contents) (Patched, error) {
	return exchange[Patched](ctx, a.web, http.MethodPut, a.groupURL(function, group)+"/contents?if_version="+strconv.FormatUint(ifVersion, 10), contents)
}
