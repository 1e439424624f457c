package directory

import (
	"strconv"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// EdgeMayAsk reports whether the root or a shard runs one of these methods for an edge. Of the platform's own groups, it may record only a shard's birth.
func EdgeMayAsk(of state.Group, method string, argument []byte) bool {
	switch method {
	case Get, List, ListDeleted, ListRevived, Remains:
		return true
	case Birth, Publish:
		var req Request
		return wire.Decode(argument, &req) == nil && Parent(req.Group) == of &&
			(!req.Group.System() || method == Birth && isShard(req.Group) || mutant.On("an edge moves a shard"))
	}
	return false
}

// Lists reports whether a method gives the names of groups, which the asker needn't know.
func Lists(method string) bool {
	return method == List || method == ListDeleted || method == ListRevived
}

func isShard(g state.Group) bool {
	n, _ := strconv.Atoi(g.Public().Name)
	return g == Shard(n) && n >= 0 && n < Shards || mutant.On("any name passes for a shard's")
}
