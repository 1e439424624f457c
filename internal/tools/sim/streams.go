package sim

import (
	"time"

	"tagalong/internal/env"
)

// streams carry frames as Linux's TCP does over a network that loses packets: none is lost or passes another, but some wait.
// A packet is sent again once the peer has acknowledged a later one and a tick of the kernel has passed, or else after a timeout.
type streams struct {
	loss    float64       // of packets
	timeout time.Duration // beyond the round trip; Linux's is 200 ms
	of      map[streamID]*stream
}

type streamID struct {
	from, to *machine
	lane     env.Priority
}

type stream struct {
	waiting []*segment
	lost    bool // since the sender last asked
}

type segment struct {
	deliver        func()
	arrived, owing bool // owing: it was lost, and has not been sent again
}

func (w *world) stream(id streamID) *stream {
	if w.net.streams.of[id] == nil {
		w.net.streams.of[id] = &stream{}
	}
	return w.net.streams.of[id]
}

func (w *world) sendOnStream(id streamID, size int, deliver func()) {
	const packetBytes, kernelTick = 1400, 4 * time.Millisecond
	s, trip := w.stream(id), w.city.RoundTrip(id.from.Profile, id.to.Profile)
	var transmit func(*segment)
	resend := func(seg *segment) {
		if seg.owing {
			seg.owing, s.lost = false, true
			transmit(seg)
		}
	}
	transmit = func(seg *segment) {
		if w.chance(w.net.streams.loss) {
			seg.owing = true
			w.after(trip+w.net.streams.timeout+w.upTo(kernelTick), func() { resend(seg) })
			return
		}
		var earlier []*segment
		for _, other := range s.waiting {
			if other.owing {
				earlier = append(earlier, other)
			}
		}
		w.after(w.transit(id.from, id.to, env.Prompt, min(size, packetBytes)), func() {
			for seg.arrived = true; len(s.waiting) > 0 && s.waiting[0].arrived; s.waiting = s.waiting[1:] {
				s.waiting[0].deliver()
			}
			for _, other := range earlier {
				w.after(trip/2+w.upTo(kernelTick), func() { resend(other) })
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
func (p *process) LostPackets(peer string) (lost bool) {
	if p.net.streams == nil {
		return p.net.lossy || p.net.drop > 0.02
	}
	s := p.stream(streamID{p.machine, p.byName[peer], env.Prompt})
	lost, s.lost = s.lost, false
	return lost
}
