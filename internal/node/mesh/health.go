package mesh

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

// Verdicts only steer traffic and start takeovers, so they may be wrong, and can be fast.
const (
	silence      = 2*turn.Tick + 3*turn.Tick/5
	probeGrace   = 20 * time.Millisecond  // beyond the round trip
	checkGrace   = 5 * time.Millisecond   // the same, for a peer that is known to be silent
	lateLimit    = 700 * time.Millisecond // a later answer tells of an outage, not of a slow machine
	recheckEvery = 500 * time.Millisecond
	settling     = 1500 * time.Millisecond // a node that is back takes at most this long to learn what it missed
	lostAfter    = 35 * time.Second
	falseAlarm   = 600 * time.Millisecond // a peer that is back this soon was only slow
	startTicks   = 200                    // in which a new node measures quickly
	maxCaution   = 2 * time.Second
	diskStall    = time.Second // a node whose sync takes longer plays dead, so that its groups go elsewhere
)

type health struct {
	rest
	pulse
	diversion
	// Cold keeps a node that has just started down at the peers that have found it so, until it could serve a call at once.
	Cold       bool
	lastHeard  time.Duration
	isolatedAt time.Duration
	lastLate   struct {
		peer member.ID
		by   time.Duration
	}
	checked   []*peer       // whose verdicts won't wait for a tick
	wakeAt    time.Duration // as Judge last asked
	ticks     uint64
	slack     time.Duration // how late healthy nodes have been lately, this one included
	caution   time.Duration // grows with each false alarm: takeovers add load, so they must not feed on it
	troubled  []*peer       // probed, down or settling
	isolated  bool
	backAt    time.Duration // when this node last returned from isolation or a pause
	announced bool          // the host believes that this node is up
}

type liveness struct {
	heard, spokenAt, restsUntil time.Duration
	probedAt, pingedAt, judgeAt time.Duration
	pingFrame                   uint64 // the number of the frame with the last ping
	changedAt, settledAt        time.Duration
	nextFrame, answer           deadline // by its pulse, and of a check
	tail                        tail
	appraised
	caution time.Duration // as of changedAt; grows with each short outage, so that a peer can't flap

	probed, down, settling     bool
	seconded                   bool // another node finds it silent too, so this one isn't the one cut off
	denounced                  bool // this node has warned the neighbours, and owes them its verdict
	promised                   bool // its last frame did another
	unhurried                  bool // this node has been warned of it, as a bystander
	watched, warned            bool
	troubled, pulsing, checked bool // it is in the list of that name
}

type ping struct{ sent time.Duration }

func (*ping) Kind() wire.Kind      { return wire.Ping }
func (p *ping) Code(c *wire.Coder) { wire.Int(c, &p.sent) }

type pong struct {
	sent time.Duration
	wall int64 // zero from an edge
	cold bool  // see Mesh.Cold
}

func (*pong) Kind() wire.Kind { return wire.Pong }
func (p *pong) Code(c *wire.Coder) {
	wire.Int(c, &p.sent)
	wire.Int(c, &p.wall)
	wire.Flags(c, &p.cold)
}

func (m *Mesh) startHealth() {
	m.startRest()
	m.lastHeard, m.announced = m.Now(), true
	m.backAt = m.Now() - settling
	Handle(m, func(from Sender, p *ping) {
		if m.Stalled() < diskStall {
			reply := &pong{sent: p.sent, cold: m.Cold}
			if m.Regional {
				reply.wall = m.Clock.Wall().UnixMilli()
			}
			m.Send(from.ID, reply)
		}
	})
	Handle(m, m.onPong)
	Handle(m, m.onSuspect)
	Handle(m, m.onFollow)
	HandleInPlace(m, m.onAppraisal)
}

// Up reports whether a node is believed to be in reach.
func (m *Mesh) Up(id member.ID) bool { return id == m.Self || !m.isolated && !m.peer(id).down }

// Steady is Up, for long enough that the node knows which groups it still owns.
func (m *Mesh) Steady(id member.ID) bool {
	if id == m.Self {
		return m.announced
	}
	return m.Up(id) && !m.peer(id).settling
}

// Lost reports whether a node has been down for so long that its seats should be replaced.
func (m *Mesh) Lost(id member.ID) bool {
	p := m.peer(id)
	return p.down && !m.isolated && m.Now()-p.changedAt > lostAfter
}

// Full reports whether a node is under pressure, or is a peer that is too slow to be given groups.
func (m *Mesh) Full(id member.ID) bool {
	if id == m.Self {
		return m.Pressed
	}
	return m.peer(id).pressed || m.Shunned(id)
}

// Isolated reports whether this node hears from no other.
func (m *Mesh) Isolated() bool { return m.isolated }

// IsolatedFor is how long it has been so.
func (m *Mesh) IsolatedFor() time.Duration {
	if !m.isolated {
		return 0
	}
	return m.Now() - m.isolatedAt
}

// Down lists the peers that are out of reach.
func (m *Mesh) Down() []string { return m.names(func(p *peer) bool { return p.down }) }

func (m *Mesh) names(of func(*peer) bool) (names []string) {
	for _, p := range m.known {
		if of(p) && p.name != "" {
			names = append(names, p.name)
		}
	}
	return names
}

// Patience is how long a peer's answer may take before something is probably wrong.
func (m *Mesh) Patience(id member.ID) time.Duration {
	return m.RoundTrip(id)*3/2 + probeGrace + m.Slack()
}

// Slack is how much lateness must be put down to busy machines just now.
func (m *Mesh) Slack() time.Duration { return m.slack + m.caution }

// HedgeGrace is how long beyond its round trip a peer may keep a caller waiting before others are asked too.
// A node whose own work queues would only add to its load by asking. A peer may have to wait out one sync before it starts another.
// Its disk is taken to be like this node's, since one that is slower is worth going round.
func (m *Mesh) HedgeGrace() time.Duration {
	return max(1500*time.Microsecond+2*m.SyncTime, 2500*time.Microsecond) + m.Pace + 2*m.OwnStrain
}

func (p *peer) cautionAt(now time.Duration) time.Duration {
	const halfLife = 10 * time.Second
	return p.caution >> min((now-p.changedAt)/halfLife, 62)
}

// leeway is the patience that one peer has earned, by flapping or by saying that it is busy. Its longest turns are several times its mean wait.
func (m *Mesh) leeway(p *peer) time.Duration {
	const usualStrain = 2 * time.Millisecond
	return p.cautionAt(m.Now()) + 4*max(m.Strain(p.id)-usualStrain, 0)
}

// Probe starts to find out whether a peer is up. It bears as long a silence as a watcher would, or any long turn that it met would be an outage.
func (m *Mesh) Probe(id member.ID) {
	p := m.peer(id)
	if id == m.Self || p.probed || p.down {
		return
	}
	p.probed, p.probedAt, p.seconded, p.denounced = true, m.Now(), false, false
	p.judgeAt = p.probedAt + silence + m.Patience(id) + m.leeway(p)
	m.ping(p)
	if !p.troubled {
		p.troubled = true
		m.troubled = append(m.troubled, p)
	}
}

// check is Probe for a peer that has already been silent for long. Any frame from it makes this an ordinary probe again.
func (m *Mesh) check(p *peer) {
	if m.Probe(p.id); !p.probed || p.answer.at != 0 {
		return
	}
	now := m.Now()
	if p.pingedAt < now {
		m.ping(p)
	}
	p.answer.at = now + m.RoundTrip(p.id)*3/2 + checkGrace + (m.Slack()+m.leeway(p))/2
	if p.promised { // and so has allowed for its own stalls. Other peers' false alarms say nothing of it
		p.answer.at -= m.caution / 2
	}
	if !p.checked {
		p.checked, m.checked = true, append(m.checked, p)
	}
	m.warnFollowers(p)
}

// Judge does what can't wait for a tick: pulses, warnings and verdicts. It returns when it is next needed, or zero.
func (m *Mesh) Judge() time.Duration {
	now := m.Now()
	if m.wakeAt != 0 {
		m.noteHiccup(now - m.wakeAt)
	}
	m.wakeAt = sooner(m.keepPulse(now), m.feelPulses(now))
	turn.Visit(&m.checked, func(p *peer) bool {
		if p.answer.missed(now) {
			if p.answer, p.judgeAt = (deadline{}), now; p.probed {
				m.judge(p, now)
			}
		}
		m.wakeAt, p.checked = sooner(m.wakeAt, p.answer.at), p.answer.at != 0
		return p.checked
	})
	return m.wakeAt
}

func (m *Mesh) ping(p *peer) {
	p.pingedAt, p.pingFrame = m.Now(), p.framesSent+1
	m.Send(p.id, &ping{p.pingedAt})
}

func (m *Mesh) heardFrom(p *peer) {
	now := m.Now()
	p.heard, p.warned, p.unhurried, p.answer, m.lastHeard = now, false, false, deadline{}, now
	m.VouchedBy(p.id) // it may be a fellow voter one day, or be one that an old disk has forgotten
	if m.isolated {
		m.isolated = false
		m.cameBack(now)
	}
	// Only an answer proves that the link works both ways.
	if p.down && now-p.pingedAt > turn.Tick {
		m.ping(p)
	}
}

func (m *Mesh) onPong(from Sender, reply *pong) {
	p, now := m.peer(from.ID), m.Now()
	if took := now - reply.sent; took >= 0 && took < lateLimit && reply.sent >= max(m.backAt, p.changedAt) && !p.down {
		m.noteLateness(p.id, took-m.RoundTrip(p.id))
		m.Geography.Observe(p.id, took)
		if reply.wall != 0 {
			m.compareClocks(p.id, time.UnixMilli(reply.wall).Add(took/2))
		}
	}
	p.probed = false
	if p.down && !reply.cold {
		out := now - p.changedAt
		if out < falseAlarm {
			m.caution = min(m.caution*5/4+turn.Tick/2, maxCaution)
		}
		if p.caution = p.cautionAt(now); out < settling {
			p.caution = min(2*p.caution+turn.Tick/2, maxCaution)
		}
		// A short outage leaves little to learn, and that is what makes a false verdict cheap.
		p.down, p.settling, p.changedAt, p.settledAt = false, true, now, now+min(out, settling)
		m.Log.Info("peer is back", "peer", p.name)
		m.OnVerdict(p.id, true)
	}
}

// noteLateness raises the slack only for what two peers in a row show: one alone may be failing.
func (m *Mesh) noteLateness(id member.ID, late time.Duration) {
	if id != m.lastLate.peer {
		m.slack = max(m.slack, min(late, m.lastLate.by))
	}
	m.lastLate.peer, m.lastLate.by = id, late
}

// cameBack discounts the silence that this node itself caused, and tells its neighbours.
func (m *Mesh) cameBack(now time.Duration) {
	m.backAt, m.lastHeard = now, now
	for _, p := range m.known {
		p.heard, p.warned, p.probedAt, p.judgeAt = now, false, now, now+m.Patience(m.Self)+lateLimit/4
		p.nextFrame, p.answer = deadline{}, deadline{}
	}
	for _, id := range m.Geography.Audience(m.Self) {
		m.enqueue(m.peer(id), true)
	}
}

func (m *Mesh) tickHealth() {
	now := m.Now()
	late := now - m.tickAt
	if late > lateLimit {
		m.announce(false)
		m.cameBack(now)
	} else {
		m.slack = max(m.slack-m.slack/32, late)
		for _, p := range m.troubled {
			p.judgeAt += max(late-turn.Tick/5, 0) // its answer may be waiting to be read
		}
	}
	m.caution -= m.caution / 256
	m.ticks++
	if !m.isolated && now-m.backAt >= settling {
		m.announce(true)
	}
	if m.tickRest(now); !m.Resting() {
		m.beat(now)
	}
	m.tickPulse(late)
	m.watch(now)
	m.measure()
	m.judgeAll(now)
	m.tellDiversion()
}

func (m *Mesh) judgeAll(now time.Duration) {
	turn.Visit(&m.troubled, func(p *peer) bool {
		m.judge(p, now)
		p.troubled = p.probed || p.down || p.settling
		return p.troubled
	})
}

func (m *Mesh) announce(up bool) {
	if m.announced != up {
		m.announced = up
		m.Host.Health(m.Name(m.Self), up)
	}
}

func (m *Mesh) findDown(p *peer, now time.Duration) {
	p.caution = p.cautionAt(now)
	p.probed, p.settling, p.down, p.changedAt = false, false, true, now
	m.Verdicts++
	m.Log.Info("peer is out of reach", "peer", p.name, "silent", now-p.heard, "asked", now-p.probedAt, "slack", m.Slack())
	if p.denounced {
		m.tell(&suspect{p.id, true})
	}
	m.Host.Health(p.name, false)
	m.OnVerdict(p.id, false)
}

func (m *Mesh) judge(p *peer, now time.Duration) {
	switch {
	case p.down:
		if now-p.pingedAt > recheckEvery {
			m.ping(p)
		}
	case p.probed && now < p.judgeAt:
		if p.unhurried && p.framesSent > p.pingFrame {
			m.check(p) // this node was a bystander, and now has business there
		}
		if now-p.pingedAt > (now-p.probedAt)/4 {
			m.ping(p)
		}
	case p.probed && (m.lastHeard > p.probedAt || p.seconded):
		m.findDown(p, now)
	case p.probed: // nobody at all has spoken since
		if m.stir(); now-max(m.lastHeard, m.wokeAt) > silence+m.Patience(p.id) && !m.isolated {
			m.isolated, m.isolatedAt = true, now
			m.Log.Warn("no peer is in reach")
			m.announce(false)
		}
		if now-p.pingedAt > 3*turn.Tick {
			m.ping(p)
		}
	}
	if p.settling && now >= p.settledAt {
		p.settling = false
		m.Host.Health(p.name, true)
	}
}
