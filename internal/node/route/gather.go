package route

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

const (
	gatherFor = 2 * turn.Tick
	// falseAlarm outlasts most wrong verdicts on a regional. A request sent before then would have its shard taken over.
	falseAlarm = 500 * time.Millisecond
	fullBatch  = 256
	// A slow shard gets larger batches, and no more of them. What doesn't fit is dropped, and asked again.
	batchesInFlight = 2
)

// gatherer collects relayed requests by shard, so that they share a run, a write and its updates.
type gatherer struct {
	batches  map[uint32]*batch
	waiting  []*batch
	inFlight [directory.Shards]uint8
}

func (g *gatherer) busy(shard uint32) bool {
	return g.inFlight[shard] >= batchesInFlight && !mutant.On("a slow shard is sent ever more batches")
}

type batch struct {
	shard  uint32
	dueAt  time.Duration
	steps  directory.Steps
	askers []returnAddress
	writes bool
}

type returnAddress struct {
	asker, via member.ID
	number     uint64
}

func (r *Router) gather(shard uint32, c *consultation, wait time.Duration) {
	b := r.relay.batches[shard]
	if b == nil || len(b.steps) == fullBatch {
		if b != nil && r.relay.busy(shard) {
			return
		}
		b = &batch{shard: shard, dueAt: r.Now() + wait}
		r.relay.batches[shard], r.relay.waiting = b, append(r.relay.waiting, b)
	}
	b.steps, b.askers = append(b.steps, c.Step), append(b.askers, returnAddress{c.Asker, c.Via, c.Number})
	b.writes = b.writes || c.Method != directory.Get
}

func (r *Router) sendBatches(now time.Duration) {
	turn.Visit(&r.relay.waiting, func(b *batch) bool {
		if now < b.dueAt || r.relay.busy(b.shard) {
			return true
		}
		if r.relay.batches[b.shard] == b {
			delete(r.relay.batches, b.shard)
		}
		var options Options
		if b.writes {
			options.Create = call.Strict
		}
		c := &Call{Group: directory.Shard(int(b.shard)), Method: directory.Batch, Argument: wire.Encode(&b.steps), Lazy: true}
		r.relay.inFlight[b.shard]++
		r.Send(c, options, func(a *Answer) { r.answerBatch(b, a) })
		return false
	})
}

func (r *Router) answerBatch(b *batch, a *Answer) {
	r.relay.inFlight[b.shard]--
	results, failed := make(directory.Results, len(b.askers)), false
	if !a.Absent { // a shard that isn't born has no entries
		failed = a.Err != nil || wire.Decode(a.Result, &results) != nil || len(results) != len(b.askers)
	}
	for i, to := range b.askers {
		reply := &consulted{Asker: to.asker, Number: to.number, Shard: b.shard, Owner: a.Node, Failed: failed}
		if !failed {
			reply.Entry = results[i]
		}
		if via := cmp.Or(to.via, r.Self); via == r.Self {
			r.passBack(reply)
		} else {
			r.Links.Post(via, reply, turn.Lazily)
		}
	}
}
