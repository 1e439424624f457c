package client

import (
	"context"
	"net/http"
	"net/url"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

type (
	// EndpointSettings say where the requests to an endpoint go, and with what secrets.
	EndpointSettings = schema.EndpointSettings
	// Endpoint is what may be shown of one.
	Endpoint = schema.Endpoint
	// Endpoints lists a cluster's.
	Endpoints = schema.Endpoints
)

// Endpoints gives those to which functions may send requests.
func (a *Admin) Endpoints(ctx context.Context) (Endpoints, error) {
	return exchange[Endpoints](ctx, a.web, http.MethodGet, a.url+"/v1/endpoints", nil)
}

// SetEndpoint adds an endpoint, or replaces its settings. It sends them only to a regional.
func (a *Admin) SetEndpoint(ctx context.Context, name string, settings EndpointSettings) (Endpoint, error) {
	if list, err := a.Endpoints(ctx); err != nil {
		return Endpoint{}, err
	} else if list.AtEdge {
		return Endpoint{}, call.Errorf(call.Forbidden, "%s is an edge, so it was not sent the endpoint's secrets: ask a regional", a.url)
	}
	return exchange[Endpoint](ctx, a.web, http.MethodPut, a.url+"/v1/endpoints/"+url.PathEscape(name), settings)
}

// RemoveEndpoint forgets one, with its secrets. Requests to it fail, and are kept.
func (a *Admin) RemoveEndpoint(ctx context.Context, name string) error {
	return a.do(ctx, http.MethodDelete, a.url+"/v1/endpoints/"+url.PathEscape(name), nil)
}

// ReleaseRequests lets a cluster that has been restored send requests again.
func (a *Admin) ReleaseRequests(ctx context.Context) error {
	return a.do(ctx, http.MethodPost, a.url+"/v1/requests/release", nil)
}
