package hostjson

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// A plan is a decoder's writes. An array's length is known only at its end, and so are the spares that a text needs,
// so new values lie in blocks that get their addresses last.
type plan struct {
	strings   []byte // the contents of textBlock, or of the texts
	textShape address
	texts     []loneText
	blocks    []block
	pools     []pool
	lots      []hole
	lotOf     map[pool]int
	writes    []write
	gaps      []gap // one for each hole
}

// The blocks that every plan has.
const (
	oldBlock  = iota // the memory itself
	textBlock        // the bytes of all strings
)

// A block is a run of new values of one shape.
type block struct {
	pool  int32 // or its lot
	inLot bool
	start address // within its pool's spares or its lot's list, and then in the memory
}

// A loneText is a string with a block of its own.
type loneText struct {
	block    uint32
	from, to int
}

// A pool is how many of a shape's spares the plan takes.
type pool struct {
	shape address
	count uint32
}

const maxPools = 128

type place struct {
	block  uint32
	offset uint64
}

func (p place) plus(offset uint64) place { return place{p.block, p.offset + offset} }

// A write stores value plus the address of the block base.
type write struct {
	offset, value uint64
	block, base   uint32
	size          uint32
}

// A gap has the places that become a hole's addresses.
type gap struct{ at, keys, values place }

func (d *decoder) store(to place, size uint32, value uint64) {
	require(len(d.writes) < maxSteps)
	d.writes = append(d.writes, write{to.offset, value, to.block, oldBlock, size})
}

func (d *decoder) storeAddress(to, target place) {
	d.store(to, 8, target.offset)
	d.writes[len(d.writes)-1].base = target.block
}

func (d *decoder) leaveGap(g gap, h hole) {
	d.leave(h)
	d.gaps = append(d.gaps, g)
}

func (d *decoder) open() place {
	require(len(d.blocks) < maxSteps)
	d.blocks = append(d.blocks, block{})
	return place{block: uint32(len(d.blocks) - 1)}
}

// close says what a block holds.
func (d *decoder) close(b uint32, shapeAt address, count uint32) {
	i := slices.IndexFunc(d.pools, func(p pool) bool { return p.shape == shapeAt })
	if i < 0 {
		require(len(d.pools) < maxPools)
		i, d.pools = len(d.pools), append(d.pools, pool{shape: shapeAt})
	}
	d.spend(valueFuel + i)
	of := d.shape(shapeAt)
	if of.apart && count > 0 && d.pools[i].count > 0 { // the spares serve only the first
		d.blocks[b] = d.addToLot(pool{shapeAt, count})
		return
	}
	d.blocks[b] = block{pool: int32(i), start: uint64(d.pools[i].count) * uint64(of.size)}
	d.pools[i].count += count
}

func (d *decoder) addToLot(array pool) block {
	i, known := d.lotOf[array]
	if !known {
		if i = len(d.lots); i == 0 {
			d.lotOf = map[pool]int{}
		}
		d.lotOf[array], d.lots = i, append(d.lots, hole{shape: array.shape, count: array.count})
	}
	d.lots[i].entries.count++
	return block{int32(i), true, 8 * (d.lots[i].entries.count - 1)}
}

// placeText gives the place of what the decoded strings have gained since they had some length.
func (d *decoder) placeText(from int) place {
	if from == len(d.strings) || !d.shape(d.textShape).apart {
		return place{textBlock, uint64(from)}
	}
	at := d.open()
	d.close(at.block, d.textShape, uint32(len(d.strings)-from))
	d.texts = append(d.texts, loneText{at.block, from, len(d.strings)})
	return at
}

func (d *decoder) closeTextBlock() {
	length := 0
	if len(d.texts) == 0 {
		length = len(d.strings)
	}
	d.close(textBlock, d.textShape, uint32(length))
	d.texts = append(d.texts, loneText{textBlock, 0, length})
}

// offeredLots gives the guest's answer to the last request.
func (d *decoder) offeredLots() []hole {
	of := d.shape(d.textShape)
	all := d.bytes(of.members, uint64(of.count)*uint64(unsafe.Sizeof(hole{})))
	return unsafe.Slice((*hole)(unsafe.Pointer(unsafe.SliceData(all))), of.count)
}

func sameLot(a, b hole) bool {
	return a.shape == b.shape && a.count == b.count && a.entries.count == b.entries.count
}

// askForSpares replaces the holes with requests, if any pool or lot is short.
func (d *decoder) askForSpares() (short bool) {
	for _, p := range d.pools {
		if p.count > d.shape(p.shape).spare {
			if !short {
				short, d.holes = true, d.holes[:0]
			}
			d.leave(hole{shape: p.shape, count: p.count})
		}
	}
	if !short && len(d.lots) > 0 && !slices.EqualFunc(d.lots, d.offeredLots(), sameLot) {
		short, d.holes = true, d.holes[:0]
	}
	if short {
		d.holes = append(d.holes, d.lots...)
	}
	return short
}

// commit can be declined halfway only if the guest's shapes are false.
func (d *decoder) commit() {
	for i := textBlock; i < len(d.blocks); i++ {
		if b := &d.blocks[i]; b.inLot {
			b.start = d.word(d.offeredLots()[b.pool].entries.values + b.start)
		} else {
			b.start += d.shape(d.pools[b.pool].shape).next
		}
	}
	if len(d.lots) > 0 {
		d.offeredLots()[0].entries.count = 0 // so that no other goroutine's text gets them too
	}
	for _, p := range d.pools {
		of := d.shape(p.shape)
		if of.spare -= p.count; of.spare > 0 {
			of.next += uint64(p.count) * uint64(of.size)
		} else {
			of.next = 0 // and not past the end, for the collector's sake
		}
	}
	for _, t := range d.texts {
		copy(d.bytes(d.blocks[t.block].start, uint64(t.to-t.from)), d.strings[t.from:t.to])
	}
	for i := range d.writes {
		w := &d.writes[i]
		to, value := d.bytes(d.blocks[w.block].start+w.offset, uint64(w.size)), d.blocks[w.base].start+w.value
		if len(to) == 8 {
			binary.LittleEndian.PutUint64(to, value)
			continue
		}
		for i := range min(len(to), 8) {
			to[i] = byte(value >> (8 * i))
		}
	}
	for i, g := range d.gaps {
		h := &d.holes[i]
		h.at, h.entries.keys, h.entries.values = d.locate(g.at), d.locate(g.keys), d.locate(g.values)
	}
}

func (p *plan) locate(at place) address { return p.blocks[at.block].start + at.offset }
