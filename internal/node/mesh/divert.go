package mesh

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// No spare helps a call whose own entry is slow. So an edge that is much slower than its neighbours asks a share of its clients to use
// their next entry, and their groups follow. The share rises quickly and falls slowly, so that it can't flap (journal/diverting.md).
const (
	timesWorse    = 3 // than the neighbours: where all are slow, moving clients only adds work
	peersCompared = 5

	// A node that stalls is as bad for a few calls as for many, so all its own clients go. Its guests have nowhere better.
	stallsFrom, stallsUntil = 0.08, 0.02 // tardiness
	stallSeconds            = 3          // in a row
	stallRise, stallFall    = 50, 10     // percent, each second

	// A node whose calls queue needs to lose only some.
	queueEvery            = 200 * time.Millisecond
	queueFrom, queueUntil = 5 * time.Millisecond, 2 * time.Millisecond // mean waits
	queueRise, queueFall  = 10, 0.25                                   // percent, each period
	mostForQueue          = 80

	leastWork      = 8 // of recentWork: some 20 calls a second
	loadLingers    = 10 * time.Second
	briefDiversion = 1500 * time.Millisecond // which no group is worth moving for
	divertedLately = 5 * time.Minute
)

// Diverter is a Host that can pass a Diversion on to the node's clients.
type Diverter interface{ Divert(call.Diversion) }

type diversion struct {
	// Unready sends every client away, as before a stop or after a start. The node still serves those that come.
	Unready bool

	tardiness                 float64 // the share of this node's answers that its peers find late
	forStalls, forQueue       float64 // percent
	tardySeconds, wellSeconds int
	waited                    time.Duration // the sum of samples
	fullWork                  uint64        // recentWork, when calls last queued
	samples                   int
	recentWait                time.Duration
	queueAt, appraiseAt       time.Duration
	bulkCalls                 uint64 // in this period
	bulkAt, fullAt            time.Duration
	divertedAt                time.Duration
	told                      call.Diversion
}

// measured leaves out Unready.
func (d *diversion) measured() call.Diversion {
	return call.Diversion{Own: uint8(max(d.forStalls, d.forQueue)), Guests: uint8(d.forQueue)}
}

// Shunned reports whether a node is so slow that it has sent all its own clients away.
func (m *Mesh) Shunned(id member.ID) bool {
	if id == m.Self {
		return m.measured().Own == 100
	}
	return m.peer(id).saying(m.Now()).diverted == 100
}

// Diverting reports whether a peer has for some time been sending more of its clients away than this node is, and this one has room.
func (m *Mesh) Diverting(id member.ID) bool {
	p := m.peer(id)
	return p.saying(m.Now()).diverted > m.measured().Own && m.Now()-p.divertingSince > briefDiversion && m.OwnStrain < queueFrom
}

// DivertedLately reports whether a node's clients may be leaving it, or coming back.
func (m *Mesh) DivertedLately(id member.ID) bool {
	at := m.divertedAt
	if id != m.Self {
		at = m.peer(id).divertedAt
	}
	return at != 0 && m.Now()-at < divertedLately
}

// ConsiderDiverting takes a sample, each tick, of how long work is waiting for this node.
func (m *Mesh) ConsiderDiverting(wait time.Duration, overloaded bool) {
	now := m.Now()
	if overloaded {
		m.fullAt = now
	}
	m.waited, m.samples = m.waited+min(wait, 4*queueFrom), m.samples+1
	if now >= m.queueAt {
		if 4*m.bulkCalls > m.recentWork { // each is also a run
			m.bulkAt = now
		}
		m.bulkCalls = 0
		m.judgeQueue(m.waited / time.Duration(m.samples))
		m.queueAt, m.waited, m.samples = now+queueEvery, 0, 0
	}
	if now >= m.appraiseAt || m.measured().Own > 0 && m.told.Own == 0 {
		m.appraiseAt = now + appraiseEvery
		m.judgeStalls(now)
		m.appraise(now)
	}
	if m.measured().Own > 0 {
		m.divertedAt = now
	}
}

// NoteBulk hears of a call that is part of a bulk load.
func (m *Mesh) NoteBulk() { m.bulkCalls++ }

// Loading reports whether most of the node's calls have lately been a bulk load. That keeps it, and its voters, as busy as they can be.
func (m *Mesh) Loading() bool { return m.bulkAt != 0 && m.Now()-m.bulkAt < loadLingers }

// servesPlayers is false during a bulk load, whose groups belong where they are sent.
func (m *Mesh) servesPlayers() bool { return m.recentWork >= leastWork && !m.Loading() }

// alternatives are the nearest edges that are up, the standby first.
func (m *Mesh) alternatives() (near []*peer) {
	for _, id := range m.Geography.Neighbours() {
		if len(near) < peersCompared && m.Up(id) && m.RoundTrip(id) < (call.UsualAllowance-entryWork)/2 {
			near = append(near, m.peer(id))
		}
	}
	return near
}

// RecentWait is the mean of the last period's samples. Peers must hear of a queue as soon as this node acts on one.
func (m *Mesh) RecentWait() time.Duration { return m.recentWait }

// judgeQueue goes by the lesser of two periods, so that neighbours have had time to say if they have a queue too.
func (m *Mesh) judgeQueue(mean time.Duration) {
	wait := min(mean, m.recentWait)
	switch m.recentWait = mean; {
	case wait >= queueFrom && m.servesPlayers() && m.roomNearby(wait/timesWorse):
		m.forQueue, m.fullWork = min(m.forQueue+queueRise, mostForQueue), m.recentWork
	case mean < queueUntil && m.recentWork <= m.fullWork*2/3: // the rush is over
		m.forQueue = max(m.forQueue-queueRise/2, 0)
	case wait >= queueFrom || mean < queueUntil:
		m.forQueue = max(m.forQueue-queueFall, 0)
	}
}

// roomNearby reports whether the standby, and most other alternatives, have less than some strain.
func (m *Mesh) roomNearby(strain time.Duration) bool {
	near := m.alternatives()
	calm := slices.DeleteFunc(slices.Clone(near), func(p *peer) bool { return m.Strain(p.id) >= strain })
	return 2*len(calm) > len(near) && calm[0] == near[0]
}

func (m *Mesh) judgeStalls(now time.Duration) {
	standby := 1.0
	if m.tardiness >= stallsUntil && m.roomNearby(queueFrom) {
		standby = float64(m.alternatives()[0].saying(now).mine) / 1000
	}
	// A node whose turns are full is tardy too, but then its queue says how many must go.
	stalls := m.tardiness >= max(stallsFrom, timesWorse*standby) && m.servesPlayers() && (m.fullAt == 0 || now-m.fullAt > appraisalLasts)
	m.tardySeconds = inARow(m.tardySeconds, stalls)
	m.wellSeconds = inARow(m.wellSeconds, m.tardiness < max(stallsUntil, standby))
	if m.tardySeconds >= stallSeconds {
		m.forStalls = min(m.forStalls+stallRise, 100)
	} else if m.wellSeconds >= stallSeconds {
		m.forStalls = max(m.forStalls-stallFall, 0)
	}
}

func inARow(before int, again bool) int {
	if again {
		return before + 1
	}
	return 0
}

// tellDiversion rounds the shares up to tenths, since each change is a write to every socket.
func (m *Mesh) tellDiversion() {
	d := m.measured()
	if d = (call.Diversion{Own: (d.Own + 9) / 10 * 10, Guests: (d.Guests + 9) / 10 * 10}); m.Unready {
		d = call.Diversion{Own: 100, Guests: 100}
	}
	if host, can := m.Host.(Diverter); can && d != m.told {
		if d.Own == 0 || m.told.Own == 0 {
			m.Log.Info("the diverting of clients has changed", "percent", d.Own, "tardiness", m.tardiness)
		}
		m.told = d
		host.Divert(d)
	}
}
