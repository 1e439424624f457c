package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"tagalong/internal/api/schema"
)

// What Calls takes and gives.
type (
	CallQuery   = schema.CallQuery
	LoggedCall  = schema.LoggedCall
	LoggedCalls = schema.LoggedCalls
)

// Calls gives the latest calls that were late or did not succeed, from every entry that answers.
func (a *Admin) Calls(ctx context.Context, q CallQuery) (LoggedCalls, error) {
	query := url.Values{"player": {q.Player}, "function": {q.Function}, "group": {q.Name}, "outcome": {string(q.Outcome)}}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return exchange[LoggedCalls](ctx, a.web, http.MethodGet, a.url+"/v1/calls?"+query.Encode(), nil)
}
