package frames

// repeats remembers which frames of a peer's latest runs have arrived.
type repeats []window

type window struct {
	run, highest uint64
	arrived      uint64 // bit i stands for frame highest-i
}

const runsRemembered = 4

// repeated notes a frame's arrival. It also says yes of a frame too late to tell.
func (r *repeats) repeated(run, number uint64) bool {
	for i := range *r {
		w := &(*r)[i]
		if w.run != run {
			continue
		}
		if number > w.highest {
			w.arrived, w.highest = w.arrived<<(number-w.highest), number
		}
		bit := uint64(1) << (w.highest - number)
		fresh := bit != 0 && w.arrived&bit == 0
		w.arrived |= bit
		return !fresh
	}
	*r = append((*r)[max(0, len(*r)+1-runsRemembered):], window{run, number, 1})
	return false
}

// skips reports whether a frame that is about to be noted has overtaken another of its run.
func (r repeats) skips(run, number uint64) bool {
	for i := range r {
		if r[i].run == run {
			return number > r[i].highest+1
		}
	}
	return false
}
