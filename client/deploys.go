package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// DeployVersion is Deploy, but a Conflict if the code would become another version than the given one. So a delayed request undoes no later deploy.
func (a *Admin) DeployVersion(ctx context.Context, name string, version uint64, module []byte, export string) (Deployment, error) {
	query := url.Values{"export": {export}, "version": {strconv.FormatUint(version, 10)}}
	return exchange[Deployment](ctx, a.web, http.MethodPut, a.functionURL(name)+"?"+query.Encode(), module)
}
