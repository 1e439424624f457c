package locate

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/member"
)

// A page is whole buckets of a table, as they travel. Taking one in needs no search.
type page struct {
	Nodes   []byte // the sender's, four bytes each, in the order that its slots number them
	Buckets []byte // for each: its number and its length in two bytes each, then its slots
}

const bucketHeaderBytes = 4

// page gives about pageBytes of buckets from one on, and the bucket to go on from.
func (t *table) page(from uint32) (p page, next uint32) {
	if len(t.buckets) == 0 {
		return p, buckets
	}
	for _, node := range t.nodes {
		p.Nodes = binary.BigEndian.AppendUint32(p.Nodes, uint32(node))
	}
	for next = from; next < buckets && len(p.Buckets) < pageBytes; next++ {
		if b := t.buckets[uint16(next)]; len(b) > 0 {
			p.Buckets = binary.BigEndian.AppendUint32(p.Buckets, next<<16|uint32(len(b)))
			for _, s := range b {
				p.Buckets = binary.BigEndian.AppendUint32(p.Buckets, uint32(s))
			}
		}
	}
	return p, next
}

// install takes in a page. It knows better than the table about every key that it has.
func (t *table) install(p page) {
	numbers := t.numberAll(p.Nodes)
	var fresh []slot
	for rest := p.Buckets; len(rest) >= bucketHeaderBytes; {
		bucket, count := binary.BigEndian.Uint16(rest), int(binary.BigEndian.Uint16(rest[2:]))
		fresh, rest = fresh[:0], rest[bucketHeaderBytes:]
		for ; count > 0 && len(rest) >= slotBytes; count, rest = count-1, rest[slotBytes:] {
			if s := slot(binary.BigEndian.Uint32(rest)); s.node() < len(numbers) {
				fresh = append(fresh, slot(s.print()<<nodeBits)|numbers[s.node()])
			}
		}
		t.buckets[bucket] = t.merged(t.buckets[bucket], fresh)
	}
}

// numberAll gives this table's numbers for a page's nodes.
func (t *table) numberAll(nodes []byte) (numbers []slot) {
	for node := range slices.Chunk(nodes[:min(len(nodes)/4, 1<<nodeBits)*4], 4) {
		had := len(t.nodes)
		if numbers = append(numbers, slot(t.number(member.ID(binary.BigEndian.Uint32(node))))); len(t.nodes) < had {
			*t = newTable(t.budget()) // it ran out of numbers, so those given so far are void
			return t.numberAll(nodes)
		}
	}
	return numbers
}

// merged puts fresh slots after those of a bucket that have other prints. It drops a few of those too, to be quick.
func (t *table) merged(old, fresh []slot) []slot {
	const filterBits = 1 << 13
	var filter [filterBits / 8]byte
	for _, s := range fresh {
		filter[s.print()%filterBits/8] |= 1 << (s.print() % 8)
	}
	old = slices.DeleteFunc(old, func(s slot) bool { return filter[s.print()%filterBits/8]&(1<<(s.print()%8)) != 0 })
	size := min(len(old)+len(fresh), t.depth)
	if size == len(old)+len(fresh) && size <= cap(old) {
		return append(old, fresh...)
	}
	return append(make([]slot, 0, min(size+growth, t.depth)), trimmed(append(old, fresh...), size)...)
}

// trimmed drops the slots that would have made way, had they all come one by one.
func trimmed(b []slot, size int) []slot {
	players := playersIn(b)
	groups := len(b) - players
	sparePlayers := players - min(players, max(mostPlayers(size), size-groups))
	spareGroups := len(b) - size - sparePlayers
	return slices.DeleteFunc(b, func(s slot) bool {
		spare := &sparePlayers
		if s.ofGroup() {
			spare = &spareGroups
		}
		*spare--
		return *spare >= 0
	})
}
