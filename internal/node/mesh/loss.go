package mesh

import "time"

// TCP takes two round trips to mend a lost packet, or 200 ms if no other follows it, and holds up all that comes behind. No call has that long.
// So while packets are being lost, each prompt frame also goes by the bulk lane, which is another connection, and the first to arrive counts.
// A network that loses nothing pays for one question to the kernel in lossSample frames (journal/lost-packets.md).
const (
	lossSample   = 32       // frames to one peer
	doubledBytes = 16 << 10 // a longer frame may be what fills the link
)

// lossRate follows the share of samples in which a packet was lost.
type lossRate struct {
	share float32
	high  bool
}

func (l *lossRate) note(lost bool) {
	// It takes three losses close together, and holds until about one packet in 2,000 is lost.
	const weight, rises, falls = 1.0 / 48, 0.055, 0.016
	if l.share -= float32(l.share * weight); lost {
		l.share += weight
	}
	l.high = l.share > rises || l.high && l.share > falls
}

// sampleLoss judges the node's links as a whole too, since most carry too few frames to tell in time.
func (m *Mesh) sampleLoss(p *peer) {
	lost, was := m.Network.LostPackets(p.name), m.loss.high
	if p.down {
		return
	}
	p.loss.note(lost)
	if m.loss.note(lost); m.loss.high != was {
		m.Log.Info("the loss of packets has changed", "doubling", m.loss.high)
	}
}

// doubles reports whether a frame to a peer should go both ways. That takes half as much processor again, which a strained node can't spare.
func (m *Mesh) doubles(p *peer, bytes int) bool {
	return (m.loss.high || p.loss.high) && bytes <= doubledBytes && p.run != 0 && !p.down && !m.strained(p)
}

// strained reports whether this node or a peer is so short of time that more work would make calls later, whatever it was for.
func (m *Mesh) strained(p *peer) bool {
	return max(m.OwnStrain, m.Strain(p.id)) >= 10*time.Millisecond
}
