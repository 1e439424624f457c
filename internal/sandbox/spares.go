package sandbox

import (
	"slices"
	"sync"
	"time"
)

const spareFor = 10 * time.Second

// spares are the instances that workers have used lately. They keep the pages that calls wrote, since resetting a page
// costs a tenth of faulting it in again. It is safe on any goroutine.
type spares struct {
	room int

	mu    sync.Mutex
	idle  []spare // oldest first
	held  int
	sweep *time.Timer // nil while none is due
}

type spare struct {
	image    *image
	instance *instance
	dear     bool
	bytes    int
	since    time.Duration
}

// take gives the image's warmest spare for a call that is dear or not, or nil. A cheap call would have to reset all the pages that a dear one wrote.
func (s *spares) take(im *image, dear bool) *instance {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, each := range slices.Backward(s.idle) {
		if each.image == im && each.dear == dear {
			s.idle, s.held = slices.Delete(s.idle, i, i+1), s.held-each.bytes
			return each.instance
		}
	}
	return nil
}

func (s *spares) give(im *image, in *instance, dear bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := spare{im, in, dear, im.instanceBytes() + in.memory.Held(), monotonic()}
	s.idle, s.held = append(s.idle, given), s.held+given.bytes
	if s.held > s.room {
		s.discard(func(spare) bool { return s.held > s.room })
	}
	if s.sweep == nil {
		s.sweep = time.AfterFunc(spareFor, s.expire)
	}
}

func (s *spares) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.discard(func(each spare) bool { return monotonic()-each.since >= spareFor })
	if len(s.idle) == 0 {
		s.sweep = nil
	} else {
		s.sweep.Reset(spareFor)
	}
}

func (s *spares) drop(im *image) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.discard(func(each spare) bool { return each.image == im })
}

func (s *spares) discard(unwanted func(spare) bool) {
	s.idle = slices.DeleteFunc(s.idle, func(each spare) bool {
		if !unwanted(each) {
			return false
		}
		s.held -= each.bytes
		each.instance.close()
		return true
	})
}
