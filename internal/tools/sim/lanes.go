package sim

import (
	"bytes"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
)

// LanesOf draws from one to four, apart from all else that the seed decides.
func LanesOf(seed uint64) int { return 1 + rand.New(rand.NewPCG(seed, 1)).IntN(4) }

// threads is a process's env.Threads. A detached lane returns after a drawn delay. It takes its turn either early, and so shows the hub
// what that mustn't read, or as it returns, and so sees what the hub mustn't change.
type threads struct {
	*Process
	lanes   []*laneWorld
	share   float64 // of the time that they are wanted
	wanted  bool
	drawAt  time.Duration
	running *laneWorld // as it returns
}

// laneWorld is a lane's disk and runner.
type laneWorld struct {
	*runner
	threads     *threads
	turn, ended func() // nil unless it is detached
	turns       int
	luck        *rand.Rand
	early       *earlyTurn // until it returns
	missed      []cut      // the syncs that have begun since it was detached
	joined      func()
}

// An earlyTurn touches nothing that the world changes, so that the race detector has only the node to report on.
type earlyTurn struct {
	disk      *Disk // a copy
	runner    runner
	slowReads bool
	slowCalls float64
	fed       bool
	held      []func() // what it has done to the world
}

// drawThreads gives a run up to the plan's number of lanes.
func (p *Process) drawThreads(r *runner) *threads {
	t := &threads{Process: p, share: Pick(p.Rand, 0, 0.5, 1, 1)}
	for range Pick(p.Rand, p.Lanes, p.Lanes, 1+p.Rand.IntN(p.Lanes)) {
		t.lanes = append(t.lanes, &laneWorld{runner: r, threads: t, luck: rand.New(rand.NewPCG(p.Rand.Uint64(), 0))})
	}
	return t
}

func (t *threads) Lanes() int                      { return len(t.lanes) }
func (t *threads) Disk(lane int) env.Disk          { return t.lanes[lane] }
func (t *threads) Runner(lane int) function.Runner { return t.lanes[lane] }

func (t *threads) Wanted() bool {
	if now := t.Machine.Now; now >= t.drawAt {
		t.wanted, t.drawAt = t.Chance(t.share), now+t.UpTo(200*time.Millisecond)
	}
	if t.Cpu != nil {
		return t.Cpu.Threaded
	}
	return t.wanted || t.SlowLanes > 0 || racing
}

func (t *threads) Start(lane int, turn, ended func()) {
	t.Stats["lane turns"]++
	l := t.lanes[lane]
	l.turn, l.ended, l.turns = turn, ended, l.turns+1
	if t.Chance(0.25) || t.SlowLanes > 0 || racing {
		l.early = &earlyTurn{disk: &Disk{Reader: Reader{Keys: t.Keys.Copy()}}, runner: *l.runner, slowReads: t.Slow(), slowCalls: l.SlowCalls, fed: l.Fed}
		t.setEarly(l.early)
		l.joined = beside(turn)
		t.setEarly(nil)
	}
	started, lag := l.turns, t.UpTo(t.TurnLag)
	if t.SlowLanes > 0 {
		lag = t.SlowLanes
	} else if t.LaneLag > 0 && t.Chance(0.3) {
		lag = t.UpTo(t.LaneLag)
	}
	t.After(lag, func() {
		t.postExpress(func() {
			if l.turns == started && l.turn != nil {
				t.Wait(lane)
			}
		})
	})
}

func (t *threads) Wait(lane int) {
	l := t.lanes[lane]
	if t.asked {
		return
	}
	if t.running = l; l.early == nil {
		l.turn()
	} else {
		l.joined()
		early := l.early
		l.early, t.Reads = nil, t.Reads+early.disk.Reads
		for _, do := range early.held {
			do()
		}
	}
	for _, sync := range l.missed {
		t.checkNamedCounts(sync)
	}
	t.running, l.turn, l.missed = nil, nil, nil
	l.ended()
}

// join lets the simulator look at the lanes that have taken their turns early.
func (t *threads) join() {
	for _, l := range t.lanes {
		if l.early != nil {
			l.joined()
		}
	}
}

//go:norace
func (p *Process) setEarly(turn *earlyTurn) { p.early = turn }

// atReturn is for what may be called in an early turn, and changes the world.
//
//go:norace
func (p *Process) atReturn(do func()) {
	if p.early != nil {
		p.early.held = append(p.early.held, do)
	} else {
		do()
	}
}

// outsideDisk is the node's own way to its disk.
type outsideDisk struct{ *Process }

func (d outsideDisk) Get(key []byte) ([]byte, bool) {
	if d.threads.running != nil || d.early != nil {
		d.Failf("a lane of %s read the disk past its own way to it", d.Name)
	}
	return d.Process.Get(key)
}

// disk fails the run unless the lane has its turn, or is parked in one of the hub's.
//
//go:norace
func (l *laneWorld) disk() env.Disk {
	switch t := l.threads; {
	case l.early != nil && (t.early == l.early || t.asked):
		return unsyncedDisk{l.early.disk}
	case t.early != nil || t.running != l && (t.running != nil || l.turn != nil && !t.asked):
		l.Failf("%s ran one lane's work outside its turn", l.Name)
	}
	return l.runner
}

type unsyncedDisk struct{ *Disk }

func (unsyncedDisk) Sync(func()) { panic("only the node syncs") }

func (l *laneWorld) Get(key []byte) ([]byte, bool) { return l.disk().Get(key) }
func (l *laneWorld) Snapshot() env.Snapshot        { return l.disk().Snapshot() }

func (l *laneWorld) Scan(from, to []byte, visit func(key, value []byte) bool) {
	l.disk().Scan(from, to, visit)
}

func (l *laneWorld) Set(key, value []byte)       { l.write(env.Disk.Set, key, value) }
func (l *laneWorld) DeleteRange(from, to []byte) { l.write(env.Disk.DeleteRange, from, to) }

func (l *laneWorld) Delete(key []byte) {
	l.write(func(d env.Disk, key, _ []byte) { d.Delete(key) }, key, nil)
}

func (l *laneWorld) write(do func(d env.Disk, a, b []byte), a, b []byte) {
	if do(l.disk(), a, b); l.early != nil {
		a, b := bytes.Clone(a), bytes.Clone(b)
		l.atReturn(func() { do(l.runner, a, b) })
	}
}

func (l *laneWorld) Loaded(module string) bool {
	if l.early != nil {
		return l.early.runner.Loaded(module)
	}
	return l.runner.Loaded(module)
}

func (l *laneWorld) Try(inv *function.Invocation) (function.Outcome, bool) {
	if l.early == nil {
		return l.runner.Try(inv)
	}
	keepsAccounts := inv.Code.Export != "kv" || l.early.fed // in the world
	return l.early.runner.try(inv, l.luck.Float64() < l.early.slowCalls || racing && keepsAccounts)
}

func (l *laneWorld) Run(inv *function.Invocation, done func(function.Outcome)) {
	l.atReturn(func() { l.runner.Run(inv, done) })
}

func (*laneWorld) Overturn(*function.Invocation, *call.Error) {}

func (l *laneWorld) Load(module string, done func(error)) {
	l.atReturn(func() { l.runner.Load(module, done) })
}

func (l *laneWorld) Slow() bool {
	if l.early != nil {
		return l.early.slowReads
	}
	return l.runner.Slow()
}

func (l *laneWorld) Prefetch(read func(env.Reader), done func()) {
	l.atReturn(func() { l.runner.Prefetch(read, done) })
}
