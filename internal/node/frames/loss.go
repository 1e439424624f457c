package frames

import (
	"time"

	"tagalong/internal/member"
)

// TCP takes two round trips to mend a lost packet, or 200 ms if no other follows it, and holds up all that comes behind. No call has that long.
// So while packets are being lost, each prompt frame also goes by the bulk lane, which is another connection, and the first to arrive counts.
// A network that loses nothing pays for one question to the kernel in lossSample frames (journal/decisions/slow-nodes/lost-packets.md).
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
func (l *Links) sampleLoss(p *peer) {
	lost, was := l.turns.Network.LostPackets(p.name), l.loss.high
	if !l.watcher.Up(p.id) {
		return
	}
	p.loss.note(lost)
	if l.loss.note(lost); l.loss.high != was {
		l.turns.Log.Info("the loss of packets has changed", "doubling", l.loss.high)
	}
}

// LosesPackets reports whether the node's links as a whole do.
func (l *Links) LosesPackets() bool { return l.loss.high }

// doubles reports whether a frame to a peer should go both ways. That takes half as much processor again, which a strained node can't spare.
func (l *Links) doubles(p *peer, bytes int) bool {
	return (l.loss.high || p.loss.high) && bytes <= doubledBytes && p.run != 0 && l.watcher.Up(p.id) && !l.Strained(p.id)
}

// Strained reports whether this node or a peer is so short of time that more work would make calls later, whatever it was for.
func (l *Links) Strained(id member.ID) bool {
	return max(l.OwnStrain, l.Strain(id)) >= 10*time.Millisecond
}
