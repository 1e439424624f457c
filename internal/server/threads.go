package server

import (
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/store"
)

// journal/decisions/call-cost/lanes-as-actors.md has the figures behind these.
const (
	mostLanes = 4
	// mebibytesPerLane keeps a small node's shares of memory whole.
	mebibytesPerLane = 512
)

// threads is a node's env.Threads: a goroutine for each lane.
type threads struct {
	*life
	lanes []*laneThread
}

type laneThread struct {
	disk  *store.Lane
	turns chan func()
	done  chan struct{}
	ended func() // of the turn that was last started
}

// lanes gives a lane to each core but one, which sockets fill.
func (l *life) lanes() int { return min(mostLanes, l.cores()-1, l.cfg.Self.MemoryMiB/mebibytesPerLane) }

// newThreads gives nil for one lane.
func (l *life) newThreads() env.Threads {
	lanes := l.lanes()
	if lanes <= 1 {
		return nil
	}
	t := &threads{life: l}
	for _, disk := range l.store.Lanes(lanes) {
		lane := &laneThread{disk: disk, turns: make(chan func(), 1), done: make(chan struct{}, 1)}
		t.lanes = append(t.lanes, lane)
		l.laneThreads.Go(func() { t.serve(lane) })
	}
	return t
}

func (t *threads) Lanes() int                 { return len(t.lanes) }
func (t *threads) Disk(lane int) env.Disk     { return t.lanes[lane].disk }
func (t *threads) Runner(int) function.Runner { return t.runner }

// Wanted is false while other work has the machine's cores, since hand-overs would only add to their queue.
func (t *threads) Wanted() bool { return (t.loop.Crew.Needed() || racing) && !t.store.NeedsLanes() }

func (t *threads) Start(i int, turn, ended func()) {
	lane := t.lanes[i]
	lane.disk.Detach()
	lane.ended = ended
	lane.turns <- turn
}

// serve has the lane's goroutine also take the hub's next turn, if that is idle. So its frames and answers leave with no wake-up.
func (t *threads) serve(lane *laneThread) {
	collect := func() {
		select {
		case <-lane.done:
			lane.attach()
		default: // Wait came first
		}
	}
	for {
		select {
		case turn := <-lane.turns:
			t.waits.lane.Observe(t.loop.Beside(func() {
				turn()
				lane.disk.Flush()
			}).Seconds())
			lane.done <- struct{}{}
			t.loop.DoBriefly(collect)
		case <-t.ctx.Done():
			return
		}
	}
}

// Wait takes a turn itself that has yet to begin, since the lane's goroutine may be the caller.
func (t *threads) Wait(i int) {
	lane, began := t.lanes[i], loop.Now()
	select {
	case turn := <-lane.turns:
		turn()
	case <-lane.done:
	}
	t.waits.park.Observe((loop.Now() - began).Seconds())
	lane.attach()
}

func (l *laneThread) attach() {
	l.disk.Attach()
	l.ended()
}

// Brace implements liveness.Bracer.
func (l *life) Brace() { l.loop.Brace() }
