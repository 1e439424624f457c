package operate

import (
	"context"
	"fmt"
	"slices"

	"tagalong/client"
	"tagalong/internal/member"
)

// SetStanding makes a node active, draining or removed.
func (c *Cluster) SetStanding(ctx context.Context, node string, standing client.Standing) error {
	return c.Do(ctx, func(a *client.Admin) error { return a.SetStanding(ctx, node, standing) })
}

func (c *Cluster) nodeStatus(ctx context.Context, node string) (client.NodeStatus, error) {
	status, err := Get(ctx, c, func(a *client.Admin) (client.ClusterStatus, error) {
		return a.Status(ctx, client.StatusQuery{Node: node})
	})
	if err != nil {
		return client.NodeStatus{}, err
	}
	for _, n := range status.Nodes {
		if n.Name == node {
			return n, nil
		}
	}
	return client.NodeStatus{}, fmt.Errorf("the cluster has no node named %q", node)
}

// Drain has a node give all its replicas away, and waits until it has. It tells progress how many are left.
func (c *Cluster) Drain(ctx context.Context, node string, progress func(seats int64)) error {
	const maxSilences = 5
	if err := c.checkSpare(ctx, node); err != nil {
		return err
	}
	if err := c.SetStanding(ctx, node, member.Draining); err != nil {
		return err
	}
	for silences := 0; pause(ctx); {
		n, err := c.nodeStatus(ctx, node)
		switch {
		case err != nil:
			return err
		case n.Status == nil:
			if silences++; silences == maxSilences {
				return fmt.Errorf("%s doesn't answer, so it can't hand anything over: start it or, if it is gone for good, use `tagalong remove --dead %s`", node, node)
			}
		case n.Status.Seats == 0:
			return nil
		default:
			silences = 0
			progress(n.Status.Seats)
		}
	}
	return fmt.Errorf("stopped waiting, but %s goes on draining: %w", node, ctx.Err())
}

// checkSpare refuses a drain that could never end.
func (c *Cluster) checkSpare(ctx context.Context, node string) error {
	members, err := Get(ctx, c, func(a *client.Admin) ([]client.Member, error) { return a.Members(ctx) })
	regionals := activeRegionals(members)
	if len(regionals) <= minRegionals && slices.Contains(regionals, node) {
		return fmt.Errorf("the cluster needs three active regionals: add another before draining %s", node)
	}
	return err
}

const minRegionals = 3

func activeRegionals(members []client.Member) (names []string) {
	for _, m := range members {
		if m.Kind == member.Regional && m.Standing == member.Active {
			names = append(names, m.Name)
		}
	}
	return names
}

// RemoveDead gives up a node's disk without draining it. It refuses a node that answers.
func (c *Cluster) RemoveDead(ctx context.Context, node string) error {
	n, err := c.nodeStatus(ctx, node)
	if err != nil {
		return err
	}
	if n.Status != nil && n.Standing != member.Removed {
		return fmt.Errorf("%s is alive: leave out --dead, and it hands its replicas over first", node)
	}
	return c.SetStanding(ctx, node, member.Removed)
}
