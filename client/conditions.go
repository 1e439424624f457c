package client

import (
	"context"
	"net/http"

	"tagalong/internal/call"
)

// Conditions are what a cluster plans for: the radio's round trip, and how often an edge is out.
type Conditions = call.Conditions

// A ConditionsChange keeps the conditions for which it is nil.
type ConditionsChange struct {
	RadioMs     *float64 `json:"radio_ms,omitempty"`
	OutageShare *float64 `json:"outage_share,omitempty"`
}

// Conditions gives those that the cluster plans for.
func (a *Admin) Conditions(ctx context.Context) (Conditions, error) {
	return exchange[Conditions](ctx, a.web, http.MethodGet, a.url+"/v1/conditions", nil)
}

// ChangeConditions tells the cluster of other conditions, and gives them all.
func (a *Admin) ChangeConditions(ctx context.Context, change ConditionsChange) (Conditions, error) {
	return exchange[Conditions](ctx, a.web, http.MethodPut, a.url+"/v1/conditions", change)
}
