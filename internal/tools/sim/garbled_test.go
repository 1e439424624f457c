package sim

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// FuzzGarbledFrames plays a seed in which some frames also arrive cut short, spliced or with bytes changed.
// Peers don't lie, so the answers may then be anything; but no node may panic.
func FuzzGarbledFrames(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(drawPlan(rng), rng, nil)
		failure := w.try(func() {
			w.found()
			for _, kind := range w.kinds {
				w.addGroup(kind.function, kind.level)
			}
			w.garbleFrames(0.05, anyone)
			w.nemesis.begin(w)
			for range w.players {
				w.newClient(pick(rng, w.machines...)).play()
			}
			limit := w.steps + 100_000
			w.within(time.Minute, func() bool { return w.now >= w.nemesis.until || w.steps > limit })
		})
		if nodePanicked(failure) {
			t.Fatal(failure)
		}
	})
}

// nodePanicked is false of the simulator's functions, which run outside a sandbox, and may panic on what they are given.
func nodePanicked(failure string) bool {
	return strings.Contains(failure, "node.(*Node)") && !strings.Contains(failure, "sim.(*runner)")
}

// garbleFrames has a share of a sender's frames arrive garbled too.
func (w *world) garbleFrames(share float64, sender *machine) {
	var last []byte
	w.net.tap = func(from, to *machine, frame []byte) {
		if p := to.process; p != nil && (sender == anyone || from == sender) && w.chance(share) {
			garbled := garble(w.rand, frame, last)
			p.post(func() { p.node.Receive(from.Name, garbled) })
			last = bytes.Clone(frame)
		}
	}
}

func garble(r *rand.Rand, frame, other []byte) []byte {
	frame = bytes.Clone(frame)
	at := r.IntN(len(frame))
	switch r.IntN(4) {
	case 0:
		return frame[:at]
	case 1:
		return append(frame[:at], other[r.IntN(len(other)+1):]...)
	}
	frame[at] = pick(r, 0, 1, 0x7f, 0xff, frame[at]+1, frame[at]-1)
	return frame
}
