package client

import (
	"context"
	"net/http"
)

// AcceptClocks has the cluster take its time anew from the regionals' clocks. A jump ahead ends keys and rings timers, for good.
func (a *Admin) AcceptClocks(ctx context.Context) error {
	return a.do(ctx, http.MethodPost, a.url+"/v1/time/accept", nil)
}
