package mesh

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

// Two watchers hear from a node, in turn, one every tick. When one doesn't, it warns the node's neighbours, and each asks for itself.

type suspect struct {
	node member.ID
	down bool // the sender has since had no answer either
}

func (*suspect) Kind() wire.Kind { return wire.Suspect }
func (s *suspect) Code(c *wire.Coder) {
	wire.Fixed32(c, &s.node)
	wire.Flags(c, &s.down)
}

func (m *Mesh) beat(now time.Duration) {
	for i, id := range m.Geography.Watchers(m.Self) {
		p := m.peer(id)
		if now-m.lastHeard > silence+m.caution {
			m.Probe(id)
		}
		if (m.ticks+uint64(i))%2 == 0 && now-p.spokenAt > turn.Tick/2 && !m.isolated && m.Stalled() < diskStall {
			m.flush(p)
		}
	}
}

func (m *Mesh) watch(now time.Duration) {
	for _, id := range m.Geography.Watched() {
		p := m.peer(id)
		if !p.watched {
			p.watched, p.heard = true, now
		}
		if !p.warned && now-max(p.heard, p.restsUntil) > silence+m.Slack()+m.leeway(p) {
			p.warned = true
			m.warn(p)
		}
	}
}

// warn has all who may wait on a silent peer check it.
func (m *Mesh) warn(p *peer) {
	m.check(p)
	p.denounced = true
	m.tell(&suspect{node: p.id})
}

func (m *Mesh) tell(s *suspect) {
	for _, neighbour := range m.Geography.Audience(s.node) {
		if neighbour != m.Self {
			m.Send(neighbour, s)
		}
	}
}

func (m *Mesh) onSuspect(from Sender, s *suspect) {
	m.stir()
	p, now := m.peer(s.node), m.Now()
	// The sender's calls follow its verdict, and mustn't be passed on to the silent node.
	if s.down && p.probed && p.answer.at != 0 && now-p.pingedAt > m.RoundTrip(p.id)+time.Millisecond {
		m.findDown(p, now)
	}
	if s.down {
		return
	}
	if p.unhurried = p.unhurried || m.bystander(p); p.unhurried {
		m.Probe(p.id)
	} else {
		m.check(p)
	}
	p.seconded = true
	m.enqueue(m.peer(from.ID), true) // shows the watcher that it isn't the one cut off
}

// bystander reports whether nothing here waits on a peer, so that its verdict can outwait a stall. Most of a node's audience are such.
func (m *Mesh) bystander(p *peer) bool {
	const quiet = 250 * time.Millisecond
	now := m.Now()
	return now-p.spokenAt > quiet && now > p.followAt && len(p.followers) == 0 && !m.isClose(p)
}

// measure probes neighbours and partners in rotation: quickly at first, then four a second whatever the cluster's size.
func (m *Mesh) measure() {
	const period = 10
	n := m.ticks
	if n > startTicks {
		if n%period != 0 {
			return
		}
		n /= period
		if p := m.known[n/2%uint64(len(m.known))]; n%2 == 0 && m.SharesWith(p.id) {
			m.Probe(p.id)
			return
		}
		n /= 2
	}
	if neighbours := m.Geography.Neighbours(); len(neighbours) > 0 {
		m.Probe(neighbours[n%uint64(len(neighbours))])
	}
}
