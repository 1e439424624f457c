package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tagalong/internal/api/schema"
)

// DeployVersion is Deploy, but a Conflict if the code would become another version than the given one. So a delayed request undoes no later deploy.
func (a *Admin) DeployVersion(ctx context.Context, name string, version uint64, module []byte, export string) (Deployment, error) {
	query := url.Values{"export": {export}, "version": {strconv.FormatUint(version, 10)}}
	return exchange[Deployment](ctx, a.web, http.MethodPut, a.functionURL(name)+"?"+query.Encode(), module)
}

// PrepareBound has the nodes keep to a lower bound for a function, ahead of its deploy.
// While one that is out may go by the old bound, its error has a RetryAfter, as a deploy's would.
func (a *Admin) PrepareBound(ctx context.Context, name string, bound time.Duration) error {
	return a.do(ctx, http.MethodPut, a.functionURL(name)+"/next-bound", schema.NextBound{Bound: bound})
}
