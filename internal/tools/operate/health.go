package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// Health is what the nodes say of themselves, and what it means.
type Health struct {
	Healthy bool `json:"healthy"`
	// UnderStrength counts the groups that the nodes that answered must still repair.
	UnderStrength int64 `json:"under_strength"`
	// Stopped counts those that have no majority in reach, once NoteStopped has looked.
	Stopped int `json:"stopped,omitempty"`
	// Failed counts the messages and timers that have failed, and are kept. They are a Problem, but the cluster is still Healthy.
	Failed   int64     `json:"failed"`
	Problems []Problem `json:"problems"`
	client.ClusterStatus
}

// Problem is something wrong, and what to do about it.
type Problem struct {
	Nodes  []string `json:"nodes"`
	What   string   `json:"what"`
	Remedy string   `json:"remedy"`
}

// Remedy says what to do about nodes that don't answer, if it knows better than the general advice.
type Remedy func(node string) (what, command string)

// Health asks every node how it is. An entry that is itself cut off hears too few, so others are asked then.
func (c *Cluster) Health(ctx context.Context, remedy Remedy) (Health, error) {
	var best client.ClusterStatus
	for range min(len(c.entries), maxAttempts) {
		status, err := Get(ctx, c, func(a *client.Admin) (client.ClusterStatus, error) { return a.Status(ctx, client.StatusQuery{}) })
		if err != nil {
			return Health{}, err
		}
		if answered(status) >= answered(best) {
			best = status
		}
		if 2*answered(best) > len(best.Nodes) {
			break
		}
		c.current.Add(1)
	}
	return Diagnose(best, remedy), nil
}

func answered(status client.ClusterStatus) (count int) {
	for _, n := range status.Nodes {
		if n.Status != nil {
			count++
		}
	}
	return count
}

// AwaitHealth waits for a healthy cluster. When the timeout runs out, it gives what it last saw.
func (c *Cluster) AwaitHealth(ctx context.Context, remedy Remedy, timeout time.Duration) (Health, error) {
	return awaitHealthy(ctx, timeout, func() (Health, error) { return c.Health(ctx, remedy) })
}

func awaitHealthy(ctx context.Context, timeout time.Duration, look func() (Health, error)) (Health, error) {
	// Nodes are asked at slightly different moments, and a repair begins just after its cause is learnt.
	const calmLooks = 3
	deadline, calm := time.Now().Add(timeout), 0
	for {
		health, err := look()
		if calm++; !health.Healthy {
			calm = 0
		}
		if calm == calmLooks || time.Now().After(deadline) || err != nil && !transient(err) || !pause(ctx) {
			return health, err
		}
	}
}

// Diagnose finds what is wrong. Nodes with the same trouble share a Problem. Remedy may be nil.
func Diagnose(status client.ClusterStatus, remedy Remedy) Health {
	h := Health{ClusterStatus: status, Problems: []Problem{}}
	standing := map[string]client.NodeStatus{}
	var members []client.Member
	var catalog uint64
	for _, n := range status.Nodes {
		if n.Standing != member.Removed {
			standing[n.Name] = n
		}
		if members = append(members, n.Member); n.Status != nil {
			catalog = max(catalog, n.Status.Catalog)
		}
	}
	upgrade := UpgradeOf(status)
	for _, n := range status.Nodes {
		if n.Standing == member.Removed {
			continue
		}
		if n.Revoked {
			h.note("revoked, but still a member", "it can't come back; remove it, which names any groups that must be given up: tagalong remove --dead NODE", n.Name)
			continue
		}
		if slices.Contains(upgrade.Barred, n.Name) {
			h.note("barred: its release can't work at the cluster's version", "start it with the release that the others run", n.Name)
			continue
		}
		if n.Status == nil {
			h.noteSilent(n.Name, remedy)
			continue
		}
		h.noteTroubles(n, standing)
		// It may be the one node that can expose an old disk, and not know yet of that disk's restart. An earlier release gives no version.
		if n.Status.Catalog != 0 && n.Status.Catalog < catalog {
			h.note("yet to hear the latest of members, restarts and functions", "wait; if it lasts, check its network", n.Name)
		}
		// A node that is surveying counts one group, since any of its voters may yet prove to be lost.
		if n.Status.Surveying && n.Status.UnderStrength == 1 {
			h.note("its peers are confirming its replicas after a start", "wait; take no other node down until this is over, unless `tagalong status --can-lose` allows it", n.Name)
		} else {
			h.UnderStrength += n.Status.UnderStrength
		}
		h.Failed += n.Status.Failed
	}
	h.noteAwaited(standing)
	h.noteTimeDoubts()
	h.noteUnderStrength()
	if regionals := len(activeRegionals(members)); regionals < minRegionals {
		h.note(fmt.Sprintf("only %d regionals are active, and groups need three", regionals),
			"start another regional with `tagalong node`, or take back a drained or removed one with `tagalong drain --undo NODE`")
	}
	for i, p := range h.Problems {
		h.Problems[i].Remedy = strings.ReplaceAll(p.Remedy, nodesMark, strings.Join(p.Nodes, " "))
	}
	// A function's fault mustn't hold up a rolling restart, which waits for health.
	if h.Healthy = len(h.Problems) == 0; h.Failed > 0 {
		h.note(fmt.Sprintf("%d messages, timers or causal writes have failed, and are kept", h.Failed),
			"they are tried again, and at once after a deploy, unless they are writes or may have run; see why: tagalong failed")
	}
	h.noteCrashes()
	h.noteClosure()
	h.noteUpgrade(upgrade)
	h.noteRestore()
	h.noteStranded()
	h.noteUnconfirmed()
	h.noteDomains(members)
	h.noteLeftoverWrites()
	h.noteSlowDisks()
	h.noteNarrowPaths()
	h.noteBacklog()
	h.noteFeeds()
	h.noteCertificates()
	h.noteSites()
	h.noteClocks()
	return h
}

// nodesMark stands for a Problem's nodes in its remedy, until all of them are known.
const nodesMark = "\x00"

func (h *Health) noteSilent(node string, remedy Remedy) {
	if remedy != nil {
		if what, command := remedy(node); what != "" {
			h.note(what, command+" "+nodesMark, node)
			return
		}
	}
	h.note("no answer", "check the process, its network and its /healthz, which says if it is barred; if it is gone for good: tagalong remove --dead NODE", node)
}

func (h *Health) noteTroubles(n client.NodeStatus, standing map[string]client.NodeStatus) {
	switch {
	case n.Status.Held != "":
		h.note("waiting with an empty store, since "+n.Status.Held,
			"if its volume is only missing, stop the node, mount that, and start it again; once its groups are given up, let it in with `tagalong drain --undo "+n.Name+"`", n.Name)
	case n.Status.DiskHung:
		h.note("hung disk: a sync has not ended, so its peers count it as down", "check the disk; its groups are served by their other replicas", n.Name)
	case n.Status.Isolated:
		h.note("cut off from all peers", "check its network", n.Name)
	case !n.Status.Ready:
		h.note("not ready for calls", "wait; if it lasts, check that it reaches a majority of the regionals, and read its log", n.Name)
	default:
		// A peer that answers nobody, or whose disk hangs or is missing, has a Problem of its own.
		lost := slices.DeleteFunc(slices.Clone(n.Status.Down), func(peer string) bool {
			return standing[peer].Status == nil || standing[peer].Status.DiskHung || standing[peer].Status.Held != ""
		})
		if len(lost) > 0 {
			h.note("can't reach "+strings.Join(lost, ", ")+", which others can", "check the network between them, both ways", n.Name)
		}
	}
	for _, failure := range n.Status.Unloadable {
		h.note(fmt.Sprintf("can't load the function %s: %.300q", failure.Function, failure.Cause),
			"mend the cause, such as a full disk; meanwhile it hands those groups to voters that can", n.Name)
	}
	if n.Status.Sheets > 0 {
		h.note("holding writes from a cut that are yet to be saved", "mend its network, and keep its disk until this is over", n.Name)
	}
	if n.Status.Unchecked {
		h.note("still checking its replicas after a start", "wait; replace no disk until this is over", n.Name)
	}
	if n.Status.Ready && n.Usage.Loading > 0 {
		h.note("still compiling functions", "wait; it passes calls on meanwhile, and compiles first what is called", n.Name)
	}
	if n.Standing == member.Draining && n.Status.Holdings() > 0 {
		h.noteDraining(n.Name)
	}
	if n.Status.Voters == 0 && n.Status.DrainAwaits != "" {
		h.note("draining, but "+n.Status.DrainAwaits, "wait; if a node is out, bring it back or remove it", n.Name)
	}
	if n.Process.RSSBytes > int64(n.MemoryMiB)<<20 {
		h.note("over the memory budget", "raise --memory-mib, or add a node nearby", n.Name)
	}
}

// noteLeftoverWrites leaves the cluster Healthy. A node of the fifth release counts its open streams too, so it is left out.
func (h *Health) noteLeftoverWrites() {
	for _, n := range h.Nodes {
		if n.Status != nil && n.Status.Streams > 0 && n.Status.Release.Latest >= version.Fourth {
			h.note("still holds causal writes from before the upgrade, which it hands to their groups",
				"wait, and keep its disk; if it lasts, check that those groups answer", n.Name)
		}
	}
}

// noteUnconfirmed leaves the cluster Healthy: those states are probably right.
func (h *Health) noteUnconfirmed() {
	for _, n := range h.Nodes {
		if n.Status != nil && len(n.Status.Unconfirmed) > 0 {
			h.note("no other replica could confirm the keys that the first release left of "+strings.Join(n.Status.Unconfirmed, ", "),
				"look at them with `tagalong dump`; if one doesn't answer, its replicas differ: tagalong recover --force GROUP. The node's log names all", n.Name)
		}
	}
}

// noteSlowDisks leaves the cluster Healthy: a slow disk loses nothing, and replacing it mustn't be held up.
func (h *Health) noteSlowDisks() {
	const slow = 30 * time.Millisecond
	for _, n := range h.Nodes {
		if n.Status != nil && !n.Status.DiskHung && n.Status.SyncMicros > slow.Microseconds() {
			h.note(fmt.Sprintf("slow disk: a sync takes about %d ms, and writes that need it wait", n.Status.SyncMicros/1000),
				"check the disk and what else uses it; meanwhile: tagalong drain "+n.Name, n.Name)
		}
	}
}

// noteNarrowPaths leaves the cluster Healthy too.
func (h *Health) noteNarrowPaths() {
	for _, n := range h.Nodes {
		if n.Status != nil && len(n.Status.Narrow) > 0 {
			h.note("the path to "+strings.Join(n.Status.Narrow, ", ")+" drops full-size packets, so smaller ones are used",
				"check the MTU of the links and tunnels between them, and that ICMP is let through", n.Name)
		}
	}
}

func (h *Health) note(what, remedy string, nodes ...string) {
	i := slices.IndexFunc(h.Problems, func(p Problem) bool { return p.What == what })
	if i < 0 {
		i, h.Problems = len(h.Problems), append(h.Problems, Problem{Nodes: []string{}, What: what, Remedy: remedy})
	}
	h.Problems[i].Nodes = append(h.Problems[i].Nodes, nodes...)
}
