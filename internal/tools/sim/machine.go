package sim

import (
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
	"tagalong/internal/version"
)

// machine is a box with a disk and a clock, on which one process runs at a time.
type machine struct {
	*world
	member.Profile
	index   int
	process *process // nil while it is down
	disk    *disk
	rate    float64       // of its monotonic clock
	skew    time.Duration // of its wall clock
	uptime  uptimeClock

	cantLoad    bool          // no module can be built, as on a full disk
	diskLag     time.Duration // added to each sync
	stalls      int           // faults that keep its syncs from ending
	stalledSync func()        // the sync that they hold up
	cpu         *cpu          // nil if work takes no time
	stamp       string        // with which a loss was last accepted
	wentBack    bool          // a note beside the disk
	watermark   env.Watermark
	promises    env.PromiseLog // counts only beside the watermark
	oldDisk     bool           // the disk is an old copy, which the node may condemn
	spoilt      bool           // a story has damaged its replicas' keys

	// If set, these hear what the node tells its clients.
	onHealth  func(peer string, up bool)
	onDivert  func(call.Diversion)
	onSuspect func(peer string, silent bool)
	onCallers func(peer string, players []call.PlayerHash)

	framesSent, bulkSent, bytesSent int64
	sentTo                          map[*machine]bool // if not nil
}

// process is one run of a node. It is the node's Clock, Network, Disk and Host.
type process struct {
	*machine
	*disk
	node        *node.Node
	bootedAt    time.Duration // on its own clock, at the world's time zero
	known       map[string]bool
	queued      map[string]kinds           // for each peer's next prompt frame
	heard, said kinds                      // in this turn
	hearing     map[string]version.Cluster // the oldest of each peer's frames in this turn
	unsynced    []noted

	inbox                   []func()
	working, inLine, waited bool          // on its cpu, and for it
	dueAt                   time.Duration // of the turn that has its cpu or waits for it, or else of the last
	framesPaid              int64
	inTurn                  bool
	turnDue                 bool // a turn is on the agenda
	wakeAt                  time.Duration
	pauses                  int
	overslept               time.Duration
	resumedAt               time.Duration
	whenGone                []func() // its clients notice that their connections broke
	syncing                 bool
	syncDone                func() // asked for in this turn
}

func (m *machine) start() { m.boot(false) }

func (m *machine) boot(found bool) {
	if m.process != nil {
		return
	}
	m.tracef(m.Name, "STARTS")
	if !m.keepsMemory {
		m.watermark = env.Watermark{}
	}
	p := &process{machine: m, disk: m.disk, bootedAt: m.upTo(time.Hour), known: map[string]bool{}, queued: map[string]kinds{}}
	m.process = p
	if _, next := m.releases(); m.disk.format() > m.Versions.Latest { // as a disk that is put back may have
		m.Versions = next
	}
	config := node.Config{Self: m.Profile, Seeds: m.seeds, Policy: m.policy, MemoryBytes: m.memoryBytes, LeastIndexed: 1, TimeByUptime: m.timeByUptime(),
		FeedShardBytes: m.feedShardBytes}
	runner := &runner{process: p, loaded: map[string]bool{}}
	e := env.Env{Clock: p, Network: p, Disk: p, Runner: runner, Host: p, OldDiskNote: p, Authority: p, Outbound: p.wayOut(),
		Rand: rand.New(rand.NewPCG(m.rand.Uint64(), m.rand.Uint64())), Log: slog.New(spy{p}), TrustDisk: m.trustsDisks, MostSteps: 1 << 19}
	if p.lanes > 1 {
		t := p.drawThreads(runner)
		e.Threads, e.Disk = t, outsideDisk{p, t}
	}
	p.inTurn = true
	if found {
		node.Found(config, e)
		p.syncTo(p.endTurn())
	}
	var err error
	if p.node, err = node.New(config, e); err != nil {
		m.failf("%s doesn't start: %v", m.Name, err)
	}
	if m.watchesLanes {
		m.watchLane(p.node)
	}
	if m.blind {
		p.node.IgnoreSeenCounts()
		if bits.OnesCount64(m.badDisks) < 2 {
			p.node.SkipSurveys()
		}
	}
	p.inTurn = false
	p.turn()
}

// crash stops the process, and loses none, some or all of its unsynced turns.
func (m *machine) crash() {
	turns := len(m.disk.turnEnds)
	m.crashKeeping(pick(m.rand, 0, 0, turns, m.rand.IntN(turns+1)))
}

func (m *machine) crashKeeping(turns int) {
	if m.process != nil {
		m.tracef(m.Name, "CRASHES, keeping %d of %d unsynced turns", turns, len(m.disk.turnEnds))
		m.stats["crashes"]++
		if turns > 0 {
			m.process.noteDurable(m.disk.durable + m.disk.turnEnds[turns-1])
		}
		if !m.process.inTurn {
			m.tallyProcess()
		}
		for _, notice := range m.process.whenGone {
			notice()
		}
		m.process, m.stalledSync, m.disk = nil, nil, m.disk.afterCrash(turns)
	}
}

// replaceDisk crashes the machine and gives it another disk: an empty one, or an old copy.
func (m *machine) replaceDisk(d *disk) {
	m.crash()
	m.stats["disks lost"]++
	m.disk, m.oldDisk, m.wentBack = d, d.keys.Len() > 0, false
	m.badDisks |= 1 << (m.index % 64)
	// A copy may hold writes that were never synced.
	for _, value := range d.keys.Values() {
		m.holders[tagIn(value)] |= 1 << (m.index % 64)
	}
	m.tracef(m.Name, "LOSES ITS DISK, and gets one with %d keys", d.keys.Len())
	m.records = append(m.records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(m.now), End: history.Time(m.now)}})
}

// pause stops the process in its tracks, even within a turn.
func (m *machine) pause() (resume func()) {
	p := m.process
	if p == nil {
		return func() {}
	}
	m.tracef(m.Name, "PAUSES")
	p.pauses++
	pausedAt := m.now
	return func() {
		m.tracef(m.Name, "RESUMES")
		p.pauses--
		p.resumedAt, p.overslept = m.now, m.now-pausedAt
		p.scheduleTurn()
	}
}

func (m *machine) stallDisk() (free func()) {
	m.tracef(m.Name, "DISK STALLS")
	m.stalls++
	return func() {
		m.tracef(m.Name, "DISK GOES ON")
		if m.stalls--; m.stalls == 0 && m.stalledSync != nil {
			m.after(0, m.stalledSync)
			m.stalledSync = nil
		}
	}
}

func (p *process) alive() bool { return p.process == p }

// post hands the node an event in its next turn.
func (p *process) post(event func()) {
	if p.alive() {
		p.inbox = append(p.inbox, event)
		p.scheduleTurn()
	}
}

func (p *process) scheduleTurn() {
	if !p.turnDue {
		p.turnDue = true
		p.after(time.Microsecond+p.upTo(p.turnLag), func() {
			p.turnDue = false
			p.turn()
		})
	}
}

func (p *process) turn() {
	if !p.alive() || p.pauses > 0 {
		return
	}
	if p.awaitsCPU() {
		return
	}
	p.inTurn = true
	defer p.endWork(p.now)
	events := p.inbox
	p.inbox = nil
	for i, event := range events {
		p.work(eventCost)
		event()
		if p.alive() && p.nemesis.awaitsMidTurn() {
			p.node.Deliver()
		}
		p.nemesis.notice(p.machine, moment{midTurn: p.heard})
		if !p.alive() || p.pauses > 0 {
			p.inbox = append(events[i+1:], p.inbox...)
			return
		}
	}
	written := len(p.undo) // voters are stored as a turn ends
	wakeAt := p.node.EndTurn()
	if p.overslept = 0; !p.alive() {
		return
	}
	if p.paced {
		dozes := p.node.Gap() > 0
		p.node.SetPace(dozes, dozes)
	}
	p.followTime()
	p.checkVoters(written)
	mark := p.endTurn()
	p.wakeUpAt(wakeAt)
	if done := p.syncDone; done != nil {
		p.syncDone = nil
		p.after(p.diskLag+between(p.rand, p.syncTime/4, p.syncTime), func() { p.finishSync(mark, done) })
	}
	acted := moment{heard: p.heard, said: p.said}
	p.heard, p.said = 0, 0
	p.nemesis.notice(p.machine, acted)
}

func (p *process) wakeUpAt(at time.Duration) {
	if p.wakeAt > p.Now() && p.wakeAt <= at {
		return
	}
	p.wakeAt = at
	wait := time.Duration(float64(min(at-p.Now(), time.Hour)) / p.rate)
	p.after(max(wait, 0)+time.Microsecond, func() {
		if p.wakeAt == at {
			p.wakeAt = 0
			p.turn()
		}
	})
}

func (p *process) finishSync(mark int, done func()) {
	switch {
	case !p.alive():
	case p.stalls > 0:
		p.stalledSync = func() { p.finishSync(mark, done) }
	default:
		p.syncTo(mark)
		p.noteDurable(mark)
		p.post(func() {
			p.syncing = false
			p.tracef(p.Name, "synced")
			done()
		})
	}
}

func (p *process) mustBeInTurn() {
	if !p.inTurn {
		p.failf("%s used its world outside a turn", p.Name)
	}
}

// ask uses a running node at once, between its turns, for what only reads its knowledge.
func ask[T any](p *process, question func(*node.Node) T) T {
	was := p.inTurn
	p.inTurn = true
	defer func() { p.inTurn = was }()
	return question(p.node)
}

// Sync is part of env.Disk.
func (p *process) Sync(done func()) {
	p.mustBeInTurn()
	if p.syncing {
		p.failf("%s has two syncs in flight", p.Name)
	}
	p.syncing, p.syncDone = true, done
}

// Now is part of env.Clock.
func (p *process) Now() time.Duration { return p.bootedAt + time.Duration(float64(p.now)*p.rate) }

// Wall is part of env.Clock.
func (p *process) Wall() time.Time { return epoch.Add(p.now + p.skew) }

// Backlog is part of env.Host.
func (p *process) Backlog() time.Duration {
	if p.cpu == nil {
		return 0
	}
	return p.now - p.dueAt
}

// Condemn is part of env.Host.
func (p *process) Condemn(reason string) {
	m := p.machine
	if !m.oldDisk {
		p.failf("%s condemned a sound disk: %s", p.Name, reason)
	}
	p.stats["disks condemned"]++
	p.tracef(p.Name, "CONDEMNS ITS DISK: %s", reason)
	if p.node != nil {
		m.handIn(p.node.Salvage())
	}
	m.replaceDisk(newDisk())
	p.after(p.upTo(50*time.Millisecond), m.start)
}

// Watermark is part of env.Host.
func (p *process) Watermark() *env.Watermark { return &p.watermark }

// WentBack is part of env.OldDiskNote.
func (p *process) WentBack() bool { return p.wentBack }

// SetWentBack is part of env.OldDiskNote.
func (p *process) SetWentBack(wentBack bool) { p.wentBack = wentBack }

// PromiseLog is part of env.Host.
func (p *process) PromiseLog() *env.PromiseLog { return &p.promises }

// Health is part of env.Host.
func (p *process) Health(peer string, up bool) {
	if p.tracef(p.Name, "finds %s up: %v", peer, up); p.onHealth != nil {
		p.onHealth(peer, up)
	}
}

// Suspect implements liveness.Notifier.
func (p *process) Suspect(peer string, silent bool) {
	if p.tracef(p.Name, "suspects %s: %v", peer, silent); p.onSuspect != nil {
		p.onSuspect(peer, silent)
	}
}

// NoteCallers implements liveness.Notifier.
func (p *process) NoteCallers(peer string, players []call.PlayerHash) {
	if p.onCallers != nil {
		p.onCallers(peer, players)
	}
}

// Overslept implements liveness.Sleeper.
func (p *process) Overslept() time.Duration { return p.overslept }

// Divert implements liveness.Diverter.
func (p *process) Divert(d call.Diversion) {
	if p.tracef(p.Name, "diverts %+v", d); p.onDivert != nil {
		p.onDivert(d)
	}
}

// Answer is part of env.Host.
func (p *process) Answer(_ string, question []byte) []byte { return question }
