package replay

import (
	"container/heap"
	"math"
	"slices"
	"sync"
	"time"

	"tagalong/internal/tools/replay/report"
)

const unset = time.Duration(math.MaxInt64)

// air holds the messages that are on their way between phones and entries. Times count from the start of the clock.
//
// Only two moments of a call need be real: when it is written to its socket, and when its reply comes. What a phone
// does lies a radio's delay away from both. So the goroutine that plays runs the phones a little behind the clock, in
// the order of their times, and each acts as of its own time. A phone thus knows just what it would have known then.
//
// But a phone's timers run on the real clock. If its answers waited for a goroutine that is far behind, it would hedge, shun its
// entry and time out, which is work that keeps the goroutine behind. So answers wait only while a call could still be on time.
//
// An outage is news to thousands of phones at once. Those with no call under way take it in when the goroutine has time
// to spare, or before their next call, so that they hold up no other.
type air struct {
	start      time.Time
	beat       time.Duration
	mostBehind time.Duration
	silentFrom time.Duration // what has not reached its entry by then never does, since final reads count on that
	bell       chan struct{} // rings on each beat, for the goroutine that plays

	transmitting sync.Mutex // which keeps a connection's messages in order
	unrecorded   []*message // wait for a slow disk, and hold up only their own phones' later ones

	mu       sync.Mutex
	up, down messages
	idle     messages // those in phones' inboxes
	serial   uint64
	closed   bool
}

type message struct {
	due    time.Duration
	serial uint64
	phone  *phone
	way    way
	call   *result // that it belongs to, if it is a first attempt
	arrive func()  // nil once it has left the inbox

	recording *batch // it may not reach its entry before that is recorded
}

// way is one direction of a phone's connection to an entry.
type way struct {
	entry   int
	toEntry bool
}

type lastSent struct {
	way way
	due time.Duration
}

// queueBehind keeps a message behind the one before it on its connection, as TCP does, whatever delay each has drawn.
func (m *message) queueBehind() {
	const longestDelay = time.Second
	p := m.phone
	p.last = slices.DeleteFunc(p.last, func(last lastSent) bool {
		if last.way == m.way {
			m.due = max(m.due, last.due)
		}
		return last.way == m.way || last.due < m.due-longestDelay
	})
	p.last = append(p.last, lastSent{m.way, m.due})
}

// messages is a heap, soonest first.
type messages []*message

func (m messages) Len() int      { return len(m) }
func (m messages) Swap(i, j int) { m[i], m[j] = m[j], m[i] }
func (m messages) Less(i, j int) bool {
	return m[i].due < m[j].due || m[i].due == m[j].due && m[i].serial < m[j].serial
}
func (m *messages) Push(x any) { *m = append(*m, x.(*message)) }
func (m *messages) Pop() any {
	end := len(*m) - 1
	last := (*m)[end]
	(*m)[end], *m = nil, (*m)[:end]
	return last
}

func newAir(start time.Time, beat, silentFrom time.Duration) *air {
	return &air{start: start, beat: beat, mostBehind: report.Deadline, silentFrom: silentFrom, bell: make(chan struct{}, 1)}
}

func (a *air) now() time.Duration { return time.Since(a.start) }

// carry delivers a message when it is due, or at once if the air is closed.
func (a *air) carry(m *message, toEntry bool) {
	a.mu.Lock()
	a.serial++
	m.serial = a.serial
	if toEntry && m.phone.busy.Load() == 0 { // a hint is not worth a wake-up of its own
		m.due = following(m.due-1, a.beat)
	}
	m.queueBehind()
	closed := a.closed
	switch {
	case closed:
	case toEntry:
		heap.Push(&a.up, m)
	case m.phone.busy.Load() > 0:
		heap.Push(&a.down, m)
	default:
		heap.Push(&a.idle, m)
		m.phone.inbox = append(m.phone.inbox, m)
	}
	a.mu.Unlock()
	if closed {
		m.recording.await()
		m.arrive()
	}
}

// rouse has a phone, which is about to make a call, take in all that has reached it by then.
func (a *air) rouse(p *phone, at time.Duration) {
	a.mu.Lock()
	p.busy.Add(1)
	for _, m := range p.inbox {
		heap.Push(&a.down, new(*m))
		m.arrive = nil
	}
	waited := p.inbox != nil
	p.inbox = nil
	if a.mu.Unlock(); waited {
		a.deliver(at)
	}
}

func (a *air) deliver(by time.Duration) {
	for m := a.take(&a.down, by); m != nil; m = a.take(&a.down, by) {
		m.phone.actAt(m.due, m.arrive)
	}
}

// deliverIdle works on the inboxes for a part of a beat. Lanes that worked on would leave the metronome no thread.
func (a *air) deliverIdle(by time.Duration) {
	for until := a.now() + a.beat/4; a.now() < until; {
		m := a.take(&a.idle, by)
		if m == nil {
			return
		}
		if m.arrive != nil {
			m.arrive()
		}
	}
}

// take gives the first message that is due by a time, or nil.
func (a *air) take(from *messages, by time.Duration) *message {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(*from) > 0 && (*from)[0].due <= by {
		m := heap.Pop(from).(*message)
		if from == &a.idle {
			m.phone.inbox = slices.DeleteFunc(m.phone.inbox, func(other *message) bool { return other == m })
		}
		return m
	}
	return nil
}

// transmit hands the sockets all that is due, and says when more will be. What is left at a given time gets a goroutine of its own.
// A caller that stayed with it would read no replies, so the phones would repeat their calls, and it would never be done.
func (a *air) transmit(until time.Duration) time.Duration {
	if !a.transmitting.TryLock() {
		return unset
	}
	if !a.drain(until) {
		go func() {
			defer a.transmitting.Unlock()
			a.drain(unset)
		}()
		return unset
	}
	a.transmitting.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.up) == 0 {
		return unset
	}
	return a.up[0].due
}

func (a *air) drain(until time.Duration) (drained bool) {
	for m := a.nextToSend(); m != nil; m = a.nextToSend() {
		if a.reachEntry(m); a.now() > until {
			return false
		}
	}
	return true
}

func (a *air) nextToSend() (m *message) {
	if len(a.unrecorded) > 0 && a.unrecorded[0].recording.isRecorded() {
		m, a.unrecorded = a.unrecorded[0], a.unrecorded[1:]
		m.phone.unrecorded--
		return m
	}
	for m = a.take(&a.up, a.now()); m != nil && (m.phone.unrecorded > 0 || !m.recording.isRecorded()); m = a.take(&a.up, a.now()) {
		m.phone.unrecorded++
		a.unrecorded = append(a.unrecorded, m)
	}
	return m
}

func (a *air) reachEntry(m *message) {
	m.recording.await()
	now := a.now()
	if m.call != nil {
		m.call.late.Store(int64(now - m.due))
	}
	if now < a.silentFrom {
		m.arrive()
	}
}

// advance gives the phones what has reached them by a time, and returns once that time has come, or else stop says so.
func (a *air) advance(to time.Duration, stop func() bool) bool {
	for ; ; <-a.bell {
		now := a.now()
		if a.deliver(max(min(now, to), now-a.mostBehind)); now >= to || stop() {
			return now >= to
		}
		a.deliverIdle(now)
	}
}

// close delivers all that is still on its way.
func (a *air) close() {
	a.mu.Lock()
	a.closed = true
	a.mu.Unlock()
	a.transmitting.Lock()
	for _, m := range a.unrecorded {
		a.reachEntry(m)
	}
	for m := a.take(&a.up, unset); m != nil; m = a.take(&a.up, unset) {
		a.reachEntry(m)
	}
	a.unrecorded = nil
	a.transmitting.Unlock()
	for _, queue := range []*messages{&a.down, &a.idle} {
		for m := a.take(queue, unset); m != nil; m = a.take(queue, unset) {
			if m.arrive != nil {
				m.arrive()
			}
		}
	}
}
