package node

import (
	"cmp"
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

// feedPolicies are for one lane, or for one use.
func (n *Node) feedPolicies() feed.Policies {
	return feed.NewPolicies(n.catalog, n.CatalogVersion, cmp.Or(n.config.FeedShardBytes, feed.ShardBytes))
}

// openFeed comes before a deploy, so that a function which feeds always has its shards.
func (n *Node) openFeed(next *function.Deployment, done func(*call.Error)) {
	if err := n.needs(version.Fourth, "a complete feed"); err != nil && len(next.Manifest.FeedReaders) > 0 {
		done(err)
	} else if !next.Manifest.Feed || feed.EverOn(n.catalog.Versions(next.Name)) {
		done(nil)
	} else {
		feed.Send(n.send).Create(next.Name, done)
	}
}

// resolveFeed makes sure of a function, and of its reader unless that is empty.
func (n *Node) resolveFeed(function, reader string, done func(feed.Policy, *call.Error)) {
	n.anyLane().Invoker.Resolve(call.Group{Function: function, Name: function}, "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
		policy := n.feedPolicies()(function)
		if err == nil && reader != "" {
			err = policy.CheckReader(function, reader)
		}
		done(policy, err)
	})
}

// ReadFeed implements service.Changes.
func (n *Node) ReadFeed(function string, q service.FeedQuery, done func(service.PageDecoder, *call.Error)) {
	n.resolveFeed(function, q.As, func(_ feed.Policy, err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			feed.Send(n.send).Read(function, q, done)
		}
	})
}

// AcknowledgeFeed implements service.Changes.
func (n *Node) AcknowledgeFeed(function, reader, cursor string, done func(*call.Error)) {
	n.resolveFeed(function, reader, func(_ feed.Policy, err *call.Error) {
		if err != nil {
			done(err)
		} else {
			feed.Send(n.send).Acknowledge(function, reader, cursor, done)
		}
	})
}

// ShowFeed implements service.Changes.
func (n *Node) ShowFeed(function string, done func(service.FeedStatus, *call.Error)) {
	n.resolveFeed(function, "", func(policy feed.Policy, err *call.Error) {
		if err = cmp.Or(err, n.needs(version.Fourth, "a feed's status")); err != nil {
			done(service.FeedStatus{}, err)
		} else {
			feed.Send(n.send).Show(function, policy, done)
		}
	})
}

// MayChangeFeed implements service.Changes.
func (n *Node) MayChangeFeed(function, reader string, done func(*call.Error)) {
	n.resolveFeed(function, reader, func(_ feed.Policy, err *call.Error) {
		if err == nil && !feed.EverOn(n.catalog.Versions(function)) {
			err = feed.ErrNoFeed(function)
		}
		done(cmp.Or(n.needs(version.Fourth, "a feed's settings"), err))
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
