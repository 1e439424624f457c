//go:build ignore

package runtime

import "unsafe"

// bump hands out a call's first allocations, side by side and already zero. The usual allocator was nearly half of a guest's own time,
// and wrote to twice the pages. None is given back, but the collector traces through them, so that a dead one keeps nothing in the heap alive.
// journal/decisions/functions/bump-allocator.md
var bump struct {
	left    uintptr // of bumpSpace, between the records and the objects
	records int
	gray    uint32 // a list of records
	tracing bool
	weak    []unsafe.Pointer
}

// bumpSpace fills with records from its start, and with objects from its end.
var bumpSpace [512 << 10 / 8]uint64

// bumped is the record of an object that may hold pointers. A guest's addresses have 32 bits.
type bumped struct {
	_               [0]uint64 // keeps the objects aligned
	start, end, typ uint32
	markedIn        uint32 // which cycle
	next            uint32
	kept            bool // in weak
}

const recordBytes = unsafe.Sizeof(bumped{})

// openBump follows the collection that the SDK forces just before the snapshot.
func openBump() {
	if debug.gcstoptheworld == 0 {
		debug.gcstoptheworld = 1 // copies into bumpSpace pass no write barrier. A guest has one thread, so this loses nothing
		bump.left = unsafe.Sizeof(bumpSpace)
	}
}

// spacedGoal doubles the garbage between collections while memory is ample. A collector that stops the guest lacks
// what Go's would let it allocate while marking, and at the usual pace would run more often, and use up its fuel.
func (c *gcControllerState) spacedGoal() uint64 {
	const ample = 36 << 20
	usualGarbage := c.heapMarked * uint64(max(c.gcPercent.Load(), 0)) / 100
	return min(c.heapMarked+2*usualGarbage, ample)
}

// mayBump is false while marking, when only the collector allocates.
func mayBump(size uintptr) bool {
	return size-1 < bump.left && size+recordBytes <= bump.left && gcphase == _GCoff
}

func bumpAlloc(size uintptr, typ *_type) unsafe.Pointer {
	record := add(unsafe.Pointer(&bumpSpace), uintptr(bump.records)*recordBytes)
	bump.left = (bump.left - size) &^ 7
	object := add(record, bump.left)
	if typ != nil && typ.PtrBytes != 0 {
		r := (*bumped)(record)
		r.start, r.end, r.typ = uint32(uintptr(object)), uint32(uintptr(object)+size), uint32(uintptr(unsafe.Pointer(typ)))
		bump.records++
		bump.left -= recordBytes
	}
	return object
}

func inBumpSpace(p uintptr) bool {
	return p-uintptr(unsafe.Pointer(&bumpSpace)) < unsafe.Sizeof(bumpSpace)
}

// keepBumped is for the target of a weak pointer, which outside the heap is never cleared.
func keepBumped(p unsafe.Pointer) {
	if r := recordOf(uintptr(p)); r != nil && !r.kept {
		r.kept, bump.weak = true, append(bump.weak, p)
	}
}

// markBumped follows a pointer that the collector has met.
func markBumped(p uintptr) {
	r, cycle := recordOf(p), work.cycles.Load()
	if r == nil || r.markedIn == cycle {
		return
	}
	if r.markedIn, r.next, bump.gray = cycle, bump.gray, uint32(uintptr(unsafe.Pointer(r))); bump.tracing {
		return
	}
	for bump.tracing = true; bump.gray != 0; {
		r = (*bumped)(unsafe.Pointer(uintptr(bump.gray)))
		bump.gray = r.next
		typ := (*_type)(unsafe.Pointer(uintptr(r.typ)))
		for at := uintptr(r.start); at+typ.Size_ <= uintptr(r.end); at += typ.Size_ {
			scanblock(at, typ.PtrBytes, getGCMask(typ), &getg().m.p.ptr().gcw, nil)
		}
	}
	bump.tracing = false
}

func recordOf(p uintptr) *bumped {
	for all := unsafe.Slice((*bumped)(unsafe.Pointer(&bumpSpace)), bump.records); len(all) > 0; {
		switch half := len(all) / 2; {
		case p < uintptr(all[half].start):
			all = all[half+1:]
		case p >= uintptr(all[half].end):
			all = all[:half]
		default:
			return &all[half]
		}
	}
	return nil
}
