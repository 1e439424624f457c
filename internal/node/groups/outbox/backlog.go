package outbox

import (
	"maps"
	"time"

	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
)

const (
	// A group with messages wakes now and then. One that hasn't for so long has none, or another owner.
	countLasts = state.LongestRecheck*time.Millisecond + 15*time.Second
	// countEvery is lengthened as more groups have messages, so that they are counted at one a tick.
	countEvery = 2 * time.Second
)

// A count is of one group's waiting messages.
type count struct {
	state.Waiting
	madeAt, wokeAt time.Duration
}

// Count is told of a group's wake. Messages that have left by then cost the report nothing.
func (o *Outbox) Count(g *Group) {
	c, known := o.waiting[g.Group]
	if c.wokeAt = o.Now(); !known || c.wokeAt-c.madeAt >= max(countEvery, time.Duration(len(o.waiting))*turn.Tick) {
		c.Waiting, c.madeAt = state.WaitingMessages(&g.Header, g.Keys()), c.wokeAt
	}
	if c.OutboxMessages == 0 || state.NextReceiver(g.Keys(), "") == "" {
		delete(o.waiting, g.Group)
	} else {
		o.waiting[g.Group] = c
	}
}

// Dropped hears that the node has deleted a voter.
func (o *Outbox) Dropped(name state.Group) { delete(o.waiting, name) }

// uncount follows an outcome. A group that has sent its last message may never wake again.
func (o *Outbox) uncount(g *Group) {
	if _, counted := o.waiting[g.Group]; counted && state.NextReceiver(g.Keys(), "") == "" {
		delete(o.waiting, g.Group)
	}
}

func (o *Outbox) forgetCounts() {
	if now := o.Now(); now >= o.forgetCountsAt {
		o.forgetCountsAt = now + countEvery
		maps.DeleteFunc(o.waiting, func(_ state.Group, c count) bool { return now-c.wokeAt > countLasts })
	}
}

// Backlog sums up the messages that wait in the groups which this node owns. It is nil if none does.
func (o *Outbox) Backlog() *service.Backlog {
	var sum state.Waiting
	var from state.Group
	for name, c := range o.waiting {
		if r := o.Table.Resident(name); r != nil && !r.Owns() {
			continue
		}
		if sum.OutboxMessages == 0 || c.Since < sum.Since || c.Since == sum.Since && name < from {
			from, sum.Since, sum.To = name, c.Since, c.To
		}
		sum.OutboxMessages += c.OutboxMessages
	}
	return o.Describe(from, sum)
}

// Describe gives nil for no messages.
func (o *Outbox) Describe(from state.Group, w state.Waiting) *service.Backlog {
	if w.OutboxMessages == 0 {
		return nil
	}
	return &service.Backlog{Messages: w.OutboxMessages, OldestMs: max(o.Time.Now().UnixMilli()-w.Since, 0), From: string(from), To: string(w.To.Common())}
}
