package transport

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tagalong/internal/env"
	"tagalong/internal/version"
)

// ALPN agrees on a connection's lane, and on a cluster version that both releases know.
var lanePrefixes = []string{env.Prompt: "tagalong/", env.Bulk: "tagalong-bulk/"}

// protocols names a lane at each version of this release, the latest first.
func protocols(lane env.Lane) (names []string) {
	for r := version.Supported(); r.Latest >= r.Oldest; r.Latest-- {
		names = append(names, fmt.Sprint(lanePrefixes[lane], r.Latest))
	}
	return names
}

var laneProtocols = slices.Concat(protocols(env.Prompt), protocols(env.Bulk))

func laneOf(protocol string) int {
	return slices.IndexFunc(lanePrefixes, func(prefix string) bool { return strings.HasPrefix(protocol, prefix) })
}

// checkRelease fails for a node that offers a lane only at versions which this release lacks.
func checkRelease(offered []string) error {
	if len(offered) == 0 || laneOf(offered[0]) < 0 || slices.ContainsFunc(offered, func(p string) bool { return slices.Contains(laneProtocols, p) }) {
		return nil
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
	v, _ := strconv.Atoi(strings.TrimPrefix(protocol, lanePrefixes[laneOf(protocol)]))
	return version.Cluster(v)
}
