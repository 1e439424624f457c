package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/api/schema"
)

// DeployVersion is Deploy, but a Conflict if the code would become another version than the given one. So a delayed request undoes no later deploy.
func (a *Admin) DeployVersion(ctx context.Context, name string, version uint64, module []byte, export string) (Deployment, error) {
	query := url.Values{"export": {export}, "version": {strconv.FormatUint(version, 10)}}
	return exchange[Deployment](ctx, a.web, http.MethodPut, a.functionURL(name)+"?"+query.Encode(), module)
}

// RestoreVersion is DeployVersion for one of a backup's, which hooks then see as the backup's cluster did.
func (a *Admin) RestoreVersion(ctx context.Context, saved Deployment, module []byte) (Deployment, error) {
	query := url.Values{"export": {saved.Code.Export}, "version": {strconv.FormatUint(saved.Version, 10)}, "unlisted": {strconv.FormatBool(!saved.Listed)}}
	return exchange[Deployment](ctx, a.web, http.MethodPut, a.functionURL(saved.Name)+"?"+query.Encode(), module)
}

// Stage is DeployVersion for a share of the function's groups, above 0 and up to 1. The others keep the code that they have.
func (a *Admin) Stage(ctx context.Context, name string, version uint64, module []byte, export string, share float64) (Deployment, error) {
	// A node of an earlier release would overlook the share at the usual endpoint.
	query := url.Values{"function": {name}, "export": {export}, "version": {strconv.FormatUint(version, 10)}}
	deployed, err := a.release(ctx, module, query, share)
	return append(deployed, Deployment{})[0], err
}

// Release deploys a module's functions in one write, for a share of their groups: 1 is all. It takes the versions that they are to become,
// by name, as DeployVersion does. With none, it deploys all that the module has.
func (a *Admin) Release(ctx context.Context, module []byte, versions map[string]uint64, share float64) ([]Deployment, error) {
	query := url.Values{}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		query.Add("function", name)
		query.Add("version", strconv.FormatUint(versions[name], 10))
	}
	return a.release(ctx, module, query, share)
}

func (a *Admin) release(ctx context.Context, module []byte, query url.Values, share float64) ([]Deployment, error) {
	query.Set("share", strconv.FormatFloat(share, 'g', -1, 64))
	list, err := exchange[schema.Functions](ctx, a.web, http.MethodPost, a.url+"/v1/releases?"+query.Encode(), module)
	return list.Functions, err
}

// SetShare changes the share of a staged function, and of all that were staged with it: 0 withdraws them, and 1 finishes the release.
// It is a Conflict if that function would become another version than next, unless that is zero.
func (a *Admin) SetShare(ctx context.Context, name string, share float64, next uint64) ([]Deployment, error) {
	list, err := exchange[schema.Functions](ctx, a.web, http.MethodPut, a.functionURL(name)+"/share?version="+strconv.FormatUint(next, 10), schema.Share{Share: &share})
	return list.Functions, err
}

// RollbackModule rolls back a function, and in the same write all that have their code from the same module. Next is as for SetShare.
func (a *Admin) RollbackModule(ctx context.Context, name string, next uint64) ([]Deployment, error) {
	list, err := exchange[schema.Functions](ctx, a.web, http.MethodPost, a.functionURL(name)+"/rollback-module?version="+strconv.FormatUint(next, 10), nil)
	return list.Functions, err
}

// PrepareBound has the nodes keep to a lower bound for a function, ahead of its deploy.
// While one that is out may go by the old bound, its error has a RetryAfter, as a deploy's would.
func (a *Admin) PrepareBound(ctx context.Context, name string, bound time.Duration) error {
	return a.do(ctx, http.MethodPut, a.functionURL(name)+"/next-bound", schema.NextBound{Bound: bound})
}
