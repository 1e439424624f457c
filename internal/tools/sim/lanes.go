package sim

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"tagalong/internal/env"
	"tagalong/internal/function"
)

// LanesOf draws from one to four, apart from all else that the seed decides.
func LanesOf(seed uint64) int { return 1 + rand.New(rand.NewPCG(seed, 1)).IntN(4) }

// threads is a process's env.Threads. Its forks run the lanes in a drawn order, or at once if the world says so, and nothing may depend on which.
type threads struct {
	*Process
	lanes     []*laneWorld
	forks     float64 // the chance that one pays
	forked    bool
	running   *laneWorld // in a fork on one goroutine
	slowReads bool       // in this fork
}

// laneWorld is a lane's disk and runner. What would draw on the world's chance in a fork waits for the fork's end.
type laneWorld struct {
	*runner
	threads *threads
	luck    *rand.Rand
	putOff  []func()
}

// drawThreads gives a run up to the plan's number of lanes.
func (p *Process) drawThreads(r *runner) *threads {
	t := &threads{Process: p, forks: Pick(p.Rand, 0, 0.5, 1, 1)}
	for range Pick(p.Rand, p.Lanes, p.Lanes, 1+p.Rand.IntN(p.Lanes)) {
		t.lanes = append(t.lanes, &laneWorld{runner: r, threads: t, luck: rand.New(rand.NewPCG(p.Rand.Uint64(), 0))})
	}
	return t
}

func (t *threads) Lanes() int                      { return len(t.lanes) }
func (t *threads) Disk(lane int) env.Disk          { return t.lanes[lane] }
func (t *threads) Runner(lane int) function.Runner { return t.lanes[lane] }

// Pays is false on a machine whose one processor is simulated.
func (t *threads) Pays(int) bool { return t.Cpu == nil && t.Chance(t.forks) }

func (t *threads) Fork(step func(lane int)) {
	t.Stats["forks"]++
	t.forked, t.slowReads = true, t.Slow()
	if order := t.Rand.Perm(len(t.lanes)); t.OnGoroutines {
		var all sync.WaitGroup
		for _, i := range order {
			all.Go(func() { step(i) })
		}
		all.Wait()
	} else {
		for _, i := range order {
			t.running = t.lanes[i]
			step(i)
		}
	}
	t.forked, t.running = false, nil
	for _, l := range t.lanes {
		for _, do := range l.putOff {
			do()
		}
		l.putOff = nil
	}
}

func (l *laneWorld) whenJoined(do func()) {
	if l.threads.forked {
		l.putOff = append(l.putOff, do)
	} else {
		do()
	}
}

func (l *laneWorld) Try(inv *function.Invocation) (function.Outcome, bool) {
	l.forkMu.Lock()
	defer l.forkMu.Unlock()
	return l.try(inv, l.luck.Float64() < l.SlowCalls)
}

func (l *laneWorld) Run(inv *function.Invocation, done func(function.Outcome)) {
	l.whenJoined(func() { l.runner.Run(inv, done) })
}

func (l *laneWorld) Slow() bool {
	if l.threads.forked {
		return l.threads.slowReads
	}
	return l.runner.Slow()
}

func (l *laneWorld) Prefetch(read func(env.Reader), done func()) {
	l.whenJoined(func() { l.runner.Prefetch(read, done) })
}

// outsideDisk is the node's own way to its disk.
type outsideDisk struct {
	*Process
	threads *threads
}

func (d outsideDisk) Get(key []byte) ([]byte, bool) {
	if d.threads.forked {
		d.Failf("a lane of %s read the disk past its own way to it", d.Name)
	}
	return d.Process.Get(key)
}

// holdDisk gives the lock that the caller must release.
func (l *laneWorld) holdDisk() *sync.Mutex {
	t := l.threads
	if t.running != nil && t.running != l {
		l.Failf("%s ran one lane's work in another", l.Name)
	}
	t.diskMu.Lock()
	return &t.diskMu
}

func (l *laneWorld) Get(key []byte) ([]byte, bool) {
	defer l.holdDisk().Unlock()
	value, ok := l.runner.Get(key)
	if l.OnGoroutines {
		value = bytes.Clone(value)
	}
	return value, ok
}

func (l *laneWorld) Scan(from, to []byte, visit func(key, value []byte) bool) {
	defer l.holdDisk().Unlock()
	l.runner.Scan(from, to, visit)
}

func (l *laneWorld) Set(key, value []byte) {
	defer l.holdDisk().Unlock()
	l.runner.Set(key, value)
}

func (l *laneWorld) Delete(key []byte) {
	defer l.holdDisk().Unlock()
	l.runner.Delete(key)
}

func (l *laneWorld) DeleteRange(from, to []byte) {
	defer l.holdDisk().Unlock()
	l.runner.DeleteRange(from, to)
}

func (l *laneWorld) Snapshot() env.Snapshot {
	defer l.holdDisk().Unlock()
	return l.runner.Snapshot()
}
