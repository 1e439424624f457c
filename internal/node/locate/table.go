package locate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/member"
)

// A key is 36 bits of a name's hash: its bucket, then its print. The print's last bit marks a player.
// Every node has the same buckets, so any table can be copied into any other, whatever their budgets.
type key uint64

const (
	buckets   = 1 << 16
	printBits = 20
	nodeBits  = 32 - printBits
	slotBytes = 4

	// A player's groups follow it only as far as each needs to, so they may be in several places.
	placesOfPlayer = 3

	growth = 8 // slots that a bucket gains at a time; append would double it
)

func groupKey(group string) key   { return key(xxhash.Sum64String(group)>>28) &^ 1 }
func playerKey(player string) key { return groupKey(player) | 1 }

func (k key) bucket() uint16 { return uint16(k >> printBits) }
func (k key) print() uint32  { return uint32(k) & (1<<printBits - 1) }

// A slot is a print, then a node's number in the table.
type slot uint32

func (s slot) print() uint32 { return uint32(s >> nodeBits) }
func (s slot) node() int     { return int(s & (1<<nodeBits - 1)) }
func (s slot) ofGroup() bool { return s.print()&1 == 0 }

// table says where groups and players were last seen. It forgets the oldest when it is full, and now and then mistakes one name for another.
type table struct {
	buckets map[uint16][]slot // oldest first
	depth   int               // of a bucket, at most
	nodes   []member.ID
	numbers map[member.ID]int
}

func newTable(bytes int64) table {
	return table{buckets: map[uint16][]slot{}, depth: int(min(max(bytes/buckets/slotBytes, 2), math.MaxUint16)), numbers: map[member.ID]int{}}
}

func (t *table) budget() int64 { return int64(t.depth) * buckets * slotBytes }

// places appends the nodes at which a key was seen, latest first.
func (t *table) places(nodes []member.ID, k key) []member.ID {
	for _, s := range slices.Backward(t.buckets[k.bucket()]) {
		if s.print() == k.print() {
			nodes = append(nodes, t.nodes[s.node()])
		}
	}
	return nodes
}

func (t *table) mayHaveDropped(k key) bool { return len(t.buckets[k.bucket()]) == t.depth }

func (t *table) put(k key, node member.ID) {
	fresh := slot(k.print()<<nodeBits) | slot(t.number(node))
	b := t.buckets[k.bucket()]
	if i := t.displaced(b, fresh); i >= 0 {
		copy(b[i:], b[i+1:])
		b[len(b)-1] = fresh
		return
	}
	if len(b) == cap(b) {
		b = append(make([]slot, 0, min(len(b)+growth, t.depth)), b...)
	}
	t.buckets[k.bucket()] = append(b, fresh)
}

// displaced gives the slot that must make way for a fresh one, or -1.
func (t *table) displaced(b []slot, fresh slot) int {
	oldest, seen := -1, 0
	for i, s := range b {
		if (s^fresh)>>nodeBits != 0 {
			continue
		}
		if s == fresh {
			return i
		}
		if seen++; seen == 1 {
			oldest = i
		}
	}
	switch {
	case seen == placesOfPlayer || seen > 0 && fresh.ofGroup():
		return oldest
	case len(b) < t.depth:
		return -1
	}
	if playersIn(b) > mostPlayers(len(b)) {
		return 0
	}
	// A player's slot leads to all of its groups, so it outlasts a flood of short-lived ones.
	return slices.IndexFunc(b, slot.ofGroup)
}

func mostPlayers(slots int) int { return slots * 3 / 4 }

func playersIn(b []slot) (players int) {
	for _, s := range b {
		players += int(s.print() & 1)
	}
	return players
}

func (t *table) number(node member.ID) int {
	n, ok := t.numbers[node]
	if !ok {
		if len(t.nodes) == 1<<nodeBits {
			*t = newTable(t.budget())
		}
		n = len(t.nodes)
		t.nodes, t.numbers[node] = append(t.nodes, node), n
	}
	return n
}

// Sightings are keys and their nodes, as they travel.
type sightings []byte

const sightingBytes = 9

func (s sightings) add(k key, node member.ID) sightings {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(s, byte(k>>32)), uint32(k)), uint32(node))
}

// absorb takes in up to so many sightings, and gives the rest.
func (t *table) absorb(s sightings, most int) (rest sightings) {
	for ; len(s) >= sightingBytes && most > 0; s, most = s[sightingBytes:], most-1 {
		t.put(key(s[0])<<32|key(binary.BigEndian.Uint32(s[1:])), member.ID(binary.BigEndian.Uint32(s[5:])))
	}
	return s
}
