package mesh

import (
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/wire"
)

// A node that stops cleanly ends its disk with a farewell, which names the peers that were away. The disk then holds all that
// they can have seen, so the next run needs no word from them. But a copy has the farewell too, and another run may have used it.
// So no run votes until the voters that were present have stored testimony of it, and any one of them then exposes the copy.

type farewell struct{ peers []attendance }

type attendance struct {
	peer     member.ID
	presence // zero if the peer was away
}

// presence is the disk that has answered, and its run. A peer that is still in that run has not been put back since.
type presence struct {
	disk uint32
	run  uint64
}

func (f *farewell) Code(c *wire.Coder) { wire.Slice(c, &f.peers) }

func (a *attendance) Code(c *wire.Coder) {
	wire.Fixed32(c, &a.peer)
	wire.Uint(c, &a.disk)
	wire.Fixed64(c, &a.run)
}

// note asks a peer that has vouched for this run to store testimony of it, or says that it has.
type note struct{ stored bool }

func (*note) Kind() wire.Kind      { return wire.Note }
func (n *note) Code(c *wire.Coder) { wire.Flags(c, &n.stored) }

// goodbye spares a peer the wait for a verdict.
type goodbye struct{}

func (*goodbye) Kind() wire.Kind  { return wire.Goodbye }
func (*goodbye) Code(*wire.Coder) {}

// openFarewell uses the farewell up. No frame leaves before that is durable.
func (m *Mesh) openFarewell() {
	Handle(m, m.onNote)
	Handle(m, m.onGoodbye)
	value, ok := m.Disk.Get(keyspace.Farewell.Start())
	if !ok {
		return
	}
	var last farewell
	wire.MustDecode(value, &last)
	for _, a := range last.peers {
		p := m.peer(a.peer)
		p.excused, p.presentAs = a.disk == 0 && (!m.copied || mutant.On("copied farewell excuses")), a.presence
	}
	if !mutant.On("farewell outlasts its run") {
		m.Disk.Delete(keyspace.Farewell.Start())
	}
}

func (m *Mesh) onNote(from Sender, n *note) {
	if !mutant.On("run leaves no trace") {
		m.Witness(from)
	}
	if n.stored {
		p := m.peer(from.ID)
		p.heardAs = presence{from.header.incarnation, from.Run}
		if !p.noted || p.notedBy.disk != p.heardAs.disk {
			p.noted, p.notedBy = true, p.heardAs
		}
		return
	}
	m.Await(m.witnessed, func() { m.Send(from.ID, &note{stored: true}) })
}

func (m *Mesh) onGoodbye(from Sender, _ *goodbye) {
	if p := m.peer(from.ID); !p.down {
		m.Probe(p.id) // which lists it among those that are tried again
		m.findDown(p, m.Now())
	}
}

// Excused reports whether a peer was away when the last run stopped cleanly. That stands in for its word only beside a seat that Attests.
func (m *Mesh) Excused(id member.ID) bool { return m.peer(id).excused }

// Attests reports whether a seat's disk was present at the last farewell, and has seen no run since but this one.
func (m *Mesh) Attests(seat state.SeatID) bool {
	p := m.peer(seat.Node)
	return p.noted && p.notedBy.disk == seat.Incarnation && (p.presentAs.disk == seat.Incarnation && p.credible() || mutant.On("new disk attests"))
}

// credible is false, until the hearing is over, of a peer that has restarted since the roll call: its disk may have gone back with this one.
func (s *standing) credible() bool {
	return s.notedBy.run == s.presentAs.run || s.cleared || mutant.On("restarted peer attests at once")
}

// CallRoll has every fellow voter store testimony of this run, ahead of Stop. Any that does then exposes a disk which has never met it.
func (m *Mesh) CallRoll() {
	m.Leaving = true
	for _, p := range m.known {
		if p.heardAs = (presence{}); p.met && !p.diskless {
			m.Probe(p.id)
			m.Await(m.witnessed, func() { m.Send(p.id, &note{}) })
		}
	}
}

// RollCalled reports whether every fellow voter has answered, or is thought to be down.
func (m *Mesh) RollCalled() bool {
	for _, p := range m.known {
		if p.met && p.heardAs.disk == 0 && !p.diskless && m.Up(p.id) {
			return false
		}
	}
	return true
}

// Stop ends the run: it hears and says no more. Done is called once its farewell is durable.
func (m *Mesh) Stop(done func()) {
	for _, p := range m.known {
		if p.down {
			p.heardAs = presence{} // its last frame may have crossed the roll call
		} else if p.run != 0 {
			m.Send(p.id, &goodbye{})
		}
	}
	m.Flush()
	m.saveSightings()
	m.firstMark = math.MaxUint64
	m.Disk.Set(keyspace.Farewell.Start(), wire.Encode(m.farewell()))
	m.Await(m.Dirty(), done)
}

func (m *Mesh) farewell() *farewell {
	// An excuse may be passed on to the next run, but only with the disks that could attest to it in this one.
	passedOn := slices.ContainsFunc(m.known, func(p *peer) bool { return p.excused && p.owes() && p.heardAs.disk == 0 && !p.diskless })
	f := new(farewell)
	for _, p := range m.known {
		// A peer whose word this run lacks may know of a later disk than the one that it began with.
		cleared := m.Fresh || !p.owes() || p.excused && passedOn || mutant.On("farewell excuses a peer that never vouched")
		attests := !passedOn || p.heardAs.disk == p.presentAs.disk || mutant.On("excuse is passed on with new disks")
		answer := p.heardAs
		if passedOn && !p.credible() && !mutant.On("second restart spares the hearing") {
			answer.run = 0
		}
		if p.met && (answer.disk == 0 && cleared || answer.disk != 0 && attests) {
			f.peers = append(f.peers, attendance{p.id, answer})
		}
	}
	return f
}

func (m *Mesh) stopped() bool { return m.firstMark == math.MaxUint64 }
