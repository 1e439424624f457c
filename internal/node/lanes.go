package node

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/admin"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// openLanes also says where the shared parts call into the lanes, which they do between runs.
func (n *Node) openLanes(e env.Env) {
	for i, view := range n.views {
		if view.Lanes > 1 {
			e.Disk = e.Threads.Disk(i)
		}
		prefetcher, _ := e.Disk.(env.Prefetcher)
		feeds, known, locator := n.feedPolicies(), n.catalog.NewView(view.Agenda), n.locator.NewView(view.Agenda)
		where := places{n, i, known, locator}
		n.lanes = append(n.lanes, lane.New(lane.Node{
			View: *view, Catalog: known, Locator: locator,
			Planner: n.planner, Places: where, Prefetcher: prefetcher, Feeds: feeds,
			Natives: map[string]invoke.Native{
				directory.Root.Public().Function: known.RootFunction(where.makeViable), directory.ShardFunction: known.ShardFunction(where.makeViable),
				admin.BlobFunction: admin.RunBlob, feed.Function: feeds.RunShard, feed.VolumeFunction: feed.RunVolume,
			},
		}, n.config.laneLimits()))
		n.laneTurns = append(n.laneTurns, n.newLaneTurn(n.lanes[i], known))
	}
	m := n.mesh
	m.Links.DeliverAll = n.Deliver
	m.Time.OnCorroboration, m.Time.Draining, m.Time.AcceptsJumps = n.onCorroboration, n.isDraining, n.config.AcceptsJumps
	m.Health.OnVerdict, m.Links.OnGap, n.locator.OnSummons = n.onVerdict, n.onGap, n.onSummons
	m.Guard.OnUnconfirmed, m.Guard.ShortcutWrites = n.onUnconfirmed, n.shortcutWritesOn
	m.BeforeSync = append(m.BeforeSync, func() { n.lanes[0].Table.StoreOwnWrites(m.Disk) })
	m.Merge(n.views...)
}

// laneAt and allLanes park the lanes, and stir those that they give, since the caller may leave them work.
func (n *Node) laneAt(bucket wire.Bucket) *lane.Lane {
	n.Park()
	l := n.lanes[bucket.Lane(len(n.lanes))]
	l.Stir()
	return l
}

func (n *Node) allLanes() []*lane.Lane {
	n.Park()
	n.mesh.StirLanes()
	return n.lanes
}

func (n *Node) laneOf(group state.Group) *lane.Lane {
	return n.laneAt(group.Bucket())
}

// laneFor is laneOf for a client's name.
func (n *Node) laneFor(group call.Group) *lane.Lane {
	return n.laneAt(state.BucketOf(group))
}

// entryFor is laneFor, but the lane may be detached.
func (n *Node) entryFor(group call.Group) *lane.Lane {
	i := state.BucketOf(group).Lane(len(n.lanes))
	n.mesh.StirLane(i)
	return n.lanes[i]
}

// anyLane is for what all lanes would answer alike.
func (n *Node) anyLane() *lane.Lane { return n.laneAt(0) }

func (n *Node) census() state.Census {
	n.Park()
	return n.lanes[0].Table.Store.Total()
}

// send gets an answer to one of the node's own calls.
func (n *Node) send(c *route.Call, options route.Options, done func(*route.Answer)) {
	n.laneOf(c.Group).Send(c, options, done)
}

// gather joins what each lane lists.
func gather[T any](n *Node, list func(*lane.Lane) []T) (all []T) {
	for _, l := range n.allLanes() {
		all = append(all, list(l)...)
	}
	return all
}

// count adds up what each lane counts.
func (n *Node) count(each func(*lane.Lane) int) (sum int) {
	for _, l := range n.lanes {
		sum += each(l)
	}
	return sum
}

func (n *Node) onVerdict(peer member.ID, up bool) {
	for _, l := range n.allLanes() {
		l.OnVerdict(peer, up)
	}
}

func (n *Node) onGap(peer member.ID) {
	n.mesh.StirLanes()
	n.tellLanes(func(l *lane.Lane) { l.Router.OnGap(peer) })
}

func (n *Node) onSummons(summons *locate.Summons) (found bool) {
	for _, l := range n.allLanes() {
		found = l.Groups.Moves.OnSummons(summons) || found
	}
	return found
}

func (n *Node) onUnconfirmed(holder state.VoterID, unconfirmedWrites []rollback.UnconfirmedWrite) (written turn.Mark) {
	for _, l := range n.allLanes() {
		if written = max(written, l.Table.OnUnconfirmed(holder, unconfirmedWrites)); mutant.On("only the first lane honours unconfirmed writes") {
			break
		}
	}
	return written
}

func (n *Node) shortcutWritesOn(peer member.ID) []rollback.UnconfirmedWrite {
	if mutant.On("only the first lane's short-cut writes are told") {
		return n.anyLane().Table.ShortcutWritesOn(peer)
	}
	return gather(n, func(l *lane.Lane) []rollback.UnconfirmedWrite { return l.Table.ShortcutWritesOn(peer) })
}

// feedPolicies are for one lane, or for one use.
func (n *Node) feedPolicies() feed.Policies {
	return feed.NewPolicies(n.catalog, n.CatalogVersion, cmp.Or(n.config.FeedShardBytes, feed.ShardBytes))
}
