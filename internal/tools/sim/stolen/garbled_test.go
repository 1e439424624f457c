package stolen

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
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
		w := sim.NewWorld(sim.DrawPlan(rng), rng, nil)
		failure := w.Try(func() {
			w.Found()
			for _, kind := range w.Kinds {
				w.AddGroup(kind.Function, kind.Level)
			}
			garbleFrames(w, 0.05, stage.Anyone)
			w.Nemesis.Begin(w)
			for range w.Players {
				w.NewClient(sim.Pick(rng, w.Machines...)).Play()
			}
			limit := w.Steps + 100_000
			w.Within(time.Minute, func() bool { return w.Now >= w.Nemesis.Until || w.Steps > limit })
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
func garbleFrames(w *sim.World, share float64, sender *sim.Machine) {
	var last []byte
	w.Net.Tap = func(from, to *sim.Machine, frame []byte) {
		if p := to.Process; p != nil && (sender == stage.Anyone || from == sender) && w.Chance(share) {
			garbled := garble(w.Rand, frame, last)
			p.Post(func() { p.Node.Receive(from.Name, garbled) })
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
	frame[at] = sim.Pick(r, 0, 1, 0x7f, 0xff, frame[at]+1, frame[at]-1)
	return frame
}
