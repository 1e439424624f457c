package operate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// Spare says whether the cluster can do without some nodes, beside those that are out already.
type Spare struct {
	CanLose bool     `json:"can_lose"`
	Nodes   []string `json:"nodes"`
	// Counted is false while a regional runs a release that can't count groups. The verdict is then that of DiagnoseRestart.
	Counted  bool      `json:"counted"`
	Out      []string  `json:"out"` // the other nodes that can't be relied on
	Problems []Problem `json:"problems"`
}

// AwaitSpare waits until no group needs some nodes, or the nodes of some domains. When the timeout runs out, it gives what it last saw.
// The edges that were out matter only while groups can't be counted: see AwaitRestart.
func (c *Cluster) AwaitSpare(ctx context.Context, names []string, timeout time.Duration, wereOut ...string) (Spare, error) {
	for deadline := time.Now().Add(timeout); ; {
		began := time.Now()
		spare, err := c.spare(ctx, names, wereOut)
		if spare.CanLose || time.Now().After(deadline) || err != nil && !transient(err) {
			return spare, err
		}
		select { // each look has the regionals read the whole directory
		case <-ctx.Done():
			return spare, ctx.Err()
		case <-time.After(min(max(time.Since(began)/2, pollEvery), time.Until(deadline))):
		}
	}
}

func (c *Cluster) spare(ctx context.Context, names, wereOut []string) (Spare, error) {
	health, err := c.Health(ctx, nil)
	if err != nil {
		return Spare{}, err
	}
	return JudgeSpare(health.ClusterStatus, names, func(supposed client.Absence) (client.Shortfall, error) { return c.shortfall(ctx, supposed) }, wereOut...)
}

func (c *Cluster) shortfall(ctx context.Context, supposed client.Absence) (client.Shortfall, error) {
	return Get(ctx, c, func(a *client.Admin) (client.Shortfall, error) { return a.Shortfall(ctx, supposed) })
}

// JudgeSpare is one look of AwaitSpare.
func JudgeSpare(status client.ClusterStatus, names []string, count func(client.Absence) (client.Shortfall, error), wereOut ...string) (Spare, error) {
	lost, err := nodesNamed(status, names)
	if err != nil {
		return Spare{}, err
	}
	// A replica that is yet to be read, or is damaged, may not be able to stand in for one that is lost.
	// Nor may one that is yet to be confirmed, and an earlier release can't say which those are.
	supposed := absenceIn(status, func(n client.NodeStatus) bool {
		return !votes(n) || !n.Status.Ready || n.Status.Unchecked || n.Status.Mending || n.Status.Surveying && n.Status.Version < version.Fifth
	})
	for _, n := range status.Nodes {
		if n.Standing != member.Removed && !slices.Contains(supposed.Out, n.Name) && n.Status.Surveying {
			supposed.Surveying = append(supposed.Surveying, n.Name)
		}
	}
	h := Health{Problems: []Problem{}}
	for _, n := range lost {
		if supposed.Nodes = append(supposed.Nodes, n.Name); n.Status != nil && n.Status.Sheets > 0 {
			h.note("holding writes from a cut that are yet to be saved", "mend its network, and keep its disk until this is over", n.Name)
		}
	}
	spare := Spare{Nodes: supposed.Nodes, Counted: canCount(status), Out: others(supposed.Out, supposed.Nodes)}
	if spare.Counted {
		var found client.Shortfall
		found, err = count(supposed)
		h.noteShortfall(found, "would have no majority", others(found.Needed, supposed.Nodes))
		if found.Groups > 0 && len(supposed.Surveying) > 0 {
			h.note("has replicas that are yet to be confirmed or made, after its own start or a peer's", "wait, and ask again", supposed.Surveying...)
		}
		if found.Groups > 0 && len(supposed.Unreached) > 0 {
			h.note("can't reach some nodes that others can", "`tagalong status` names those: check the network, both ways", slices.Sorted(maps.Keys(supposed.Unreached))...)
		}
	} else {
		err = h.noteRuleOfThumb(status, lost, slices.Clone(wereOut))
	}
	spare.Problems, spare.CanLose = h.Problems, err == nil && len(h.Problems) == 0
	return spare, err
}

func others(names, besides []string) []string {
	return slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return slices.Contains(besides, name) })
}

// nodesNamed takes a name for a domain's only if no node has it.
func nodesNamed(status client.ClusterStatus, names []string) (nodes []client.NodeStatus, _ error) {
	wanted := map[string]bool{}
	for _, name := range names {
		isNode := slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == name })
		known := isNode
		for _, n := range status.Nodes {
			if n.Name == name || !isNode && n.Domain == name {
				wanted[n.Name], known = true, true
			}
		}
		if !known {
			return nil, fmt.Errorf("no node or domain is named %q: `tagalong status` lists them", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.NodeStatus) bool { return !wanted[n.Name] }), nil
}

func votes(n client.NodeStatus) bool {
	return n.Status != nil && !n.Status.Isolated && !n.Status.DiskHung && n.Status.Held == "" && n.Status.Barred == ""
}

func absenceIn(status client.ClusterStatus, out func(client.NodeStatus) bool) client.Absence {
	a := client.Absence{Unvouched: map[string][]string{}, Unreached: map[string][]string{}}
	for _, n := range status.Nodes {
		switch {
		case n.Standing == member.Removed:
		case out(n):
			a.Out = append(a.Out, n.Name)
		case len(n.Status.Unexcused) > 0:
			a.Unvouched[n.Name] = n.Status.Unexcused
		}
	}
	for _, n := range status.Nodes {
		if n.Standing != member.Removed && !out(n) {
			if peers := others(n.Status.Down, a.Out); len(peers) > 0 {
				a.Unreached[n.Name] = peers
			}
		}
	}
	return a
}

func canCount(status client.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
		return n.Kind == member.Regional && votes(n) && n.Status.Release.Latest < version.Fourth
	})
}

func (h *Health) noteShortfall(found client.Shortfall, state string, needed []string) {
	if found.Groups > 0 {
		remedy := "take fewer nodes at once, or wait until repairs have ended"
		if len(needed) > 0 {
			remedy = "they need " + someOf(needed) + ": bring those back; a group that has a majority replaces them by itself after 35 s"
		}
		h.note(fmt.Sprintf("at least %d groups %s, such as %s", found.Groups, state, strings.Join(found.Some, ", ")), remedy)
	}
	if len(found.Uncounted) > 0 {
		h.note("didn't count its groups, so there may be some that "+state, "ask again", found.Uncounted...)
	}
}

// noteRuleOfThumb rests on this: no domain has most of a group's voters.
func (h *Health) noteRuleOfThumb(status client.ClusterStatus, lost []client.NodeStatus, wereOut []string) error {
	for _, n := range status.Nodes {
		if n.Domain == lost[0].Domain && n.Kind == member.Edge && !votes(n) {
			wereOut = append(wereOut, n.Name)
		}
	}
	if slices.ContainsFunc(lost, func(n client.NodeStatus) bool { return n.Domain != lost[0].Domain }) {
		h.note("these are in several domains, and some regionals run a release that can't count groups", "take one domain at a time, or upgrade the regionals first")
		return nil
	}
	judged, err := DiagnoseRestart(status, nil, lost[0].Domain, wereOut...)
	if !judged.Healthy {
		h.Problems = append(h.Problems, judged.Problems...)
	}
	return err
}

// NoteStopped adds the groups that have no majority in reach. That takes a search, so it is no part of Diagnose.
func (c *Cluster) NoteStopped(ctx context.Context, h *Health) {
	supposed := absenceIn(h.ClusterStatus, func(n client.NodeStatus) bool { return !votes(n) })
	if len(supposed.Out) == 0 || !canCount(h.ClusterStatus) {
		return
	}
	found, err := c.shortfall(ctx, supposed)
	if err != nil {
		h.note("the groups that have no majority in reach could not be counted: "+err.Error(), "ask again, at a regional")
	}
	h.Stopped = found.Groups
	h.noteShortfall(found, "have no majority in reach", found.Needed)
}
