package operate

import (
	"context"
	"fmt"

	"tagalong/client"
	"tagalong/internal/member"
)

// setStanding changes a node only if it is still as it was seen, however late the request arrives.
func (c *Cluster) setStanding(ctx context.Context, seen client.Member, standing client.Standing) error {
	return c.Change(ctx, func(a *client.Admin) error { return a.ChangeStanding(ctx, seen, standing) })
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

// Reinstate lets a drained or removed node hold replicas again.
func (c *Cluster) Reinstate(ctx context.Context, node string) error {
	n, err := c.nodeStatus(ctx, node)
	if err != nil {
		return err
	}
	return c.setStanding(ctx, n.Member, member.Active)
}

// Drain has a node give all its replicas away, and waits until it has. It tells progress how many are left.
// A causal site counts as one, and so do the writes that it holds for one.
func (c *Cluster) Drain(ctx context.Context, node string, progress func(voters int64)) error {
	_, err := c.drain(ctx, node, progress)
	return err
}

// Remove drains a node, and takes it out of the cluster.
func (c *Cluster) Remove(ctx context.Context, node string, progress func(voters int64)) error {
	drained, err := c.drain(ctx, node, progress)
	if err != nil {
		return err
	}
	if err := c.setStanding(ctx, drained, member.RemovedDrained); err != nil {
		return fmt.Errorf("%s is drained, but removing it failed: %w", node, err)
	}
	return nil
}

// drain gives the node as it was once it held nothing. A drain that it begins and can't finish, it calls off.
func (c *Cluster) drain(ctx context.Context, node string, progress func(voters int64)) (client.Member, error) {
	n, err := c.nodeStatus(ctx, node)
	switch {
	case err != nil:
		return n.Member, err
	case n.Standing == member.Removed: // by the entry's copy, which the root must confirm
		return n.Member, c.setStanding(ctx, n.Member, member.Removed)
	case n.Status == nil:
		return n.Member, errSilent(node)
	case n.Status.Held != "":
		return n.Member, fmt.Errorf("%s has nothing to hand over: its store is empty, and %s", node, n.Status.Held)
	}
	if err := c.checkSpare(ctx, n.Member); err != nil {
		return n.Member, err
	}
	if err := c.setStanding(ctx, n.Member, member.Draining); err != nil {
		return n.Member, err
	}
	draining := n.Member
	if n.Standing == member.Active {
		draining.Revision++
	}
	drained, err := c.awaitDrained(ctx, draining, progress)
	switch {
	case ctx.Err() != nil:
		return drained, fmt.Errorf("stopped waiting, but %s goes on draining: %w", node, ctx.Err())
	case err == nil, n.Standing != member.Active, drained.Revision > draining.Revision:
		return drained, err
	}
	if undone := c.setStanding(ctx, draining, member.Active); undone != nil {
		return drained, fmt.Errorf("%w; %s may go on draining, since calling that off failed too: %w", err, node, undone)
	}
	return drained, fmt.Errorf("%w; the drain is called off", err)
}

func (c *Cluster) awaitDrained(ctx context.Context, draining client.Member, progress func(voters int64)) (client.Member, error) {
	const maxSilences = 5
	for silences := 0; pause(ctx); {
		n, err := c.nodeStatus(ctx, draining.Name)
		switch {
		case err != nil, n.Standing == member.Removed && n.Revision > draining.Revision:
			return n.Member, err
		case n.Revision > draining.Revision && n.Standing == member.Active:
			return n.Member, fmt.Errorf("another command has called off the drain of %s", n.Name)
		case n.Status == nil:
			if silences++; silences == maxSilences {
				return n.Member, errSilent(n.Name)
			}
		case n.Status.Draining && n.Status.Holdings() == 0 && n.Status.DrainAwaits == "" && n.Revision >= draining.Revision:
			return n.Member, nil
		case n.Status.Remnants > 0 && n.Status.Holdings() == n.Status.Remnants:
			return n.Member, fmt.Errorf("%s holds %d replicas of groups that have lost most of their disks, and can't hand those over: "+
				"first use `tagalong recover --all`, or to give them up, stop the node and use `tagalong remove --dead --lose-groups %[1]s`", n.Name, n.Status.Remnants)
		default:
			silences = 0
			progress(n.Status.Holdings())
		}
	}
	return draining, ctx.Err()
}

func errSilent(node string) error {
	return fmt.Errorf("%s doesn't answer, so it can't hand anything over: start it or, if it is gone for good, use `tagalong remove --dead %s`", node, node)
}

// checkSpare refuses a drain that could never end. The root counts the active regionals too, but can't tell which answer.
func (c *Cluster) checkSpare(ctx context.Context, node client.Member) error {
	if node.Kind != member.Regional {
		return nil
	}
	status, err := Get(ctx, c, func(a *client.Admin) (client.ClusterStatus, error) { return a.Status(ctx, client.StatusQuery{}) })
	var others []client.Member
	for _, n := range status.Nodes {
		if n.Status != nil && n.Name != node.Name {
			others = append(others, n.Member)
		}
	}
	if err == nil && len(activeRegionals(others)) < minRegionals {
		return fmt.Errorf("the cluster needs three active regionals that answer: add or start another before draining %s", node.Name)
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

// RemoveDead gives up a node's disk without draining it. It refuses a node that answers any other, and one that groups can't do without, unless they are to be lost.
func (c *Cluster) RemoveDead(ctx context.Context, node string, loseGroups bool) error {
	n, err := c.nodeStatus(ctx, node)
	if err != nil {
		return err
	}
	if n.Status != nil && n.Status.Held == "" && n.Standing != member.Removed {
		return fmt.Errorf("%s is alive: leave out --dead, and it hands its replicas over first", node)
	}
	err = c.Change(ctx, func(a *client.Admin) error { return a.RemoveDead(ctx, n.Member, loseGroups) })
	if transient(err) && n.Kind == member.Regional {
		return fmt.Errorf("%w; if the other regionals are awaiting %s, start it on any machine with an empty folder instead", err, node)
	}
	return err
}
