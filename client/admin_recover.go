package client

import (
	"context"
	"net/http"

	"tagalong/internal/service"
)

// These are a request to recover lost groups, its answer, and one group's part of that.
type (
	Recovery   = service.Recovery
	Recoveries = service.Recoveries
	Recovered  = service.Recovered
)

// Recover brings groups that have lost their majority back from their best replicas. Each has its own outcome. It is safe to repeat.
func (a *Admin) Recover(ctx context.Context, wanted Recovery) (Recoveries, error) {
	return exchange[Recoveries](ctx, a.web, http.MethodPost, a.url+"/v1/recover", wanted)
}
