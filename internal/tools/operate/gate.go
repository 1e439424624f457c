package operate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
)

// usualOutage is the share of edges that may be out, elsewhere, between the steps of a rolling restart. One edge always may.
const usualOutage = 0.05

// AwaitRestart waits until a domain is back from a restart, and the next may follow. A large cluster is never wholly healthy,
// so a few edges of other domains may be out, besides those that were out before: the Health lists them as a Problem, and is still Healthy.
func (c *Cluster) AwaitRestart(ctx context.Context, remedy Remedy, domain string, timeout time.Duration, wereOut ...string) (Health, error) {
	return awaitHealthy(ctx, timeout, func() (Health, error) {
		health, err := c.Health(ctx, remedy)
		if err != nil {
			return health, err
		}
		return DiagnoseRestart(health.ClusterStatus, remedy, domain, wereOut...)
	})
}

// DiagnoseRestart is Diagnose without the usual few edges that are out, unless the domain's nodes can't vote without them.
func DiagnoseRestart(status client.ClusterStatus, remedy Remedy, domain string, wereOut ...string) (Health, error) {
	if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Domain == domain }) {
		return Health{}, fmt.Errorf("no node is in a domain named %q: `tagalong status` lists the domains", domain)
	}
	for _, name := range wereOut {
		if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == name && n.Kind == member.Edge }) {
			return Health{}, fmt.Errorf("no edge is named %q: `tagalong status` lists the edges", name)
		}
	}
	var out []string
	edges, unexpected := 0, 0
	for _, n := range status.Nodes {
		if n.Kind != member.Edge || n.Standing == member.Removed {
			continue
		}
		switch edges++; {
		case n.Status != nil && !n.Status.Isolated:
		case slices.Contains(wereOut, n.Name):
			out = append(out, n.Name)
		case n.Domain != domain:
			out = append(out, n.Name)
			unexpected++
		}
	}
	if unexpected > max(1, int(usualOutage*float64(edges))) {
		out = nil
	}
	out = slices.DeleteFunc(out, func(edge string) bool {
		return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
			return n.Domain == domain && n.Status != nil && !n.Status.Isolated && slices.Contains(n.Status.StoppedBy, edge)
		})
	})
	h := Diagnose(without(status, domain, out), remedy)
	if h.ClusterStatus = status; len(out) > 0 {
		h.note("out, which needn't hold up a rolling restart", "before you replace a disk: tagalong status --can-lose NODE", out...)
	}
	return h, nil
}

// without leaves some nodes out of a status, and out of what the others await. A restart loses no disk, so it needn't wait for checks either.
// Edges of other domains come and go while the nodes are asked, so who can reach those, and whom they can, is left out too.
func without(status client.ClusterStatus, domain string, names []string) client.ClusterStatus {
	elsewhere := map[string]bool{}
	for _, n := range status.Nodes {
		elsewhere[n.Name] = n.Kind == member.Edge && n.Domain != domain
	}
	named := func(name string) bool { return slices.Contains(names, name) }
	status.Nodes = slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.NodeStatus) bool { return named(n.Name) })
	for i, n := range status.Nodes {
		if n.Status != nil {
			rest := *n.Status
			rest.Awaiting = slices.DeleteFunc(slices.Clone(rest.Awaiting), named)
			rest.Down = slices.DeleteFunc(slices.Clone(rest.Down), func(peer string) bool { return elsewhere[peer] || elsewhere[n.Name] })
			rest.Unchecked = false
			status.Nodes[i].Status = &rest
		}
	}
	return status
}
