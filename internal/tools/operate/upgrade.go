package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// Upgrade says how far a cluster has come on its way to the next version.
type Upgrade struct {
	Version version.Cluster `json:"version"` // at which the cluster works
	Next    version.Cluster `json:"next"`    // the latest that the release of a node which answers has
	Behind  []string        `json:"behind"`  // nodes that answer, and run a release without Next
	Silent  []string        `json:"silent"`  // nodes that don't, and last ran such a release, but for the barred
	Barred  []string        `json:"barred"`  // nodes whose release lacks even Version
}

// UpgradeOf reads that off the nodes' status.
func UpgradeOf(status client.ClusterStatus) Upgrade {
	u := Upgrade{Behind: []string{}, Silent: []string{}, Barred: []string{}}
	outdated := map[string]bool{} // one that is barred on an empty disk can't renew its entry in the catalog
	for _, n := range status.Nodes {
		if n.Status != nil && n.Standing != member.Removed {
			u.Version, u.Next = max(u.Version, n.Status.Version), max(u.Next, n.Status.Version, latestOf(n))
			for _, name := range n.Outdated {
				outdated[name] = true
			}
		}
	}
	for _, n := range status.Nodes {
		switch {
		case n.Standing == member.Removed:
		case n.Status == nil && (n.Versions.Latest < u.Version || outdated[n.Name]), n.Status != nil && n.Status.Barred != "":
			u.Barred = append(u.Barred, n.Name)
		case latestOf(n) >= u.Next:
		case n.Status == nil:
			u.Silent = append(u.Silent, n.Name)
		default:
			u.Behind = append(u.Behind, n.Name)
		}
	}
	return u
}

// latestOf prefers a node's own word to its entry in the catalog, which it can't renew while it is cut off from the root.
func latestOf(n client.NodeStatus) version.Cluster {
	if n.Status == nil {
		return n.Versions.Latest
	}
	return n.Status.Release.Latest
}

// checkHeard fails unless most regionals have answered. An entry that is cut off may know of no upgraded node.
func checkHeard(status client.ClusterStatus) error {
	status.Nodes = slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.NodeStatus) bool { return n.Kind != member.Regional || n.Standing != member.Active })
	if 2*answered(status) <= len(status.Nodes) {
		return fmt.Errorf("only %d of %d regionals answer this entry, so it can't tell whether an upgrade is under way: use another", answered(status), len(status.Nodes))
	}
	return nil
}

// FinishUpgrade raises the cluster's version as far as every node that answers allows, and gives what it found before.
func (c *Cluster) FinishUpgrade(ctx context.Context, barSilent bool) (Upgrade, error) {
	health, err := c.Health(ctx, nil)
	u := UpgradeOf(health.ClusterStatus)
	switch {
	case err != nil:
		return u, err
	case u.Next == u.Version:
		return u, checkHeard(health.ClusterStatus)
	case len(u.Behind) > 0:
		return u, fmt.Errorf("these nodes run a release without version %d, so upgrade them first: %s", u.Next, strings.Join(u.Behind, ", "))
	case len(u.Silent) > 0 && !barSilent:
		return u, fmt.Errorf("these nodes don't answer, and last ran a release without version %d: %s. With --bar-silent they stay out until they are upgraded", u.Next, strings.Join(u.Silent, ", "))
	}
	to := client.ClusterVersion{Version: u.Next, Barred: slices.Concat(u.Barred, u.Silent)}
	return u, c.Do(ctx, func(a *client.Admin) error { return a.FinishUpgrade(ctx, to) })
}

// noteUpgrade leaves the cluster Healthy, since each step of an upgrade waits for that.
func (h *Health) noteUpgrade(u Upgrade) {
	switch {
	case u.Next == u.Version:
	case len(u.Behind) > 0:
		h.note(fmt.Sprintf("yet to be upgraded: the cluster works at version %d, and other nodes' release has %d", u.Version, u.Next),
			"restart each with the new release, a domain at a time; then: tagalong upgrade finish", u.Behind...)
	default:
		h.note(fmt.Sprintf("the upgrade is unfinished: the cluster works at version %d, and every node that answers can work at %d", u.Version, u.Next),
			"once no node need go back to the old release: tagalong upgrade finish")
	}
}
