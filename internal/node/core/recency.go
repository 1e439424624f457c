package core

import "unsafe"

// recency lists the resident replicas, least recently used first. They are its elements, so moving one reads no other memory.
type recency struct{ first, last *Replica }

func (l *recency) add(r *Replica) {
	if r.before, r.after = l.last, nil; l.last != nil {
		l.last.after = r
	} else {
		l.first = r
	}
	l.last = r
}

func (l *recency) remove(r *Replica) {
	if r.before == nil && l.first != r {
		return
	}
	if r.before != nil {
		r.before.after = r.after
	} else {
		l.first = r.after
	}
	if r.after != nil {
		r.after.before = r.before
	} else {
		l.last = r.before
	}
	r.before, r.after = nil, nil
}

func (l *recency) touch(r *Replica) {
	l.remove(r)
	l.add(r)
}

// warm reads all that a call will, so that the processor waits for those cache lines together and not one after another.
func (r *Replica) warm() {
	sum := readLines(r)
	if seats := r.Header.Config.Seats; len(seats) > 0 {
		sum += readLines(&seats[0])
	}
	if l := r.lead; l != nil {
		sum += readLines(l)
	}
	r.table.warmed = sum
}

func readLines[T any](p *T) (sum byte) {
	const lineBytes = 64
	for at := uintptr(0); at < unsafe.Sizeof(*p); at += lineBytes {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(p), at))
	}
	return sum
}
