package state

import (
	"encoding/binary"
	"math"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A restore takes a group back in time, or into another cluster, and sessions outlive it.
// Its lineage tells those that have seen only what the archive held from those that have seen more.

// cut is the point of a group's history at which an archive was made.
type cut struct {
	Born, Seq, Version uint64
	Streams            []StreamPosition // those that were not known to be whole, and the rows of merged sheets
	Until              uint64           // the Seq of the import that undid all in between, or forever
}

const forever = math.MaxUint64

func (k *cut) Code(c *wire.Coder) {
	wire.Fixed64(c, &k.Born)
	wire.Uint(c, &k.Seq)
	wire.Uint(c, &k.Version)
	wire.Slice(c, &k.Streams)
	wire.Uint(c, &k.Until)
}

func (k *cut) reach(stream uint64) uint64 {
	if i := slices.IndexFunc(k.Streams, func(p StreamPosition) bool { return p.Stream == stream }); i >= 0 {
		return k.Streams[i].At
	}
	if stream > k.Seq {
		return 0
	}
	return Whole
}

func (k *cut) holds(p *Past) bool {
	return (p.Seq <= k.Seq || p.NextVersion != 0 && p.NextVersion-1 <= k.Version) &&
		!slices.ContainsFunc(p.Pending, func(seen StreamPosition) bool { return seen.At > k.reach(seen.Stream) })
}

// Lineage is the archives that a causal group's state descends from.
type Lineage struct{ cuts []cut }

// Code implements wire.Value.
func (l *Lineage) Code(c *wire.Coder) { wire.Slice(c, &l.cuts) }

// restored is a lineage as a group stores it. The Seq of the last import comes first: it is all that most calls read.
type restored struct {
	Seq uint64
	Lineage
}

func (r *restored) Code(c *wire.Coder) {
	wire.Uint(c, &r.Seq)
	r.Lineage.Code(c)
}

// LineageOf gives the lineage of an archive of the state.
func LineageOf(header *Header, keys Keys) Lineage {
	if header.Level != call.Causal {
		return Lineage{}
	}
	var r restored
	load(keys, lineageKey, &r)
	now := cut{header.Born, header.Position.Seq, header.Version, endsOf(keys), forever}
	for _, s := range Streams(keys) {
		now.Streams = append(now.Streams, StreamPosition{Stream: s.ID, At: s.Position})
	}
	keys.Scan(mergedKeys, after(mergedKeys), func(key, row []byte) bool {
		if part := binary.BigEndian.Uint64(key[len(key)-8:]); part>>(64-serialBits) == 0 { // a formerKey ends in a whole Nonce
			now.Streams = append(now.Streams, StreamPosition{Stream: sheetStreams + part, At: binary.BigEndian.Uint64(row)})
		}
		return true
	})
	return Lineage{append(r.cuts, now)}
}

// sheetStreams, plus the random part of their Nonces, stands for a site's sheets. No stream's ID is as high.
const sheetStreams = 1 << 63

// restoredWith reports whether each archive that has replaced a state since a sheet began held that much of it.
func restoredWith(mark SheetMark, keys Keys) (held bool) {
	var r restored
	load(keys, lineageKey, &r)
	for _, k := range r.cuts {
		if k.Born == mark.Born && mark.Seq < k.Until {
			if held = k.reach(sheetStreams+mark.Nonce>>serialBits) >= rowOf(mark); !held {
				break
			}
		}
	}
	return held && !mutant.On("a restore loses every sheet's sessions")
}

// Descend records that the draft replaces the group's state with that of an archive. The zero Lineage keeps no session's past.
func (d *Draft) Descend(from Lineage) {
	h := &d.Header
	if h.Level != call.Causal {
		return
	}
	r := restored{d.Seq(), Lineage{slices.Clone(from.cuts)}}
	i := slices.IndexFunc(r.cuts, func(k cut) bool { return k.Born == h.Born && k.Until == forever })
	if i < 0 {
		i, r.cuts = len(r.cuts), append(r.cuts, cut{Born: h.Born})
	}
	r.cuts[i].Until, h.Restored = r.Seq, true
	d.set(lineageKey, wire.Encode(&r))
}

// undone reports whether the past has writes that a restore took back, or that an earlier group of this name took with it.
func undone(p *Past, group Group, header *Header, keys Keys) bool {
	var r *restored
	partUndone := func(part Past) bool {
		same := part.Born == header.Born
		if same && !header.Restored || !same && !bornAs(group, part.Born) || mutant.On("a restore keeps every session") {
			return false
		}
		if r == nil {
			value, ok := keys.Get(lineageKey)
			if last, _ := binary.Uvarint(value); ok && same && part.Seq >= last && len(p.Parts) == 0 {
				return false
			}
			if r = new(restored); ok {
				wire.MustDecode(value, r)
			}
		}
		return r.undoes(&part, same)
	}
	if len(p.Parts) > 0 {
		return slices.ContainsFunc(p.Parts, partUndone)
	}
	return partUndone(*p)
}

// undoes is undone for the past of one token. Same says that it is of the group that has the lineage.
func (l *Lineage) undoes(p *Past, same bool) bool {
	known := same
	for _, k := range l.cuts {
		if k.Born == p.Born && p.Seq < k.Until {
			if known = true; !k.holds(p) {
				return true
			}
		}
	}
	return !known && !new(cut).holds(p)
}
