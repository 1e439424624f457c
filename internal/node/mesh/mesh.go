// Package mesh is a node's view of its peers: it batches messages into frames, judges who is up,
// and keeps old copies of disks from speaking.
package mesh

import (
	"context"
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

const (
	frameBytes = 256 << 10 // a fuller outbox is sent without waiting for the turn's end
	heldBytes  = 1 << 20   // of messages kept for a peer that has yet to vouch
)

// Geography says whom to watch and measure. The placement planner is one.
type Geography interface {
	Observe(peer member.ID, roundTrip time.Duration)
	RoundTrip(a, b member.ID) time.Duration
	Neighbours() []member.ID
	Watchers(of member.ID) []member.ID
	Watched() []member.ID
	Audience(of member.ID) []member.ID
}

// Mesh connects one node to the others.
type Mesh struct {
	*turn.Turns
	// Allowance is the time that the most urgent function's calls have. Zero stands for the usual.
	Allowance time.Duration
	*rollback.Guard
	frames.Inbox
	Self      member.ID
	Regional  bool
	Geography Geography

	// Every frame tells its receiver these.
	CatalogVersion uint64
	Pressed        bool
	OwnStrain      time.Duration

	OnCatalog func(peer member.ID, version uint64)
	OnVerdict func(peer member.ID, up bool)
	OnGap     func(peer member.ID) // a frame has come before an earlier one, which is probably lost
	Verdicts  uint64
	Frames    uint64 // received

	firstMark turn.Mark
	peers     map[member.ID]*peer
	known     []*peer // in a fixed order, for replayable runs
	queued    []*peer
	frame     []byte // scratch
	coder     wire.Coder
	tracing   bool
	loss      lossRate

	health
	clock
	recent [256]*peer // by the last byte of their IDs
}

type peer struct {
	id              member.ID
	name            string
	outbox          []byte
	held            []byte // until it has vouched
	pass            uint64 // that it then gave
	queued, urgent  bool
	flushAt         time.Duration // see PostBy
	framesSent      uint64
	run             uint64 // as of its last frame
	loss            lossRate
	trip, tripUntil time.Duration
	seen            repeats
	pressed         bool
	strain          uint8 // ms
	liveness
	following
}

// Names from the mesh's parts.
type (
	Sender = frames.Sender
	Claim  = rollback.Claim
)

type header struct {
	version     uint8
	incarnation uint32
	run         uint64
	number      uint64 // among the prompt frames of this run to this peer
	mark        turn.Mark
	pass        uint64
	catalog     uint64
	pressed     bool
	strain      uint8
	doubled     bool   // the frame goes by both lanes
	onlyFor     uint64 // the run that may take it then, or a call could run once on each side of a restart
	promise     uint8  // ms within which another frame will follow, or zero
}

func (h *header) Code(c *wire.Coder) {
	wire.Uint(c, &h.version)
	wire.Uint(c, &h.incarnation)
	wire.Fixed64(c, &h.run)
	wire.Uint(c, &h.number)
	wire.Uint(c, &h.mark)
	wire.Uint(c, &h.pass)
	wire.Uint(c, &h.catalog)
	if wire.Flags(c, &h.pressed, &h.doubled); h.doubled {
		wire.Fixed64(c, &h.onlyFor)
	}
	wire.Uint(c, &h.strain)
	wire.Uint(c, &h.promise)
}

// New makes the mesh of the named node. The caller sets its Geography and callbacks before the turn ends.
func New(t *turn.Turns, name string) *Mesh {
	m := &Mesh{Turns: t, Self: member.IDOf(name), peers: map[member.ID]*peer{}, firstMark: t.Dirty()}
	m.peer(m.Self).name = name
	m.tracing = t.Log.Enabled(context.Background(), LevelTrace)
	m.startHealth()
	m.openClock()
	m.Guard = rollback.New(t, m.Self, m, &m.Inbox)
	Handle(m, m.onGoodbye)
	if m.tracing {
		m.Trace = func(from member.ID, msg wire.Message) { m.trace("<-", from, msg) }
	}
	return m
}

// Handle routes one kind of message to f.
func Handle[M any, P frames.Message[M]](m *Mesh, f func(Sender, P)) { frames.Handle(&m.Inbox, f) }

// HandleInPlace is Handle for an f that doesn't keep the message, though it may keep the slices in it.
func HandleInPlace[M any, P frames.Message[M]](m *Mesh, f func(Sender, P)) {
	frames.HandleInPlace(&m.Inbox, f)
}

// peer is asked some fifty times a call, for the same few nodes.
func (m *Mesh) peer(id member.ID) *peer {
	if p := m.recent[uint8(id)]; p != nil && p.id == id {
		return p
	}
	p := m.peers[id]
	if p == nil {
		p = &peer{id: id}
		m.peers[id] = p
		m.known = append(m.known, p)
	}
	m.recent[uint8(id)] = p
	return p
}

// Learn makes a peer reachable.
func (m *Mesh) Learn(name, address string) {
	m.peer(member.IDOf(name)).name = name
	m.Network.Learn(name, address)
}

// Near implements rollback.Network.
func (m *Mesh) Near() []member.ID {
	return slices.Concat(m.Geography.Watchers(m.Self), m.Geography.Neighbours())
}

// Release implements rollback.Network.
func (m *Mesh) Release(to member.ID, pass uint64) {
	p := m.peer(to)
	p.pass, p.outbox, p.held = pass, append(p.outbox, p.held...), nil
	m.enqueue(p, true)
}

// Name gives a peer's name, or "" if it isn't known.
func (m *Mesh) Name(id member.ID) string {
	if p := m.peers[id]; p != nil {
		return p.name
	}
	return ""
}

// RoundTrip is the expected round trip to a peer. A call asks a dozen times, so it is worked out once a tick.
func (m *Mesh) RoundTrip(to member.ID) time.Duration {
	p := m.peer(to)
	if now := m.Now(); now >= p.tripUntil {
		p.trip, p.tripUntil = m.Geography.RoundTrip(m.Self, to), now+turn.Tick
	}
	return p.trip
}

// Strain is how long work lately waited at a peer, as of its last frame.
func (m *Mesh) Strain(id member.ID) time.Duration {
	return time.Duration(m.peer(id).strain) * time.Millisecond
}

// Send sends a message at the end of this turn. A node may send to itself.
func (m *Mesh) Send(to member.ID, msg wire.Message) { m.Post(to, msg, false) }

// Post is Send, but a lazy message may wait for turn.Leisure, to share a frame and a wake-up with others.
func (m *Mesh) Post(to member.ID, msg wire.Message, lazy bool) {
	p := m.peer(to)
	if p.pass == 0 && msg.Kind().Guarded() && !m.VouchedBy(to) {
		if len(p.held) < heldBytes {
			p.held = m.appendMessage(p.held, msg)
		}
		return
	}
	m.trace("->", to, msg)
	p.outbox = m.appendMessage(p.outbox, msg)
	m.enqueue(p, !lazy || to == m.Self)
	if len(p.outbox) > frameBytes {
		m.flush(p)
	}
}

// SendBulk sends a large message in a frame of its own, which yields to all others.
func (m *Mesh) SendBulk(to member.ID, msg wire.Message) {
	if to == m.Self || !m.VouchedBy(to) {
		m.Send(to, msg)
		return
	}
	m.trace("=>", to, msg)
	m.transmit(m.peer(to), env.Bulk, m.appendMessage(nil, msg))
}

func (m *Mesh) appendMessage(buf []byte, msg wire.Message) []byte {
	return m.coder.Append(append(buf, byte(msg.Kind())), msg)
}

func (m *Mesh) enqueue(p *peer, urgent bool) {
	p.urgent = p.urgent || urgent
	if !p.queued {
		p.queued = true
		m.queued = append(m.queued, p)
	}
}

// Flush sends the urgent outboxes.
func (m *Mesh) Flush() {
	kept := m.queued[:0]
	for _, p := range m.queued {
		if p.urgent || m.NearlyDue(p.flushAt) {
			m.flush(p)
			p.queued, p.urgent = false, false
		} else {
			kept = append(kept, p)
		}
	}
	m.queued = kept
}

func (m *Mesh) flush(p *peer) {
	messages := p.outbox
	p.flushAt = 0
	if p.id == m.Self {
		p.outbox = nil
		m.Later(func() { m.dispatch(Sender{ID: m.Self, Run: m.Run}, messages) })
		return
	}
	m.transmit(p, env.Prompt, messages)
	if p.outbox = messages[:0]; cap(messages) > 64<<10 {
		p.outbox = nil
	}
}

// Started reports whether the disk knows of this run. No frame leaves before, or a peer could later name a run that the disk never saw.
func (m *Mesh) Started() bool { return m.Synced() >= m.firstMark }

func (m *Mesh) transmit(p *peer, lane env.Lane, messages []byte) {
	if p.name == "" || !m.Started() {
		return
	}
	h := header{
		version: wire.Version, incarnation: m.Incarnation, run: m.Run, mark: m.Synced(), pass: p.pass, catalog: m.CatalogVersion,
		pressed: m.Pressed, strain: uint8(min(m.OwnStrain.Milliseconds(), 255)), promise: m.promiseTo(p),
	}
	if mutant.On("announce an unsynced mark") {
		h.mark = m.Unsynced()
	}
	if lane == env.Prompt {
		p.framesSent++
		h.number, p.spokenAt = p.framesSent, m.Now()
		if p.framesSent%lossSample == 0 {
			m.sampleLoss(p)
		}
		h.doubled, h.onlyFor = m.doubles(p, len(messages)), p.run
	}
	c := wire.Writing(m.frame[:0])
	h.Code(&c)
	m.frame = append(c.Written(), messages...)
	m.Network.Send(p.name, lane, m.frame)
	if h.doubled {
		m.Network.Send(p.name, env.Bulk, m.frame)
	}
	if cap(m.frame) > 2*frameBytes {
		m.frame = nil
	}
}

// Receive handles a frame from an authenticated peer.
func (m *Mesh) Receive(from string, frame []byte) {
	var h header
	c := wire.Reading(frame)
	h.Code(&c)
	messages, ok := c.Rest()
	if !ok || h.version != wire.Version {
		m.Log.Warn("ignoring a frame of an unknown format", "peer", from)
		return
	}
	p := m.peer(member.IDOf(from))
	if p.name == "" {
		p.name = from
	}
	if p.name != from || p.id == m.Self {
		m.Log.Error("two nodes have the same name or ID: rename one", "peer", from, "other", p.name)
		return
	}
	if m.stopped() {
		return
	}
	m.Frames++
	if p.run = h.run; h.doubled && h.onlyFor != m.Run && !mutant.On("doubled frame reaches two runs") {
		m.enqueue(p, true) // which names this run
		return
	}
	skips := p.seen.skips(h.run, h.number)
	repeated := h.number > 0 && p.seen.repeated(h.run, h.number)
	if repeated && h.doubled {
		return
	}
	p.pressed, p.strain = h.pressed, h.strain
	sender := Sender{ID: p.id, Incarnation: h.incarnation, Run: h.run, Pass: h.pass, Synced: h.mark, Repeated: repeated}
	m.Sight(sender)
	m.heardFrom(p)
	m.notePromise(p, h.promise)
	if h.catalog > m.CatalogVersion {
		m.OnCatalog(p.id, h.catalog)
	}
	if m.OnGap != nil && skips {
		m.OnGap(p.id)
	}
	m.dispatch(sender, messages)
}

func (m *Mesh) dispatch(from Sender, messages []byte) {
	if err := m.Dispatch(from, messages); err != nil {
		m.Log.Warn("ignoring a malformed message", "peer", m.Name(from.ID), "cause", err)
	}
}

// Tick does the mesh's timed work, and makes lazy messages due.
func (m *Mesh) Tick() {
	m.tickHealth()
	m.tickClock()
	m.Guard.Tick()
	if m.ticks%uint64(turn.Leisure/turn.Tick) == 0 || m.Resting() {
		m.EndLeisure()
		for _, p := range m.queued {
			p.urgent = p.urgent || len(p.outbox) > 0
		}
	}
}
