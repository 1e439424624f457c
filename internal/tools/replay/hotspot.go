package replay

import (
	"iter"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
)

// hotspot is a crowd at one edge, each with one group. They take turns, so every group is called and no cache is helped by skew.
type hotspot struct {
	run    *run
	cell   int
	phones []*phone
}

func newHotspot(r *run) workload {
	h := &hotspot{run: r, cell: r.net.edges[0]}
	for range r.Players {
		h.phones = append(h.phones, r.newPhone(h.cell))
	}
	return h
}

func (h *hotspot) groups() int { return len(h.phones) }

func (h *hotspot) group(player int) call.Group { return h.run.group("kv", "crowd", player) }

func (h *hotspot) setup() []iter.Seq[*step] {
	return oneStage(len(h.phones), func(i int) *step { return h.run.fill(h.phones[i], h.group(i)) })
}

func oneStage(count int, nth func(int) *step) []iter.Seq[*step] {
	return []iter.Seq[*step]{func(yield func(*step) bool) {
		for i := 0; i < count && yield(nth(i)); i++ {
		}
	}}
}

func (h *hotspot) play() {
	random := h.run.random(workStream)
	var turns []int
	for at := range game.Poisson(random, h.run.Rate, h.run.Duration) {
		if len(turns) == 0 {
			turns = random.Perm(len(h.phones))
		}
		s := useCounter(random, h.phones[turns[0]], h.group(turns[0]))
		if s.personal, turns = true, turns[1:]; !h.run.playUntil(at) {
			return
		}
		h.run.send(at, s)
	}
}

func (h *hotspot) forcedMove(r *rand.Rand, _ time.Duration) (call.Group, int) {
	return h.group(r.IntN(len(h.phones))), h.run.net.neighbour[h.cell]
}
