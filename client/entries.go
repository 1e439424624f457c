package client

import (
	"context"
	"net/http"

	"tagalong/internal/api/schema"
)

// Entries gives the entries for a player who stands at this node, best first.
func (a *Admin) Entries(ctx context.Context) ([]Entry, error) {
	found, err := exchange[schema.Entries](ctx, a.web, http.MethodGet, a.url+"/v1/entries", nil)
	return found.Entries, err
}
