package mesh

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/node/wire"
)

// A node that starts from an old copy of its disk has forgotten votes, and can't tell. Its peers can:
// whoever relies on a vote first stores how far the voter's disk was synced. A restarted node shows itself
// to a peer before it says anything guarded to it, and gives up its disk if the peer saw more than the disk holds.

const introduceEvery = 100 * time.Millisecond

// introduceWithin is how long after its start a node holds back its readiness for a peer's word. That peer may be down.
const introduceWithin = 2 * time.Second

// testimony is what a node has stored about a peer's disk.
type testimony struct {
	incarnation uint32
	run         uint64
	mark        turn.Mark
	// Each run that is vouched for gets a new pass. Without it, a vote still in flight
	// from an earlier run could be counted after the testimony was given.
	pass, passRun uint64
}

func (t *testimony) Code(c *wire.Coder) {
	wire.Uint(c, &t.incarnation)
	wire.Fixed64(c, &t.run)
	wire.Uint(c, &t.mark)
	wire.Uint(c, &t.pass)
	wire.Fixed64(c, &t.passRun)
}

type standing struct {
	testimony testimony // ours, about the peer
	met       bool      // the testimony is on disk, even if it is empty
	claims    []claims
	unsaved   bool
	summons   Restart // that has yet to ask for the testimony, or zero
	diskless  bool    // it has been removed
	listed    bool    // among the awaited

	sighting, savedSighting sighting

	vouched, asked    bool // the peer, for us
	askedAt, neededAt time.Duration
	pass              uint64
	held              []byte
	vouchedAt         time.Duration
	cleared           bool // it has vouched, and the hearing since is over

	familiar  bool // an earlier run had met it, so a farewell may name it
	noted     bool // it has stored testimony of this run (farewell.go)
	notedBy   presence
	excused   bool     // it was away at the last run's farewell
	presentAs presence // or else answered so
	heardAs   presence // in this run's roll call
}

// owes reports whether the peer has yet to vouch for this run or, if it is familiar, to store testimony of it.
func (s *standing) owes() bool { return !s.vouched || s.familiar && !s.noted }

type introduce struct{}

func (*introduce) Kind() wire.Kind  { return wire.Introduce }
func (*introduce) Code(*wire.Coder) {}

type vouch struct {
	testimony
	sighting sighting
	claims   []Claim
}

func (*vouch) Kind() wire.Kind { return wire.Vouch }
func (v *vouch) Code(c *wire.Coder) {
	v.testimony.Code(c)
	v.sighting.Code(c)
	wire.Slice(c, &v.claims)
}

func (m *Mesh) startWitness() {
	m.Disk.Scan(keyspace.Witness.Start(), keyspace.Witness.End(), func(key, value []byte) bool {
		id, _ := keyspace.Split(key)
		p := m.peer(member.ID(id))
		p.met, p.familiar = true, true
		wire.MustDecode(value, &p.testimony)
		return true
	})
	Handle(m, func(from Sender, _ *introduce) {
		m.answersSummons(from)
		m.testify(from)
	})
	Handle(m, m.onVouch)
	m.introducedAt = m.Now() + introduceWithin
	// Ask now all whose word may be needed: by the time that it is, they may be out of reach.
	m.Await(m.firstMark, func() {
		for _, p := range m.known {
			if p.met {
				m.VouchedBy(p.id)
			}
		}
	})
}

// Introduced reports whether the peers of earlier runs have vouched for this one, or have had their time.
// Until then, stopping the next node of a rolling restart would leave the groups that the two share without either vote.
func (m *Mesh) Introduced() bool {
	if m.Fresh || m.Now() >= m.introducedAt {
		return true
	}
	if slices.ContainsFunc(m.known, func(p *peer) bool { return p.met && p.owes() && !p.excused && p.id != m.Self }) {
		return false
	}
	m.introducedAt = 0 // a peer that is met later takes nothing back
	return true
}

// AnyDisk stands for whichever incarnation a node has now.
const AnyDisk = math.MaxUint32

// SetDiskless records whether a node has been removed, and so has no disk whose word could come.
func (m *Mesh) SetDiskless(id member.ID, diskless bool) { m.peer(id).diskless = diskless }

// Meet remembers, for later runs, that a peer votes in a group with this node, and reports whether it has vouched or been retired.
func (m *Mesh) Meet(id member.ID, incarnation uint32) bool {
	p := m.peer(id)
	if !p.met && id != m.Self {
		p.met = true
		m.saveLater(p)
	}
	return m.Retired(id, incarnation) || incarnation == AnyDisk && p.diskless || m.Fresh || id == m.Self || m.ask(p)
}

// SharesWith reports whether this node has ever relied on the peer's disk.
func (m *Mesh) SharesWith(id member.ID) bool { return m.peer(id).testimony.mark > 0 }

// VouchedBy reports whether the peer has found nothing wrong with this disk, and asks it if it has yet to.
func (m *Mesh) VouchedBy(id member.ID) bool {
	if m.Fresh || id == m.Self {
		return true
	}
	p := m.peer(id)
	return p.vouched || m.ask(p)
}

// ask reports whether the peer owes nothing, and otherwise sees that it is asked.
func (m *Mesh) ask(p *peer) bool {
	if !p.owes() {
		return true
	}
	if p.neededAt = m.Now(); !p.asked {
		p.asked = true
		m.await(p)
		m.introduceTo(p)
	}
	return false
}

func (m *Mesh) introduceTo(p *peer) {
	p.askedAt = m.Now()
	m.Send(p.id, &introduce{})
}

func (m *Mesh) await(p *peer) {
	if !p.listed {
		p.listed = true
		m.awaited = append(m.awaited, p)
	}
}

// tickWitness asks again, for as long as a peer's word has been needed lately, or it is summoned.
func (m *Mesh) tickWitness() {
	now := m.Now()
	turn.Visit(&m.awaited, func(p *peer) bool {
		p.asked = p.asked && p.owes() && now-p.neededAt < time.Minute
		if p.listed = p.asked || m.summoned(p); p.listed && now-p.askedAt > introduceEvery && m.Up(p.id) {
			m.Probe(p.id)
			m.introduceTo(p)
		}
		return p.listed
	})
}

// Awaited lists the peers whose word was needed lately, and hasn't come.
func (m *Mesh) Awaited() []string {
	return m.names(func(p *peer) bool { return p.asked && p.owes() })
}

// current gives the testimony about the sender's incarnation, or nil if that has been replaced.
func (m *Mesh) current(from Sender) *testimony {
	t := &m.peer(from.ID).testimony
	if from.header.incarnation < t.incarnation {
		return nil
	}
	if from.header.incarnation > t.incarnation {
		*t = testimony{incarnation: from.header.incarnation}
	}
	return t
}

// Admits reports whether a sender's votes count.
func (m *Mesh) Admits(from Sender) bool {
	if from.ID == m.Self {
		return true
	}
	// A removed node may live on, and know of a group under a name that has since been born elsewhere.
	if from.header.incarnation > 0 && m.Retired(from.ID, from.header.incarnation) && !mutant.On("retired disk is heard") {
		return false
	}
	t := m.current(from)
	if t == nil || mutant.Zero("vote of an earlier run counts late", t.pass) > 0 && (t.pass != from.header.pass || t.passRun != from.Run) {
		m.testify(from)
		return false
	}
	return m.Incarnation > 0
}

func (m *Mesh) testify(from Sender) {
	if t := m.current(from); t != nil && t.passRun != from.Run {
		t.pass, t.passRun = t.pass+1, from.Run
		m.saveLater(m.peer(from.ID))
	}
	p := m.peer(from.ID)
	reply := &vouch{p.testimony, p.sighting, append(m.claimsOn(p), m.Pledges(p.id)...)}
	reply.passRun = from.Run
	m.Await(m.witnessed, func() { m.Send(from.ID, reply) })
}

func (m *Mesh) onVouch(from Sender, v *vouch) {
	// A disk that has yet to learn its incarnation can't tell whether the testimony is about it, and asks again.
	if v.passRun != m.Run || m.Incarnation == 0 && !m.Fresh {
		return
	}
	m.answersSummons(from)
	replaced := v.incarnation > m.Incarnation && m.Incarnation > 0
	if replaced || m.exposedBy(sighting{v.incarnation, v.run, v.mark}) || !m.Blind && m.exposedBy(mutant.Zero("sighting exposes nothing", v.sighting)) {
		m.OnOldDisk(fmt.Sprintf("%s has seen a later state of this node's disk", m.Name(from.ID)))
		return
	}
	m.dateClaims(from)
	// The peer drops its claims once it has testimony of this run, so they must be on disk first.
	m.Await(m.OnClaims(state.SeatID{Node: from.ID, Incarnation: from.header.incarnation}, v.claims), func() {
		p := m.peer(from.ID)
		if !p.vouched && !m.Fresh {
			p.vouchedAt, m.hearing.answered = m.Now(), append(m.hearing.answered, p)
		}
		p.vouched, p.pass = true, v.pass
		p.outbox, p.held = append(p.outbox, p.held...), nil
		m.enqueue(p, true)
		// A disk that has yet to join takes no note, and never Attests.
		if p.noted = p.noted || from.header.incarnation == 0; p.owes() {
			m.Send(p.id, &note{})
		}
	})
}

// Witness stores how far the sender's disk had got. Whatever relies on its message must await Witnessed.
func (m *Mesh) Witness(from Sender) {
	if from.ID == m.Self {
		return
	}
	if t := m.current(from); t != nil && from.header.mark > t.mark {
		t.run, t.mark = from.Run, from.header.mark
		m.saveLater(m.peer(from.ID))
	}
}

// Witnessed is the mark that covers all testimony.
func (m *Mesh) Witnessed() turn.Mark { return m.witnessed }

func (m *Mesh) saveLater(p *peer) {
	if m.witnessed = m.Unsynced(); !p.unsaved {
		p.unsaved = true
		m.unsaved = append(m.unsaved, p)
	}
}

// Save stores the testimony and the claims that this turn has changed. It ends each turn.
func (m *Mesh) Save() {
	for _, p := range m.unsaved {
		p.unsaved = false
		m.set(keyspace.Witness, uint64(p.id), &p.testimony)
		m.saveClaims(p)
	}
	m.unsaved = m.unsaved[:0]
}

func (m *Mesh) set(space keyspace.Space, n uint64, record wire.Value) {
	m.key, m.frame = space.AppendNumbered(m.key[:0], n, ""), m.coder.Append(m.frame[:0], record)
	m.Disk.Set(m.key, m.frame)
}
