// Package index lets ranked reads cost about as much as their answers: the top counters, one's rank, and the nearest positions.
//
// An index is derived from one slot of the node's disk, and is only in memory. A call builds it once its prefix has proved large
// and been asked for again, and the Store's changes keep it up. So it knows nothing of levels, owners or moves: a replica that is
// copied afresh has a new slot. Any index may be dropped at any time. journal/decisions/functions/ranked-reads.md has the reasons.
package index

import (
	"cmp"
	"container/list"
	"slices"
	"strings"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/quota"
	"tagalong/internal/node/state"
)

const (
	// UsualLeastKeys is the size below which a scan is about as quick.
	UsualLeastKeys = 64
	// scansFirst come before a build, which costs about as much as they do.
	scansFirst = 2
	// mostPerSlot bounds what a write must look through.
	mostPerSlot = 32
	// mostMissed bounds the changes that a turn applies to an index which was built beside it.
	mostMissed = 4096
	keepUnused = 10 * time.Minute
	// keepWanted is how long after its use an index gives way to no new one. In a round of shards, the oldest is the next to be wanted.
	keepWanted = time.Minute
)

// Keeper holds a node's indexes. It is used only within turns.
type Keeper struct {
	store     *state.Store
	leastKeys int
	slots     map[state.Slot][]*kept
	recent    list.List // of all those, the last used first
	now       time.Duration
	// crampedUntil is a while after an index was last refused for lack of room.
	crampedUntil time.Duration

	budget, part int64 // of the node, and what this lane may keep of it whatever the others hold
	bytes        quota.Sum
	building     quota.Sum // set aside for builders, who have as large a budget again
}

// kept is an index, or the want of one.
type kept struct {
	subject
	slot   state.Slot
	place  *list.Element // nil once it is dropped
	usedAt time.Duration
	bytes  int64

	tree   *tree
	frozen *tree // a snapshot, until the next change
	unread int   // changes since the last query

	// While it has no tree:
	demand
	hasBuilder  bool
	readers     int      // that run beside the node
	missed      []change // by those
	missedBytes int64
}

// demand is how often a prefix has been scanned, and the least that its tree would hold.
type demand struct {
	scans, keys int
	treeBytes   int64
}

// New keeps indexes of a store's prefixes with so many keys or more, in so many bytes.
func New(store *state.Store, leastKeys int, budget int64) *Keeper {
	k := &Keeper{store: store, leastKeys: leastKeys, budget: budget, slots: map[state.Slot][]*kept{}}
	store.Observer = k
	return k
}

// Tick drops the indexes that nobody uses.
func (k *Keeper) Tick(now time.Duration) {
	k.now = now
	k.trim()
}

// Cramped reports whether a prefix has lately been scanned for lack of room.
func (k *Keeper) Cramped() bool { return k.now < k.crampedUntil }

// Serves reports whether a slot has an index, or wants one.
func (k *Keeper) Serves(slot state.Slot) bool { return len(k.slots[slot]) > 0 }

// Changing implements state.Observer.
func (k *Keeper) Changing(slot state.Slot, ch state.Change) {
	key, ok := ch.ValueKey()
	if !ok || !k.Serves(slot) || ch.Deleted && mutant.On("index misses a delete") {
		return
	}
	var made *change
	for _, x := range slices.Backward(k.slots[slot]) { // since one may be dropped
		if strings.HasPrefix(key, x.prefix) {
			if made == nil {
				old, existed := k.store.Get(slot, ch.Key)
				made = &change{itemOf(key, old, existed), itemOf(key, ch.Value, !ch.Deleted)}
			}
			k.follow(x, *made)
		}
	}
	k.trim()
}

func itemOf(key string, stored []byte, exists bool) item {
	if !exists {
		return item{}
	}
	return newItem([]byte(key), state.EntryOf(stored, true))
}

func (k *Keeper) follow(x *kept, ch change) {
	if x.tree != nil {
		x.tree.apply(ch)
		x.frozen, x.unread = nil, x.unread+1
	} else if x.readers > 0 {
		x.missed, x.missedBytes = append(x.missed, ch), x.missedBytes+ch.old.bytes()+ch.next.bytes()
	}
	// Its upkeep has by now cost several builds.
	if k.weigh(x); len(x.missed) > mostMissed || x.tree != nil && x.unread > 2*x.tree.len()+UsualLeastKeys {
		k.drop(x)
	}
}

// Dropping implements state.Observer.
func (k *Keeper) Dropping(slot state.Slot) {
	for _, x := range slices.Backward(k.slots[slot]) {
		k.drop(x)
	}
}

func (k *Keeper) find(slot state.Slot, s subject) *kept {
	for _, x := range k.slots[slot] {
		if x.subject == s {
			return x
		}
	}
	return nil
}

// touch notes that an index is wanted.
func (k *Keeper) touch(slot state.Slot, s subject) *kept {
	x := k.find(slot, s)
	if x == nil {
		if all := k.slots[slot]; len(all) == mostPerSlot {
			k.drop(slices.MinFunc(all, func(a, b *kept) int { return cmp.Compare(a.usedAt, b.usedAt) }))
		}
		x = &kept{subject: s, slot: slot}
		x.place, k.slots[slot] = k.recent.PushFront(x), append(k.slots[slot], x)
	}
	x.usedAt, x.unread = k.now, 0
	k.recent.MoveToFront(x.place)
	return x
}

// ShareBudget has the keepers of all lanes keep to one budget together.
func (k *Keeper) ShareBudget(share func(name string, _ *quota.Sum), lanes int) {
	share("indexes", &k.bytes)
	share("indexes being built", &k.building)
	k.part = k.budget / int64(lanes)
}

func (k *Keeper) weigh(x *kept) {
	const overhead = 512
	k.bytes.Add(-int(x.bytes))
	if x.bytes = overhead + int64(len(x.prefix)) + x.missedBytes; x.tree != nil {
		x.bytes += x.tree.bytes
	}
	k.bytes.Add(int(x.bytes))
}

// fits reports whether the indexes would be within their budget if they grew so.
func (k *Keeper) fits(growth int64) bool {
	return int64(k.bytes.Total())+growth <= k.budget || int64(k.bytes.Own())+growth <= k.part
}

// admits reports whether a new index would push out only those that have not been wanted lately, and notes a refusal.
func (k *Keeper) admits(bytes int64) bool {
	for place := k.recent.Back(); !k.fits(bytes); place = place.Prev() {
		if place == nil || k.now-place.Value.(*kept).usedAt < keepWanted {
			k.crampedUntil = k.now + keepUnused/2
			return false
		}
		bytes -= place.Value.(*kept).bytes
	}
	return true
}

func (k *Keeper) trim() {
	for k.recent.Len() > 0 {
		oldest := k.recent.Back().Value.(*kept)
		if k.fits(0) && k.now-oldest.usedAt < keepUnused {
			return
		}
		k.drop(oldest)
	}
}

func (k *Keeper) drop(x *kept) {
	k.recent.Remove(x.place)
	k.bytes.Add(-int(x.bytes))
	x.place, x.tree, x.frozen, x.missed = nil, nil, nil, nil
	if k.slots[x.slot] = slices.DeleteFunc(k.slots[x.slot], func(each *kept) bool { return each == x }); len(k.slots[x.slot]) == 0 {
		delete(k.slots, x.slot)
	}
}
