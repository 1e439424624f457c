package client

import (
	"context"
	"net/http"

	"tagalong/internal/service"
)

// These are a question about nodes that may go out, and its answer.
type (
	Absence   = service.Absence
	Shortfall = service.Shortfall
)

// Shortfall counts the groups that would have no majority in an absence. It changes nothing.
func (a *Admin) Shortfall(ctx context.Context, supposed Absence) (Shortfall, error) {
	return exchange[Shortfall](ctx, a.web, http.MethodPost, a.url+"/v1/shortfall", supposed)
}
