package sim

import (
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
)

// Machine is a box with a disk and a clock, on which one process runs at a time.
type Machine struct {
	*World
	member.Profile
	index   int
	Process *Process // nil while it is down
	Disk    *Disk
	Rate    float64       // of its monotonic clock
	Skew    time.Duration // of its wall clock
	uptime  uptimeClock

	MostListed  int           // of the IDs on a sheet, unless it is zero
	CantLoad    bool          // no module can be built, as on a full disk
	DiskShort   bool          // its disk says that it is nearly full
	DiskLag     time.Duration // added to each sync
	SlowLanes   time.Duration // if set, lanes take their own turns, and each takes this long unless it is parked
	stalls      int           // faults that keep its syncs from ending
	stalledSync func()        // the sync that they hold up
	Cpu         *Cpu          // nil if work takes no time
	stamp       string        // with which a loss was last accepted
	stampedAt   int64
	WentBack    bool          // a note beside the disk
	SearchTime  time.Duration // is added to each read beside its turns
	Watermark   env.Watermark
	promises    env.PromiseLog // counts only beside the watermark
	OldDisk     bool           // the disk is an old copy, which the node may condemn
	Spoilt      bool           // a story has damaged its replicas' keys

	// If set, these hear what the node tells its clients.
	OnHealth  func(peer string, up bool)
	OnDivert  func(call.Diversion)
	OnSuspect func(peer string, silent bool)
	OnAlarm   func(peer string)
	OnCallers func(peer string, players []call.PlayerHash)

	Visits                atomic.Int64 // see env.Env.Visited
	FramesSent, BytesSent int64
	SentTo                map[*Machine]bool // if not nil
}

// Process is one run of a node. It is the node's Clock, Network, Disk and Host.
type Process struct {
	*Machine
	*Disk
	Node        *node.Node
	BootedAt    time.Duration // on its own clock, at the world's time zero
	known       map[string]bool
	queued      map[string]kinds // for each peer's next prompt frame
	heard, said kinds            // in this turn
	unsynced    []noted
	threads     *threads   // nil with one lane
	early       *earlyTurn // that is running
	namedCounts []namedCount

	inbox                   []func()
	working, inLine, waited bool          // on its cpu, and for it
	dueAt                   time.Duration // of the turn that has its cpu or waits for it, or else of the last
	framesPaid              int64
	inTurn, asked           bool
	turnDue                 bool // a turn is on the agenda
	wakeAt                  time.Duration
	pauses                  int
	overslept               time.Duration
	resumedAt               time.Duration
	whenGone                []func() // its clients notice that their connections broke
	syncing                 bool
	syncDone                func() // asked for in this turn
}

func (m *Machine) Start() { m.Boot(false) }

func (m *Machine) Boot(found bool) {
	if m.Process != nil {
		return
	}
	m.Tracef(m.Name, "STARTS")
	if !m.KeepsMemory {
		m.Watermark = env.Watermark{}
	}
	p := &Process{Machine: m, Disk: m.Disk, BootedAt: m.UpTo(time.Hour), known: map[string]bool{}, queued: map[string]kinds{}}
	m.Process = p
	if _, next := m.Releases(); m.Disk.Format() > m.Versions.Latest { // as a disk that is put back may have
		m.Versions = next
	}
	config := node.Config{Self: m.Profile, Seeds: m.Seeds, Policy: m.Policy, MemoryBytes: m.MemoryBytes, LeastIndexed: 1, TimeByUptime: m.timeByUptime(),
		FeedShardBytes: m.FeedShardBytes, MostListed: m.MostListed}
	runner := &runner{Process: p, loaded: map[string]bool{}}
	e := env.Env{Clock: p, Network: p, Disk: p, Runner: runner, Host: p, OldDiskNote: p, Authority: p, Outbound: p.wayOut(),
		Rand: rand.New(rand.NewPCG(m.Rand.Uint64(), m.Rand.Uint64())), Log: slog.New(spy{p}), TrustDisk: m.TrustsDisks, MostSteps: 1 << 19, ChecksTwins: true,
		Visited: func() { m.Visits.Add(1) }}
	if p.Lanes > 1 {
		t := p.drawThreads(runner)
		p.threads, e.Threads, e.Disk = t, t, outsideDisk{p}
	}
	p.inTurn = true
	if found {
		node.Found(config, e)
		p.SyncTo(p.EndTurn())
	}
	var err error
	if p.Node, err = node.New(config, e); err != nil {
		m.Failf("%s doesn't start: %v", m.Name, err)
	}
	if m.watchesLanes {
		m.watchLane(p.Node)
	}
	if m.Blind {
		p.Node.IgnoreSeenCounts()
		if bits.OnesCount64(m.badDisks) < 2 {
			p.Node.SkipSurveys()
		}
	}
	p.inTurn = false
	p.turn()
}

// Crash stops the process, and loses none, some or all of its unsynced turns.
func (m *Machine) Crash() {
	turns := len(m.Disk.TurnEnds)
	m.CrashKeeping(Pick(m.Rand, 0, 0, turns, m.Rand.IntN(turns+1)))
}

func (m *Machine) CrashKeeping(turns int) {
	if m.Process != nil {
		m.Tracef(m.Name, "CRASHES, keeping %d of %d unsynced turns", turns, len(m.Disk.TurnEnds))
		m.Stats["crashes"]++
		if turns > 0 {
			m.Process.noteDurable(m.Disk.durable + m.Disk.TurnEnds[turns-1])
		}
		if !m.Process.inTurn {
			m.tallyProcess()
		}
		for _, notice := range m.Process.whenGone {
			notice()
		}
		m.Process, m.stalledSync, m.Disk = nil, nil, m.Disk.AfterCrash(turns)
	}
}

// ReplaceDisk crashes the machine and gives it another disk: an empty one, or an old copy.
func (m *Machine) ReplaceDisk(d *Disk) {
	m.Crash()
	m.Stats["disks lost"]++
	m.Disk, m.OldDisk, m.WentBack = d, d.Keys.Len() > 0, false
	m.badDisks |= 1 << (m.index % 64)
	// A copy may hold writes that were never synced.
	for _, value := range d.Keys.Values() {
		m.holders[tagIn(value)] |= 1 << (m.index % 64)
	}
	m.Tracef(m.Name, "LOSES ITS DISK, and gets one with %d keys", d.Keys.Len())
	m.Records = append(m.Records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(m.Now), End: history.Time(m.Now)}})
}

// Pause stops the process in its tracks, even within a turn.
func (m *Machine) Pause() (resume func()) {
	p := m.Process
	if p == nil {
		return func() {}
	}
	m.Tracef(m.Name, "PAUSES")
	p.pauses++
	pausedAt := m.Now
	return func() {
		m.Tracef(m.Name, "RESUMES")
		p.pauses--
		p.resumedAt, p.overslept = m.Now, m.Now-pausedAt
		p.scheduleTurn()
	}
}

func (m *Machine) StallDisk() (free func()) {
	m.Tracef(m.Name, "DISK STALLS")
	m.stalls++
	return func() {
		m.Tracef(m.Name, "DISK GOES ON")
		if m.stalls--; m.stalls == 0 && m.stalledSync != nil {
			m.After(0, m.stalledSync)
			m.stalledSync = nil
		}
	}
}

func (p *Process) alive() bool { return p.Process == p }

// Post hands the node an event in its next turn, while its lanes are parked.
func (p *Process) Post(event func()) {
	p.postExpress(func() {
		if p.Node.Park(); p.alive() {
			event()
		}
	})
}

// postExpress is Post for an event that lanes may run beside.
func (p *Process) postExpress(event func()) {
	if p.alive() {
		p.inbox = append(p.inbox, event)
		p.scheduleTurn()
	}
}

func (p *Process) scheduleTurn() {
	if !p.turnDue {
		p.turnDue = true
		p.After(time.Microsecond+p.UpTo(p.TurnLag), func() {
			p.turnDue = false
			p.turn()
		})
	}
}

func (p *Process) turn() {
	if !p.alive() || p.pauses > 0 {
		return
	}
	if p.awaitsCPU() {
		return
	}
	p.inTurn = true
	defer p.endWork(p.Machine.Now)
	events, written := p.inbox, len(p.undo)
	p.inbox = nil
	for i, event := range events {
		p.work(eventCost)
		event()
		if p.alive() && p.Nemesis.awaitsMidTurn() {
			p.Node.Deliver()
		}
		p.Nemesis.notice(p.Machine, moment{midTurn: p.heard})
		if !p.alive() || p.pauses > 0 {
			p.inbox = append(events[i+1:], p.inbox...)
			return
		}
	}
	wakeAt := p.Node.EndTurn()
	if p.overslept = 0; !p.alive() {
		return
	}
	p.followTime()
	p.checkVoters(written)
	mark := p.EndTurn()
	p.wakeUpAt(wakeAt)
	if done := p.syncDone; done != nil {
		p.syncDone = nil
		p.After(p.DiskLag+Between(p.Rand, p.SyncTime/4, p.SyncTime), func() { p.finishSync(mark, done) })
	}
	acted := moment{heard: p.heard, said: p.said}
	p.heard, p.said = 0, 0
	p.Nemesis.notice(p.Machine, acted)
}

func (p *Process) wakeUpAt(at time.Duration) {
	if p.wakeAt > p.Now() && p.wakeAt <= at {
		return
	}
	p.wakeAt = at
	wait := time.Duration(float64(min(at-p.Now(), time.Hour)) / p.Rate)
	p.After(max(wait, 0)+time.Microsecond, func() {
		if p.wakeAt == at {
			p.wakeAt = 0
			p.turn()
		}
	})
}

func (p *Process) finishSync(mark int, done func()) {
	switch {
	case !p.alive():
	case p.stalls > 0:
		p.stalledSync = func() { p.finishSync(mark, done) }
	default:
		p.SyncTo(mark)
		p.noteDurable(mark)
		p.postExpress(func() {
			p.syncing = false
			p.Tracef(p.Name, "synced")
			done()
		})
	}
}

func (p *Process) mustBeInTurn() {
	if !p.inTurn {
		p.Failf("%s used its world outside a turn", p.Name)
	}
}

// Ask uses a running node at once, between its turns, for what only reads its knowledge.
func Ask[T any](p *Process, question func(*node.Node) T) T {
	if p.threads != nil {
		p.threads.join()
	}
	inTurn, asked := p.inTurn, p.asked
	p.inTurn, p.asked = true, true
	defer func() { p.inTurn, p.asked = inTurn, asked }()
	return question(p.Node)
}

// Sync is part of env.Disk.
func (p *Process) Sync(done func()) {
	p.mustBeInTurn()
	if p.syncing {
		p.Failf("%s has two syncs in flight", p.Name)
	}
	p.syncing, p.syncDone = true, done
	p.beginSync()
}

// Now is part of env.Clock.
//
//go:norace
func (p *Process) Now() time.Duration {
	return p.BootedAt + time.Duration(float64(p.Machine.Now)*p.Rate)
}

// Wall is part of env.Clock.
//
//go:norace
func (p *Process) Wall() time.Time { return Epoch.Add(p.Machine.Now + p.Skew) }

// ShortOfSpace is what a real host measures.
func (p *Process) ShortOfSpace() bool { return p.DiskShort }

// Backlog is part of env.Host.
//
//go:norace
func (p *Process) Backlog() time.Duration {
	if p.Cpu == nil {
		return 0
	}
	return p.Machine.Now - p.dueAt
}

// Condemn is part of env.Host.
func (p *Process) Condemn(reason string) {
	m := p.Machine
	if !m.OldDisk {
		p.Failf("%s condemned a sound disk: %s", p.Name, reason)
	}
	p.Stats["disks condemned"]++
	p.Tracef(p.Name, "CONDEMNS ITS DISK: %s", reason)
	if p.Node != nil {
		m.handIn(p.Node.Salvage())
	}
	m.ReplaceDisk(NewDisk())
	p.After(p.UpTo(50*time.Millisecond), m.Start)
}

// Watermark is part of env.Host.
func (p *Process) Watermark() *env.Watermark { return &p.Machine.Watermark }

// WentBack is part of env.OldDiskNote.
func (p *Process) WentBack() bool { return p.Machine.WentBack }

// SetWentBack is part of env.OldDiskNote.
func (p *Process) SetWentBack(wentBack bool) { p.Machine.WentBack = wentBack }

// Stamp is part of env.OldDiskNote.
func (p *Process) Stamp() string { return p.stamp }

// StampedAt is part of env.OldDiskNote.
func (p *Process) StampedAt() int64 { return p.stampedAt }

// PromiseLog is part of env.Host.
func (p *Process) PromiseLog() *env.PromiseLog { return &p.promises }

// Health is part of env.Host.
func (p *Process) Health(peer string, up bool) {
	if p.Tracef(p.Name, "finds %s up: %v", peer, up); p.OnHealth != nil {
		p.OnHealth(peer, up)
	}
}

// Suspect implements liveness.Notifier.
func (p *Process) Suspect(peer string, silent bool) {
	if p.Tracef(p.Name, "suspects %s: %v", peer, silent); p.OnSuspect != nil {
		p.OnSuspect(peer, silent)
	}
}

// Alarm implements liveness.Notifier.
func (p *Process) Alarm(peer string) {
	if p.Tracef(p.Name, "alarms the clients of %s", peer); p.OnAlarm != nil {
		p.OnAlarm(peer)
	}
}

// NoteCallers implements liveness.Notifier.
func (p *Process) NoteCallers(peer string, players []call.PlayerHash) {
	if p.OnCallers != nil {
		p.OnCallers(peer, players)
	}
}

// Overslept implements liveness.Sleeper.
func (p *Process) Overslept() time.Duration { return p.overslept }

// Divert implements liveness.Diverter.
func (p *Process) Divert(d call.Diversion) {
	if p.Tracef(p.Name, "diverts %+v", d); p.OnDivert != nil {
		p.OnDivert(d)
	}
}

// Answer is part of env.Host.
func (p *Process) Answer(_ string, question []byte) []byte { return question }
