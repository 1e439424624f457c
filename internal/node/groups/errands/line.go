package errands

import (
	"container/heap"
	"time"

	"github.com/gammazero/deque"

	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	// An errand that fails is tried again after a pause that doubles, and after so many tries it is stuck, and its pauses are long.
	freeTries                            = 4
	firstPause, stuckPause, longestPause = time.Second, 4 * time.Minute, time.Hour
	// If a line has been behind for so long and got nothing done, one failure is enough.
	blockedAfter = 4 * time.Second
	// Stuck errands mostly wait for the same thing. So one at a time is sent as a scout, and all follow if it gets done.
	// The next goes after a third of the time that the last has been failing, within these bounds, which lanes share.
	soonestScout, latestScout = 10 * time.Second, time.Minute
	// promised is the time in which a line gives each of its errands a first try, however late the node is.
	promised = 8 * time.Minute
)

// A Line holds the errands of one reason, at most one for each group.
type Line struct {
	PerSecond int         // for the whole node, at its full pace. Zero is for work that finishes what has been begun, and is never held back
	AtOnce    int         // for the whole node
	Ready     func() bool // may be nil
	// Do calls end once, with whether the errand is over.
	Do func(group state.Group, tries int, end func(over bool))

	queue    *Queue
	errands  map[state.Group]*errand
	due      byTime
	stuck    deque.Deque[*errand] // in their order as scouts. Some may be over, or under way
	longest  int                  // since it was last empty
	running  int
	stepping bool

	paidUntil, scoutAt time.Duration
	flowedAt           time.Duration // when one last ended, or none could begin
}

type errand struct {
	group        state.Group
	at, since    time.Duration // of its next try; and of its first failure, or the last news
	order        uint64
	place        int // in due, or -1
	tries        int
	stuck, scout bool
}

// Len counts the errands that aren't over.
func (l *Line) Len() int { return len(l.errands) }

// Behind reports whether any is due, and has yet to begin.
func (l *Line) Behind() bool { return len(l.due) > 0 && l.due[0].at <= l.queue.Now() }

// Has reports whether a group has one.
func (l *Line) Has(group state.Group) bool { return l.errands[group] != nil }

// Stuck reports whether it has failed so often that its pauses are long.
func (l *Line) Stuck(group state.Group) bool {
	return l.Has(group) && l.errands[group].tries >= freeTries
}

// Add gives a group an errand after a wait. One that it has may begin sooner for that, but keeps the pause that it has earned.
func (l *Line) Add(group state.Group, wait time.Duration) {
	e, at := l.errands[group], l.queue.Now()+wait
	if e == nil {
		if l.errands == nil {
			l.errands = map[state.Group]*errand{}
		}
		e = &errand{group: group, place: -1}
		l.errands[group], l.longest = e, max(l.longest, len(l.errands)+1)
	} else if e.tries > 0 || at >= e.at {
		return
	}
	l.schedule(e, at)
	l.stir()
}

// AddStuck is Add for an errand that is known to fail just now.
func (l *Line) AddStuck(group state.Group) {
	if !l.Has(group) {
		l.Add(group, stuckPause)
		e := l.errands[group]
		e.tries, e.since = freeTries, l.queue.Now()
		l.failed(e)
	}
}

// Drop ends a group's errand, and reports whether it had one, and whether that had been begun.
func (l *Line) Drop(group state.Group) (had, begun bool) {
	e := l.errands[group]
	if e == nil {
		return false, false
	}
	l.flowedAt = l.queue.Now()
	if delete(l.errands, group); e.place >= 0 {
		heap.Remove(&l.due, e.place)
	}
	if len(l.errands) == 0 {
		l.Clear()
	} else if e.scout {
		l.hurry(0)
	}
	return true, e.tries > 0
}

// Clear ends them all.
func (l *Line) Clear() { l.errands, l.due, l.stuck, l.longest = nil, nil, deque.Deque[*errand]{}, 0 }

func (l *Line) holds(e *errand) bool { return l.errands[e.group] == e }

func (l *Line) schedule(e *errand, at time.Duration) {
	l.queue.scheduled++
	if e.at, e.order = at, l.queue.scheduled; e.place >= 0 {
		heap.Fix(&l.due, e.place)
	} else {
		heap.Push(&l.due, e)
	}
}

// hurry gives one more try, at once, to the errands that have failed only since some time.
func (l *Line) hurry(since time.Duration) {
	now := l.queue.Now()
	for _, e := range l.due {
		if e.tries > 0 && e.since >= since {
			e.at, e.since, e.scout = min(e.at, now), now, false
		}
	}
	heap.Init(&l.due)
}

func (l *Line) tick() {
	if !l.Behind() || l.queue.cutOff() {
		l.flowedAt = l.queue.Now()
	}
	for now := l.queue.Now(); l.stuck.Len() > 0 && now >= l.scoutAt; {
		e := l.stuck.PopFront()
		if e.stuck = false; l.holds(e) && e.place >= 0 {
			e.scout, l.scoutAt = true, now+min(max((now-e.since)/3, soonestScout), latestScout)*time.Duration(min(l.queue.Lanes, 1+l.stuck.Len()))
			l.schedule(e, now)
		}
	}
	l.stir()
}

func (l *Line) mayStart() bool {
	q := l.queue
	if !l.Behind() || l.running >= q.Part(l.AtOnce) || q.cutOff() || l.Ready != nil && !l.Ready() {
		return false
	}
	paid := l.paidUntil <= q.Now()
	q.binds = q.binds || !paid
	return paid
}

func (l *Line) stir() {
	if !l.stepping && l.mayStart() {
		l.stepping = true
		l.queue.AddChore("", l.step)
	}
}

func (l *Line) step() (more bool) {
	if l.mayStart() {
		l.start(heap.Pop(&l.due).(*errand))
	}
	l.stepping = l.mayStart()
	return l.stepping
}

func (l *Line) start(e *errand) {
	q := l.queue
	if l.PerSecond != 0 {
		price := time.Duration(float64(time.Second) / (q.pace * float64(q.Part(l.PerSecond))))
		l.paidUntil = max(l.paidUntil, q.Now()-2*turn.Tick) + min(price, promised/time.Duration(l.longest))
	}
	l.running++
	e.tries++
	l.Do(e.group, e.tries-1, func(over bool) {
		if l.running--; l.holds(e) && over {
			l.Drop(e.group)
		} else if l.holds(e) {
			l.failed(e)
		}
		l.stir()
	})
}

func (l *Line) failed(e *errand) {
	now := l.queue.Now()
	if e.tries == 1 {
		e.since = now
	}
	if now-l.flowedAt > blockedAfter {
		e.tries = max(e.tries, freeTries)
	}
	if e.tries < freeTries {
		l.schedule(e, now+firstPause<<(e.tries-1))
		return
	}
	l.schedule(e, now+min(max(now-e.since, stuckPause), longestPause))
	if l.stuck.Len() == 0 {
		l.scoutAt = now + soonestScout
	}
	if !e.stuck {
		e.stuck = true
		l.stuck.PushBack(e)
	}
}

// byTime is a heap.
type byTime []*errand

func (h byTime) Len() int { return len(h) }

func (h byTime) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h byTime) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *byTime) Push(x any) {
	e := x.(*errand)
	e.place, *h = len(*h), append(*h, e)
}

func (h *byTime) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	e.place, (*h)[last], *h = -1, nil, (*h)[:last]
	return e
}
