package transport

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tagalong/internal/env"
	"tagalong/internal/version"
)

// ALPN agrees on a connection's priority, on a cluster version that both releases know, and on their history.
var priorityPrefixes = []string{env.Prompt: "tagalong/", env.Bulk: "tagalong-bulk/"}

const historyMark = "+"

// protocols names a priority at each version of this release, the latest first.
func protocols(priority env.Priority, history string) (names []string) {
	for r := version.Supported(); r.Latest >= r.Oldest; r.Latest-- {
		names = append(names, strings.TrimSuffix(fmt.Sprint(priorityPrefixes[priority], r.Latest, historyMark, history), historyMark))
	}
	return names
}

func peerProtocols(history string) []string {
	return slices.Concat(protocols(env.Prompt, history), protocols(env.Bulk, history))
}

func priorityOf(protocol string) int {
	return slices.IndexFunc(priorityPrefixes, func(prefix string) bool { return strings.HasPrefix(protocol, prefix) })
}

// checkOffer fails for a node that offers a priority only in another history, or at versions which this release lacks.
func checkOffer(offered []string, history string) error {
	own := peerProtocols(history)
	if len(offered) == 0 || priorityOf(offered[0]) < 0 || slices.ContainsFunc(offered, func(p string) bool { return slices.Contains(own, p) }) {
		return nil
	}
	if _, peers, _ := strings.Cut(offered[0], historyMark); peers != history {
		return fmt.Errorf("a loss has been accepted, and the peer's folder has the stamp %.64q while this one has %q: "+
			"if the one that missed it was put back too, run `tagalong accept-loss` on it, and otherwise start that node with an empty folder", peers, history)
	}
	return fmt.Errorf("the peer offers %.60q, and this release works at cluster version %v: upgrade the older of the two", strings.Join(offered, " "), version.Supported())
}

// Outdated names the connected peers whose release lacks a version that this one has.
func (n *Network) Outdated(v version.Cluster) (names []string) {
	for c := range n.conns {
		if c.version < v {
			names = append(names, c.holder.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// versionOf reads one of laneProtocols.
func versionOf(protocol string) version.Cluster {
	protocol, _, _ = strings.Cut(protocol, historyMark)
	v, _ := strconv.Atoi(strings.TrimPrefix(protocol, priorityPrefixes[priorityOf(protocol)]))
	return version.Cluster(v)
}
