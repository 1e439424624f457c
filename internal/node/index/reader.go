package index

import (
	"math"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

const (
	// buildPrice is what a build exerts itself for each key before it begins, so that a large one leaves the turn at once.
	buildPrice = 16
	// ownBytes is what any run may build with nothing set aside: as much again as the sandbox holds for it.
	ownBytes = 16 << 20
	// scansAfterNoRoom come before the next attempt at a build.
	scansAfterNoRoom = 64
	// scansOfFewKeys come before a run builds even a small tree for itself.
	scansOfFewKeys = 64
)

// Reader is the function.Index of one run.
type Reader struct {
	keeper *Keeper
	values *state.Values
	slot   state.Slot
	beside bool // the run may be on another goroutine, so it can't ask the keeper
	uses   []*use
	taken  int64 // by the trees that it has built
}

// use is what a run knows of one index, and has done with it.
type use struct {
	subject
	kept    *kept // nil if the keeper had none when the run began
	tree    *tree
	hidden  map[string]function.Size // by the writes that lie over the tree
	earlier demand
	own     demand
	asked   bool
	built   bool
	granted int64 // of the keeper's building, if it is to build for all
}

// Within gives the Reader for a run within this turn. It must be closed before the Store changes.
func (k *Keeper) Within(values *state.Values) Reader { return Reader{keeper: k, values: values} }

// Beside gives the Reader for a run whose values rest on a snapshot of the slot as it is now.
func (k *Keeper) Beside(values *state.Values, slot state.Slot) Reader {
	r := Reader{keeper: k, values: values, slot: slot, beside: true}
	for _, x := range k.slots[slot] {
		if x.readers++; x.tree != nil && x.frozen == nil {
			x.frozen = x.tree.snapshot()
		}
		r.uses = append(r.uses, k.lend(x, x.frozen))
	}
	return r
}

// lend has one run at a time build an index that is due.
func (k *Keeper) lend(x *kept, t *tree) *use {
	u := &use{subject: x.subject, kept: x, tree: t, earlier: x.demand}
	if t == nil && x.scans >= scansFirst && x.keys >= k.leastKeys && !x.hasBuilder && k.admits(x.treeBytes) && int64(k.building.Total())+x.treeBytes <= k.budget {
		x.hasBuilder, u.granted = true, x.treeBytes
		k.building.Add(int(u.granted))
	}
	return u
}

// Leaders implements function.Index.
func (r *Reader) Leaders(of function.Span, skip, limit int) (query.Scan, int) {
	v, all := r.open(of, byCount)
	if v == nil {
		return all, 0
	}
	chosen, skipped := v.leaders(skip, limit)
	return v.with(chosen), skipped
}

// Rivals implements function.Index.
func (r *Reader) Rivals(of function.Span, contender query.Contender) (query.Scan, int) {
	v, all := r.open(of, byCount)
	if v == nil {
		return all, 0
	}
	return v.with(nil), v.ahead(contender)
}

// Neighbours implements function.Index.
func (r *Reader) Neighbours(of function.Span, circle query.Circle, limit int) query.Scan {
	if math.Abs(float64(circle.Lon)) > 1e15 { // a query then rounds by more than the slack
		return of.Scan
	}
	v, all := r.open(of, byPosition)
	if v == nil {
		return all
	}
	return v.with(v.nearest(circle, limit))
}

// open gives a view of a span's index, or failing that a scan of it all.
func (r *Reader) open(span function.Span, o order) (*view, query.Scan) {
	r.values.Footprint.NoteRange()
	layers := state.LayersOf(r.values.Keys)
	u := r.useOf(subject{span.Prefix, o}, layers.Base)
	if u == nil {
		return nil, span.Scan
	}
	if u.asked = true; u.tree == nil && r.shouldBuild(u) {
		r.build(u, span, layers.Base)
	}
	if u.tree != nil {
		return newView(u, layers, r.values.Now, span), nil
	}
	return nil, func(visit func([]byte, entry.Entry) bool) {
		u.own = demand{scans: u.own.scans + 1}
		span.Scan(func(key []byte, e entry.Entry) bool {
			u.own.keys, u.own.treeBytes = u.own.keys+1, u.own.treeBytes+o.bytesOf(key, e)
			return visit(key, e)
		})
	}
}

// useOf gives nil if the run can have no such index.
func (r *Reader) useOf(s subject, base state.Keys) *use {
	for _, u := range r.uses {
		if u.subject == s {
			return u
		}
	}
	stored, isStored := base.(state.Stored)
	if len(r.uses) == 2*mostPerSlot || !r.beside && !isStored {
		return nil
	}
	u := &use{subject: s}
	if !r.beside {
		r.slot = stored.InSlot()
		if x := r.keeper.find(r.slot, s); x != nil {
			u = r.keeper.lend(x, x.tree)
		}
	}
	r.uses = append(r.uses, u)
	return u
}

// shouldBuild lets one run build for all, and any that keeps asking for itself.
func (r *Reader) shouldBuild(u *use) bool {
	if u.own.scans != 0 {
		pays := u.own.scans >= scansFirst && u.own.keys >= r.keeper.leastKeys || u.own.scans >= scansOfFewKeys
		return pays && u.own.treeBytes <= r.room(u) // a failure would put off the build for all, which has more room
	}
	return u.granted > 0
}

func (r *Reader) room(u *use) int64 { return min(u.granted+max(ownBytes-r.taken, 0), r.keeper.budget) }

func (r *Reader) build(u *use, span function.Span, base state.Keys) {
	span.Exert(buildPrice*max(u.earlier.keys, u.own.keys), 0)
	span.Entries, span.Written = state.Values{Keys: base}.Entries, nil // at time zero nothing has ended
	t, room := newTree(u.order), r.room(u)
	span.Scan(func(key []byte, e entry.Entry) bool {
		t.apply(change{next: newItem(key, e)})
		return t.bytes <= room
	})
	if t.bytes <= room {
		u.tree, u.built, r.taken = t, true, r.taken+t.bytes
	} else {
		u.own.scans = -scansAfterNoRoom
	}
}

// Close tells the keeper, within a turn, what the run has asked for and built.
func (r *Reader) Close() {
	if len(r.uses) == 0 {
		return
	}
	for _, u := range r.uses {
		if r.keeper.building.Add(-int(u.granted)); u.asked && (u.kept != nil || u.own.keys >= r.keeper.leastKeys) {
			r.handIn(u, r.keeper.touch(r.slot, u.subject))
		}
		if x := u.kept; x != nil && x.place != nil {
			if x.hasBuilder = x.hasBuilder && u.granted == 0; r.beside {
				x.readers--
			}
			if x.readers == 0 || x.tree != nil {
				x.missed, x.missedBytes = nil, 0
			}
			r.keeper.weigh(x)
		}
	}
	r.uses = nil
	r.keeper.trim()
}

func (r *Reader) handIn(u *use, x *kept) {
	if u.own.scans != 0 {
		x.demand = demand{min(x.scans+u.own.scans, scansFirst), u.own.keys, u.own.treeBytes}
	}
	// Only the want that was there when a snapshot was taken knows what has changed since.
	switch {
	case !u.built || x.tree != nil || x != u.kept && r.beside:
	case !r.keeper.admits(u.tree.bytes):
		x.scans = -scansAfterNoRoom
	default:
		x.tree = u.tree
		for _, ch := range x.missed {
			if !mutant.On("index misses the writes beside its build") {
				x.tree.apply(ch)
			}
		}
	}
	r.keeper.weigh(x)
}
