package client

import (
	"context"
	"net/http"
	"time"

	"tagalong/internal/api/schema"
)

// Now gives the cluster's time, by which bans, config and lifetimes end. It may be far from the true time.
func (a *Admin) Now(ctx context.Context) (time.Time, error) {
	found, err := exchange[schema.Entries](ctx, a.web, http.MethodGet, a.url+"/v1/entries?limit=1", nil)
	return time.UnixMilli(found.Time), err
}

// AcceptClocks has the cluster take its time anew from the regionals' clocks. A jump ahead ends keys and rings timers, for good.
func (a *Admin) AcceptClocks(ctx context.Context) error {
	return a.do(ctx, http.MethodPost, a.url+"/v1/time/accept", nil)
}
