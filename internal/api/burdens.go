package api

import (
	"math"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A player weighs what it holds of a budget, and also what it has held of late. Otherwise a few with the largest calls could keep
// out all their equals for ever. One that holds on outweighs an equal newcomer after two seconds, and in the end nine times over.
const (
	burdenWeight      = 8
	burdenFadesIn     = time.Minute
	rememberedBurdens = 8192
)

// burdens counts only the times in which a player holds over modestBytes, so an ordinary call costs it nothing.
type burdens struct {
	of *simplelru.LRU[string, burden]
}

type burden struct {
	mean, held float64 // in bytes: a fading mean until at, and what it has held since
	at         time.Time
}

func (b burden) meanAt(now time.Time) float64 {
	return b.held + (b.mean-b.held)*math.Exp(-float64(now.Sub(b.at))/float64(burdenFadesIn))
}

// note takes in what a player holds from now on.
func (bs *burdens) note(player string, held int) {
	if bs.of == nil {
		bs.of, _ = simplelru.NewLRU[string, burden](rememberedBurdens, nil) // fails only on a size below one
	}
	if held <= modestBytes {
		held = 0
	}
	now := time.Now()
	last, _ := bs.of.Get(player)
	bs.of.Add(player, burden{last.meanAt(now), float64(held), now})
}

// weight is what a payer's past adds to its bytes.
func (bs *burdens) weight(p payer, now time.Time) int {
	if bs.of == nil || p.role != player {
		return 0
	}
	last, _ := bs.of.Peek(p.name)
	return int(burdenWeight * last.meanAt(now))
}
