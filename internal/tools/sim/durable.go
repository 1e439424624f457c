package sim

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"reflect"
	"strconv"

	"github.com/tidwall/btree"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A missing sync shows in a history only if a crash comes within a millisecond of it. So the world also looks at the disks:
// each write has a tag, which its result and the results of later reads carry, and a node stores that result wherever it stores the write.
// No answer may leave before its tag has been durable on as many disks as it claims.

const (
	tagField = `"shows":`
	tagKey   = "~tag"
)

// tag marks a result with the write that made it, or the last one that it saw.
func (c *Invocation) tag(result Object) {
	switch {
	case !c.Write:
		last, _ := c.State.Get(tagKey)
		result["shows"] = tagIn(last)
	case c.Caller.Kind == call.Admin && c.Arg.Tag != 0:
		if result["shows"] = c.Arg.Tag; len(c.Effects) > 0 {
			c.Put(tagKey, tagField+strconv.Itoa(c.Arg.Tag)+"}")
		}
	}
}

func tagIn(data []byte) int {
	_, rest, _ := bytes.Cut(data, []byte(tagField))
	tag, _ := strconv.Atoi(string(rest[:max(bytes.IndexAny(rest, ",}"), 0)]))
	return tag
}

// noted is a tag that has been written to a disk, and is durable once its mark is.
type noted struct{ tag, mark int }

// Set is part of env.Disk.
func (p *Process) Set(key, value []byte) {
	p.mustBeInTurn()
	p.Disk.Set(key, value)
	p.workToStore(len(value))
	if tag := tagIn(value); tag != 0 {
		p.unsynced = append(p.unsynced, noted{tag, p.durable + len(p.undo)})
	}
}

func (p *Process) noteDurable(mark int) {
	for ; len(p.unsynced) > 0 && p.unsynced[0].mark <= mark; p.unsynced = p.unsynced[1:] {
		p.holders[p.unsynced[0].tag] |= 1 << (p.index % 64)
	}
}

func (w *World) mustBeDurable(req call.Request, reply call.Reply) {
	const needed = 2
	tag := tagIn(reply.Result)
	holders := w.holders[tag]
	if tag == 0 || bits.OnesCount64(holders) >= needed {
		return
	}
	// A snapshot can bring a disk a write's effects without its tag, if a later write has replaced that and its record is forgotten.
	if tag <= w.untraceable && reply.Level != call.Causal {
		holders |= w.holdersOfVersion(req.Group, reply)
	}
	if bits.OnesCount64(holders) < needed {
		w.Failf("%s of %s was answered by %s while write %d was durable on %d disks, not %d",
			req.Method, req.Group, reply.Node, tag, bits.OnesCount64(holders), needed)
	}
}

// holdersOfVersion has a bit for each machine whose voter would, after a power cut, be at the reply's version or a later one.
func (w *World) holdersOfVersion(g call.Group, reply call.Reply) (holders uint64) {
	for _, m := range w.Machines {
		if voter := m.Disk.AfterCrash(0).VoterOf(g); voter != nil && voter.Header.Epoch >= reply.Epoch && voter.Header.Version >= reply.Version {
			holders |= 1 << (m.index % 64)
		}
	}
	return holders
}

// VoterOf gives the disk's voter of a group, or nil.
func (d *Disk) VoterOf(g call.Group) *core.Voter {
	record, voting := d.Get(keyspace.Voter.Key(g.String()))
	if !voting {
		return nil
	}
	voter := new(core.Voter)
	wire.MustDecode(record, voter)
	return voter
}

// A namedCount is an update's word that its owner's disk holds a position from a count of syncs on. Were that false, only an old copy made within a sync or two would show it.
type namedCount struct {
	count    turn.Mark
	group    state.Group
	position state.Position
}

func countNamedIn(message wire.Message) namedCount {
	if message.Kind() != wire.Update || reflect.TypeOf(message).String() != "*core.update" { // a thief has its own
		return namedCount{}
	}
	update := reflect.ValueOf(message).Elem()
	header := update.FieldByName("Header").Addr().Interface().(*state.Header)
	return namedCount{turn.Mark(update.FieldByName("Durable").Uint()), state.Group(update.FieldByName("Group").String()), header.Position}
}

// A cut is what one sync holds.
type cut struct {
	count turn.Mark
	keys  *btree.Map[string, []byte]
}

// beginSync follows the writing of its count. A detached lane's updates are checked when it returns.
func (p *Process) beginSync() {
	stored, _ := p.Keys.Get(p.undo[len(p.undo)-1].key)
	count := turn.Mark(binary.BigEndian.Uint64(stored))
	if p.checkNamedCounts(cut{count, p.Keys}); p.threads == nil {
		return
	}
	for _, l := range p.threads.lanes {
		if l.turn != nil {
			l.missed = append(l.missed, cut{count, p.Keys.Copy()})
		}
	}
}

func (p *Process) checkNamedCounts(c cut) {
	turn.Visit(&p.namedCounts, func(n namedCount) bool {
		if n.count > c.count {
			return true
		}
		var voter core.Voter
		if record, ok := c.keys.Get(string(keyspace.Voter.Key(string(n.group)))); ok && wire.Decode(record, &voter) == nil && voter.Header.Exists() && voter.Header.Position.Less(n.position) {
			p.Failf("%s has said that sync %d holds %v of %s, and it has only %v", p.Name, c.count, n.position, n.group, voter.Header.Position)
		}
		return false
	})
}
