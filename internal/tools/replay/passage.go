package replay

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/report"
)

// passage divides an answered call's latency. The nodes have measured four parts of it, and the generator its own.
// Of each, the city's delays and a usual sync are taken to be as much as they can be.
func (b *blame) passage(res *result, sync time.Duration) (p report.Passage) {
	entry, entered := b.net.index[res.reply.Entry]
	if !entered {
		entry = res.cell
	}
	runner, ran := b.net.index[res.reply.Node]
	if !ran {
		runner = entry
	}
	var quorum time.Duration
	if needsQuorum(res) {
		quorum = b.net.nearQuorum[runner]
	}
	if isRead(res.method) {
		sync = 0
	}
	// A short cut overlaps the way to a far owner with its commit, and a team's owner may be nearer than its best one.
	p.Floor = min(b.ideal(res), res.radio+b.net.roundTrips[res.cell][entry]+max(b.net.roundTrips[entry][runner], quorum)) + sync

	left, timing := res.latency, res.reply.Timing
	take := func(phase report.Phase, from *time.Duration, most time.Duration) {
		part := min(*from, most, left)
		p.Phases[phase], *from, left = p.Phases[phase]+part, *from-part, left-part
	}
	all := func(phase report.Phase, part time.Duration) { take(phase, &part, part) }
	all(report.OnRadio, res.radio)
	all(report.InFunction, timing.Function)
	take(report.CommitSync, &timing.Commit, sync)
	take(report.CommitWire, &timing.Commit, quorum)
	all(report.CommitRest, timing.Commit)
	take(report.OnHops, &timing.Forwarding, b.net.roundTrips[entry][runner])
	if res.reply.Path&(call.ColdRoute|call.Rerouted|call.Retried|call.Failover) != 0 {
		all(report.Seeking, timing.Queue+timing.Forwarding)
	} else {
		all(report.InQueue, timing.Queue)
		all(report.Forwarding, timing.Forwarding)
	}
	all(report.OnHops, b.net.roundTrips[res.cell][entry])
	all(report.AtClient, res.held)
	all(report.InLag, res.lag)
	all(report.InSockets, left)
	return p
}
