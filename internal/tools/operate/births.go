package operate

import (
	"context"
	"fmt"

	"tagalong/client"
)

// CheckBirths is nil if the cluster has the regionals that new groups need.
func (c *Cluster) CheckBirths(ctx context.Context) error {
	members, err := Get(ctx, c, func(a *client.Admin) ([]client.Member, error) { return a.Members(ctx) })
	if err != nil {
		return fmt.Errorf("the regionals that are left could not be counted: %w", err)
	}
	if active := len(activeRegionals(members)); active < minRegionals {
		return fmt.Errorf("only %d regionals are active: the first calls of new groups may fail until you start a third with `tagalong node`", active)
	}
	return nil
}
