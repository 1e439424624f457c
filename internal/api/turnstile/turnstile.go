// Package turnstile limits the work that a crowd of connections brings beside a node's loop: handshakes and closes.
//
// Go has no priorities, and reads the network only from an idle processor. Thousands of goroutines that can all run
// would keep the loop waiting, and would each finish only after their clients had given up. See journal/decisions/overload/reconnect-storm.md.
package turnstile

import (
	"sync"
	"time"

	"github.com/gammazero/deque"
)

const (
	// A place stays empty for a rest after each slice of work, so that even a single processor gets to the loop.
	slice, rest = 2 * time.Millisecond, 500 * time.Microsecond
	// newcomerEvery keeps other work from shutting out newcomers. It is well above the steps that one has yet to take.
	newcomerEvery = 8
)

// A Turnstile lets a few goroutines work at a time. None may block while it is inside.
type Turnstile struct {
	mu        sync.Mutex
	places    int
	taken     int
	inOrder   deque.Deque[chan bool]
	newcomers deque.Deque[newcomer]
	passes    uint64
	worked    time.Duration // since the last rest
	leftAt    time.Time
}

type newcomer struct {
	admitted chan bool
	until    time.Time
}

// A Pass is a place inside.
type Pass struct {
	turnstile *Turnstile
	since     time.Time
}

// New makes a turnstile with so many places.
func New(places int) *Turnstile { return &Turnstile{places: places} }

// Resize changes their number. Those inside stay.
func (t *Turnstile) Resize(places int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.places = places
	t.admit(time.Now())
}

// Waiting counts those outside.
func (t *Turnstile) Waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inOrder.Len() + t.newcomers.Len()
}

// Enter waits for a place, in order of arrival.
func (t *Turnstile) Enter() Pass {
	pass, _ := t.enter(t.inOrder.PushBack)
	return pass
}

// Begin is Enter for the first step of work that may as well be dropped. It yields to the work that has begun, and the newest go first,
// since their clients have the most time left. The oldest are refused once they have waited so long, or so many wait.
func (t *Turnstile) Begin(timeout time.Duration, mostWaiting int) (_ Pass, admitted bool) {
	return t.enter(func(admitted chan bool) {
		t.newcomers.PushBack(newcomer{admitted, time.Now().Add(timeout)})
		if t.newcomers.Len() > mostWaiting {
			t.newcomers.PopFront().admitted <- false
		}
	})
}

func (t *Turnstile) enter(queue func(chan bool)) (_ Pass, admitted bool) {
	t.mu.Lock()
	if t.taken < t.places {
		t.taken++
		t.mu.Unlock()
		return Pass{t, time.Now()}, true
	}
	answer := make(chan bool, 1)
	queue(answer)
	t.mu.Unlock()
	if !<-answer {
		return Pass{}, false
	}
	return Pass{t, time.Now()}, true
}

// Leave gives the place up. It does nothing for the zero Pass.
func (p Pass) Leave() {
	t, now := p.turnstile, time.Now()
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.since.Sub(t.leftAt) >= rest {
		t.worked = 0
	}
	if t.worked, t.leftAt = t.worked+now.Sub(p.since), now; t.worked < slice {
		t.passOn(now)
		return
	}
	t.worked = 0
	time.AfterFunc(rest, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.passOn(time.Now())
	})
}

func (t *Turnstile) passOn(now time.Time) {
	t.taken--
	t.admit(now)
}

func (t *Turnstile) admit(now time.Time) {
	for t.newcomers.Len() > 0 && now.After(t.newcomers.Front().until) {
		t.newcomers.PopFront().admitted <- false
	}
	for ; t.taken < t.places && t.newcomers.Len()+t.inOrder.Len() > 0; t.taken++ {
		if t.passes++; t.newcomers.Len() > 0 && (t.inOrder.Len() == 0 || t.passes%newcomerEvery == 0) {
			t.newcomers.PopBack().admitted <- true
		} else {
			t.inOrder.PopFront() <- true
		}
	}
}
