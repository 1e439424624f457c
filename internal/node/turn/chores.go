package turn

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"
)

// A Chore is work that a crowd multiplies: timers that fall due, held calls, watchers. Each call of it does one item.
// A turn does chores for a slice of its time, so however many there are, they keep no beat or call waiting for longer.
// What an item relies on may have changed since the last. See journal/decisions/overload/chores.md.
type Chore func() (more bool)

const (
	// A call waits for a slice at each of its steps. Slices grow with the node's other work, so that chores keep about a third of a busy node.
	shortestSlice, longestSlice = 500 * time.Microsecond, 2 * time.Millisecond
	// leastCost stands for what an item costs later: its flush, its frames and its answers.
	leastCost = 10 * time.Microsecond
)

// chores shares the slices evenly among functions by time, and a function's part among its chores by items.
type chores struct {
	accounts     []*account // that have chores
	spent, extra time.Duration
	announced    func()        // see AddLongChore
	leftAt       time.Duration // when the last turn ended, if it left any
}

type account struct {
	function string
	used     time.Duration
	queue    deque.Deque[Chore]
}

// AddChore queues a chore of a function, or of the node itself under "". It begins in this turn if the slice allows.
func (a *Agenda) AddChore(function string, chore Chore) {
	a.Stir()
	c := &a.chores
	at := slices.IndexFunc(c.accounts, func(each *account) bool { return each.function == function })
	if at < 0 {
		fresh := &account{function: function}
		if len(c.accounts) > 0 {
			fresh.used = c.neediest().used
		}
		at, c.accounts = 0, slices.Insert(c.accounts, 0, fresh)
	}
	c.accounts[at].queue.PushBack(chore)
}

// BeginChore is AddChore, but does the first item at once.
func (a *Agenda) BeginChore(function string, chore Chore) {
	if chore() {
		a.AddChore(function, chore)
	}
}

// AddLongChore is for one item that can't be sliced. It calls announce at the end of a slice, and do at the start of the next.
func (a *Agenda) AddLongChore(function string, announce, do func()) {
	a.AddChore(function, func() bool {
		announce()
		a.chores.announced = do
		return false
	})
}

// Each makes a chore of a list, and keeps the list.
func Each[T any](items []T, do func(T)) Chore {
	return func() bool {
		if len(items) > 0 {
			do(Shift(&items))
		}
		return len(items) > 0
	}
}

// Shift removes a list's first item.
func Shift[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first
	if *list = (*list)[1:]; len(*list) == 0 {
		*list = nil
	}
	return first
}

func (c *chores) neediest() *account {
	return slices.MinFunc(c.accounts, func(a, b *account) int { return cmp.Compare(a.used, b.used) })
}

func (a *Agenda) choresDue() bool {
	c := &a.chores
	return len(c.accounts) > 0 && c.announced == nil && c.spent < a.Slice(shortestSlice+c.extra)
}

// DoChores uses what is left of the turn's slice, and reports whether it did anything.
func (a *Agenda) DoChores() bool {
	c := &a.chores
	if !a.choresDue() {
		return false
	}
	for a.Arrive(); a.choresDue(); {
		began, next := a.Now(), c.neediest()
		if chore := next.queue.PopFront(); chore() {
			next.queue.PushBack(chore)
		}
		a.Drain()
		a.Arrive()
		cost := min(max(a.Now()-began, leastCost), longestSlice) // any more was a stall
		if c.spent, next.used = c.spent+cost, next.used+cost; next.queue.Len() == 0 {
			c.accounts = slices.DeleteFunc(c.accounts, func(each *account) bool { return each == next })
		}
	}
	return true
}

// EndSlice ends a turn, and reports whether chores are left for the next.
func (a *Agenda) EndSlice() (left bool) {
	c := &a.chores
	if c.announced != nil {
		a.Later(c.announced)
		c.announced, left = nil, true
	}
	if len(c.accounts) == 0 {
		c.spent, c.extra, c.leftAt = 0, 0, 0
		return left
	}
	if c.leftAt != 0 {
		others := a.Now() - c.leftAt - c.spent
		c.extra = min(max(others/2, shortestSlice), longestSlice) - shortestSlice
	}
	c.spent, c.leftAt = 0, a.Now()
	return true
}
