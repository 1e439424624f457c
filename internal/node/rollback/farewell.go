package rollback

import (
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A node that stops cleanly ends its disk with a farewell, which names the peers that were away. The disk then holds all that
// they can have seen, so the next run needs no word from them. But a copy has the farewell too, and another run may have used it.
// So no run votes until the voters that were present have stored testimony of it, and any one of them then exposes the copy.

type farewell struct {
	peers []attendance
	needs uint64 // the run whose watermark the disk must have reached, or zero after a clean stop
}

type attendance struct {
	peer     member.ID
	cleared  bool // it knew of no later disk than the run began with
	away     bool
	presence // zero if it can't attest
}

// presence is the disk that has answered, and its run. A peer that is still in that run has not been put back since.
type presence struct {
	disk uint32
	run  uint64
}

func (f *farewell) Code(c *wire.Coder) {
	wire.Slice(c, &f.peers)
	wire.Fixed64(c, &f.needs)
}

func (a *attendance) Code(c *wire.Coder) {
	wire.Fixed32(c, &a.peer)
	wire.Flags(c, &a.cleared, &a.away)
	wire.Uint(c, &a.disk)
	wire.Fixed64(c, &a.run)
}

// note asks a peer that has vouched for this run to store testimony of it, or says that it has.
type note struct{ stored bool }

func (*note) Kind() wire.Kind      { return wire.Note }
func (n *note) Code(c *wire.Coder) { wire.Flags(c, &n.stored) }

// openFarewell uses the farewell up. No frame leaves before that is durable.
func (g *Guard) openFarewell() {
	whole := g.openWatermark()
	value, ok := g.turns.Disk.Get(keyspace.Farewell.Start())
	if !ok {
		return
	}
	var last farewell
	wire.MustDecode(value, &last)
	if mutant.On("crash needs no watermark") {
		whole = last.needs
	}
	usable := last.needs == 0 || last.needs == whole
	if usable && (!g.copied || mutant.On("copied farewell excuses")) {
		for _, a := range last.peers {
			p := g.peer(a.peer)
			p.presentAs = a.presence
			switch {
			case !a.cleared:
			case a.away && last.needs == 0:
				p.excuse = WasAway
			case whole != 0 && !mutant.On("watermark excuses nobody"):
				p.excuse = ByWatermark
			}
		}
	}
	if !mutant.On("farewell outlasts its run") {
		g.turns.Disk.Delete(keyspace.Farewell.Start())
	}
}

func (g *Guard) onNote(from frames.Sender, n *note) {
	if !mutant.On("run leaves no trace") {
		g.Witness(from)
	}
	if n.stored {
		p := g.peer(from.ID)
		p.heardAs = presence{from.Incarnation, from.Run}
		if !p.noted || p.notedBy.disk != p.heardAs.disk {
			p.noted, p.notedBy, g.farewellStale = true, p.heardAs, true
		}
		return
	}
	g.turns.Await(g.witnessed, func() { g.net.Send(from.ID, &note{stored: true}) })
}

// Excuse is why a peer can have seen nothing that the disk lacks. It stands in for its word only beside a seat that Attests.
type Excuse uint8

// The excuses, from the weakest.
const (
	NoExcuse    Excuse = iota
	ByWatermark        // which counts only after the hearing, since a machine may be put back with its memory
	WasAway            // at a clean stop
)

// Excuse gives a peer's.
func (g *Guard) Excuse(id member.ID) Excuse { return g.peer(id).excuse }

// Attests reports whether a seat's disk was present at the last farewell, and has seen no run since but this one.
func (g *Guard) Attests(seat state.SeatID, weakest Excuse) bool {
	p := g.peer(seat.Node)
	return p.noted && p.notedBy.disk == seat.Incarnation && (p.presentAs.disk == seat.Incarnation && p.credible(weakest) || mutant.On("new disk attests"))
}

// credible is false, until the hearing is over, of a peer that has restarted since the roll call: its disk may have gone back with this one.
func (p *peer) credible(weakest Excuse) bool {
	sameRun := p.notedBy.run == p.presentAs.run || mutant.On("restarted peer attests at once")
	return p.cleared || sameRun && (weakest == WasAway || mutant.On("watermark spares the hearing"))
}

// CallRoll has every fellow voter store testimony of this run, ahead of the Farewell. Any that does then exposes a disk which has never met it.
func (g *Guard) CallRoll() {
	g.Leaving = true
	for _, p := range g.peers.All {
		if p.heardAs = (presence{}); p.met && !p.diskless {
			g.net.Probe(p.id)
			g.turns.Await(g.witnessed, func() { g.net.Send(p.id, &note{}) })
		}
	}
}

// RollCalled reports whether every fellow voter has answered, or is thought to be down.
func (g *Guard) RollCalled() bool {
	for _, p := range g.peers.All {
		if p.met && p.heardAs.disk == 0 && !p.diskless && g.net.Up(p.id) {
			return false
		}
	}
	return true
}

// Farewell follows the run's last frame. Done is called once it is durable.
func (g *Guard) Farewell(done func()) {
	for _, p := range g.peers.All {
		if !g.net.Up(p.id) {
			p.heardAs = presence{} // its last frame may have crossed the roll call
		}
	}
	g.saveSightings()
	g.stopped = true
	g.turns.Disk.Set(keyspace.Farewell.Start(), wire.Encode(g.farewell(func(p *peer) presence { return p.heardAs })))
	g.turns.Await(g.turns.Dirty(), done)
}

func (g *Guard) farewell(answer func(*peer) presence) *farewell {
	// An excuse may be passed on to the next run, but only with the disks that could attest to it in this one.
	passedOn, weakest := false, WasAway
	for _, p := range g.peers.All {
		if p.excuse != NoExcuse && p.owes() && !p.diskless {
			passedOn, weakest = true, min(weakest, p.excuse)
		}
	}
	f := new(farewell)
	for _, p := range g.peers.All {
		if !p.met {
			continue
		}
		// A peer whose word this run lacks may know of a later disk than the one that it began with.
		cleared := g.turns.Fresh || !p.owes() || p.excuse != NoExcuse && passedOn || mutant.On("farewell excuses a peer that never vouched")
		a := attendance{peer: p.id, cleared: cleared, presence: answer(p)}
		a.away = a.disk == 0
		if !cleared || passedOn && a.disk != p.presentAs.disk && !mutant.On("excuse is passed on with new disks") {
			a.presence = presence{}
		} else if passedOn && !p.credible(weakest) && !mutant.On("second restart spares the hearing") {
			a.run = 0
		}
		f.peers = append(f.peers, a)
	}
	return f
}
