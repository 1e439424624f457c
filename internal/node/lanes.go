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
		feeds := n.feedPolicies()
		n.lanes = append(n.lanes, lane.New(lane.Node{
			View: *view, Catalog: n.catalog.NewView(view.Agenda), Locator: n.locator.NewView(view.Agenda),
			Planner: n.planner, Places: places{n, i}, Prefetcher: prefetcher, Feeds: feeds,
			Natives: map[string]invoke.Native{
				directory.Root.Public().Function: n.catalog.RootFunction(view.Disk, places{n, i}.makeViable), directory.ShardFunction: n.catalog.ShardFunction(places{n, i}.makeViable),
				admin.BlobFunction: admin.RunBlob, feed.Function: feeds.RunShard, feed.VolumeFunction: feed.RunVolume,
			},
		}, n.config.laneLimits()))
		view.Links.Overtaken = n.Deliver
	}
	m := n.mesh
	m.Time.OnCorroboration, m.Time.Draining, m.Time.AcceptsJumps = n.onCorroboration, n.isDraining, n.config.AcceptsJumps
	m.Health.OnVerdict, m.Links.OnGap, n.locator.OnSummons = n.onVerdict, n.onGap, n.onSummons
	m.Guard.OnUnconfirmed, m.Guard.ShortcutWrites = n.onUnconfirmed, n.shortcutWritesOn
	m.BeforeSync = append(m.BeforeSync, func() { n.lanes[0].Table.StoreOwnWrites(m.Disk) })
	m.Merge(n.views...)
}

// laneAt and allLanes stir those that they give, since the caller may leave them work.
func (n *Node) laneAt(bucket wire.Bucket) *lane.Lane {
	l := n.lanes[bucket.Lane(len(n.lanes))]
	l.Stir()
	return l
}

func (n *Node) allLanes() []*lane.Lane {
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

// anyLane is for what all lanes would answer alike.
func (n *Node) anyLane() *lane.Lane { return n.laneAt(0) }

func (n *Node) census() state.Census { return n.lanes[0].Table.Store.Total() }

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
	for _, l := range n.allLanes() {
		l.Router.OnGap(peer)
	}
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
