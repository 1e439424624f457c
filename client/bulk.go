package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"tagalong/internal/api/schema"
)

// BulkItem is one of up to 256 groups in a bulk request, or in its answer.
//
// An answer lists the groups that were done, in any order. For each of the others, the method for one group
// does the work or says why it can't. A request takes about half a second, so keep many in flight.
type BulkItem = schema.BulkItem

// BulkExport is Export for many groups of up to 16 KiB.
func (a *Admin) BulkExport(ctx context.Context, groups []BulkItem) ([]BulkItem, error) {
	return a.bulk(ctx, "export", groups, 0)
}

// BulkImport is Import for many groups. Unless hold is zero, each one's messages are first held for so long.
func (a *Admin) BulkImport(ctx context.Context, groups []BulkItem, hold time.Duration) ([]BulkItem, error) {
	return a.bulk(ctx, "import", groups, hold)
}

// BulkHold is HoldMessages for many groups.
func (a *Admin) BulkHold(ctx context.Context, groups []BulkItem, d time.Duration) ([]BulkItem, error) {
	return a.bulk(ctx, "hold", groups, d)
}

func (a *Admin) bulk(ctx context.Context, work string, groups []BulkItem, hold time.Duration) ([]BulkItem, error) {
	address := fmt.Sprintf("%s/v1/bulk/%s?hold_ms=%d", a.url, work, hold.Milliseconds())
	data, err := exchange[[]byte](ctx, a.web, http.MethodPost, address, schema.AppendBulk(nil, groups))
	if err != nil {
		return nil, err
	}
	done, err := schema.ParseBulk(data)
	if err != nil {
		return nil, lost(errNoNode, true)
	}
	return done, nil
}
