package node

import (
	"encoding/json"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// needs refuses what a node of an earlier release would not understand.
func (n *Node) needs(least version.Cluster, what string) *call.Error {
	if at := n.mesh.Links.Version; at < least {
		return call.Errorf(call.Conflict, "%s needs cluster version %d, and this cluster is at %d: see `tagalong upgrade`", what, least, at)
	}
	return nil
}

// openFeed comes before a deploy, so that a function which feeds always has its shards.
func (n *Node) openFeed(next *function.Deployment, done func(*call.Error)) {
	if !next.Manifest.Feed || feed.EverOn(n.catalog.Versions(next.Name)) {
		done(nil)
	} else {
		feed.Send(n.send).Create(next.Name, done)
	}
}

// ReadFeed implements service.Changes.
func (n *Node) ReadFeed(function string, q service.FeedQuery, done func(func() service.ChangePage, *call.Error)) {
	n.anyLane().Invoker.Resolve(call.Group{Function: function, Name: function}, "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			feed.Send(n.send).Read(function, q, done)
		}
	})
}

// Patch implements service.Changes.
func (n *Node) Patch(group call.Group, patch []byte, done func(service.Patched, *call.Error)) {
	c := &route.Call{Op: route.Patch, Argument: patch, ID: state.NewRequestID(n.Time().UnixMilli(), n.mesh.Rand)}
	n.manage(group, c, route.Options{Timeout: adminTimeout, Writes: true}, func(a *route.Answer) {
		var patched service.Patched
		if a.Err == nil && json.Unmarshal(a.Result, &patched) != nil {
			a.Err = &call.Error{Code: call.Timeout, Detail: "the owner's answer was unreadable", MaybeApplied: true}
		}
		done(patched, a.Err)
	})
}
