package sim

import (
	"math/rand/v2"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/function"
)

// LanesOf draws from one to four, apart from all else that the seed decides.
func LanesOf(seed uint64) int { return 1 + rand.New(rand.NewPCG(seed, 1)).IntN(4) }

// threads is a process's env.Threads. A detached lane takes its turn after a drawn delay, by what it was shown before, and returns at once.
type threads struct {
	*Process
	lanes   []*laneWorld
	share   float64 // of the time that they are wanted
	wanted  bool
	drawAt  time.Duration
	running *laneWorld
}

// laneWorld is a lane's disk and runner.
type laneWorld struct {
	*runner
	threads     *threads
	turn, ended func() // nil unless it is detached
	turns       int
}

// drawThreads gives a run up to the plan's number of lanes.
func (p *Process) drawThreads(r *runner) *threads {
	t := &threads{Process: p, share: Pick(p.Rand, 0, 0.5, 1, 1)}
	for range Pick(p.Rand, p.Lanes, p.Lanes, 1+p.Rand.IntN(p.Lanes)) {
		t.lanes = append(t.lanes, &laneWorld{runner: r, threads: t})
	}
	return t
}

func (t *threads) Lanes() int                      { return len(t.lanes) }
func (t *threads) Disk(lane int) env.Disk          { return t.lanes[lane] }
func (t *threads) Runner(lane int) function.Runner { return t.lanes[lane] }

// Wanted is false on a machine whose one processor is simulated.
func (t *threads) Wanted() bool {
	if now := t.Machine.Now; now >= t.drawAt {
		t.wanted, t.drawAt = t.Chance(t.share), now+t.UpTo(200*time.Millisecond)
	}
	return t.wanted && t.Cpu == nil
}

func (t *threads) Start(lane int, turn, ended func()) {
	t.Stats["lane turns"]++
	l := t.lanes[lane]
	l.turn, l.ended, l.turns = turn, ended, l.turns+1
	started := l.turns
	t.After(t.UpTo(t.TurnLag), func() {
		t.postExpress(func() {
			if l.turns == started && l.turn != nil {
				t.Wait(lane)
			}
		})
	})
}

func (t *threads) Wait(lane int) {
	if l := t.lanes[lane]; !t.asked {
		t.running = l
		l.turn()
		t.running, l.turn = nil, nil
		l.ended()
	}
}

// outsideDisk is the node's own way to its disk.
type outsideDisk struct {
	*Process
	threads *threads
}

func (d outsideDisk) Get(key []byte) ([]byte, bool) {
	if d.threads.running != nil {
		d.Failf("a lane of %s read the disk past its own way to it", d.Name)
	}
	return d.Process.Get(key)
}

// disk fails the run unless the lane has its turn, or is parked in one of the hub's.
func (l *laneWorld) disk() *runner {
	if t := l.threads; t.running != l && (t.running != nil || l.turn != nil && !t.asked) {
		l.Failf("%s ran one lane's work outside its turn", l.Name)
	}
	return l.runner
}

func (l *laneWorld) Get(key []byte) ([]byte, bool) { return l.disk().Get(key) }
func (l *laneWorld) Set(key, value []byte)         { l.disk().Set(key, value) }
func (l *laneWorld) Delete(key []byte)             { l.disk().Delete(key) }
func (l *laneWorld) DeleteRange(from, to []byte)   { l.disk().DeleteRange(from, to) }
func (l *laneWorld) Snapshot() env.Snapshot        { return l.disk().Snapshot() }

func (l *laneWorld) Scan(from, to []byte, visit func(key, value []byte) bool) {
	l.disk().Scan(from, to, visit)
}
