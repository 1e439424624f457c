package sim

import (
	"time"

	"tagalong/internal/env"
)

// Streams carry frames as Linux's TCP does over a network that loses packets: none is lost or passes another, but some wait.
// A packet is sent again once the peer has acknowledged a later one and a tick of the kernel has passed, or else after a timeout.
type Streams struct {
	Loss    float64       // of packets
	Timeout time.Duration // beyond the round trip; Linux's is 200 ms
	Of      map[StreamID]*Stream
}

type StreamID struct {
	from, to *Machine
	lane     env.Priority
}

type Stream struct {
	waiting []*segment
	lost    bool // since the sender last asked
}

type segment struct {
	deliver        func()
	arrived, owing bool // owing: it was lost, and has not been sent again
}

func (w *World) stream(id StreamID) *Stream {
	if w.Net.Streams.Of[id] == nil {
		w.Net.Streams.Of[id] = &Stream{}
	}
	return w.Net.Streams.Of[id]
}

func (w *World) sendOnStream(id StreamID, size int, deliver func()) {
	const packetBytes, kernelTick = 1400, 4 * time.Millisecond
	s, trip := w.stream(id), w.City.RoundTrip(id.from.Profile, id.to.Profile)
	var transmit func(*segment)
	resend := func(seg *segment) {
		if seg.owing {
			seg.owing, s.lost = false, true
			transmit(seg)
		}
	}
	transmit = func(seg *segment) {
		if w.Chance(w.Net.Streams.Loss) {
			seg.owing = true
			w.After(trip+w.Net.Streams.Timeout+w.UpTo(kernelTick), func() { resend(seg) })
			return
		}
		var earlier []*segment
		for _, other := range s.waiting {
			if other.owing {
				earlier = append(earlier, other)
			}
		}
		w.After(w.transit(id.from, id.to, env.Prompt, min(size, packetBytes)), func() {
			for seg.arrived = true; len(s.waiting) > 0 && s.waiting[0].arrived; s.waiting = s.waiting[1:] {
				s.waiting[0].deliver()
			}
			for _, other := range earlier {
				w.After(trip/2+w.UpTo(kernelTick), func() { resend(other) })
			}
		})
	}
	for left := size; left > 0; left -= packetBytes {
		seg := &segment{deliver: deliver}
		if left > packetBytes {
			seg.deliver = func() {}
		}
		s.waiting = append(s.waiting, seg)
		transmit(seg)
	}
}

// LostPackets is part of env.Network. Bad weather counts too, so that doubled frames meet every fault.
func (p *Process) LostPackets(peer string) (lost bool) {
	if p.Net.Streams == nil {
		return p.Net.Lossy || p.Net.drop > 0.02
	}
	s := p.stream(StreamID{p.Machine, p.ByName[peer], env.Prompt})
	lost, s.lost = s.lost, false
	return lost
}
