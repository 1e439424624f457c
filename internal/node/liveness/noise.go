package liveness

import (
	"time"

	"tagalong/internal/node/turn"
)

// Some work only guards against a rare late call: a pulse, a copy that nobody reads, the move of an idle group. Where hosts are slow
// any work makes calls late, and that work more than it saves. See journal/decisions/slow-nodes/precautions.md.
const (
	quietUntil, noisyFrom = 0.005, 0.03 // of all peers' answers. Their distance plays no part in whether they count as late
	noiseOver             = 20 * time.Second
	fewestForNoise        = 200 // answers, so that the few of a quiet node's one stall are no noise
)

type noise struct{ allAnswers lateness }

func (d *Detector) fadeNoise() {
	const kept = 1 - float32(turn.Tick)/float32(noiseOver)
	d.allAnswers = lateness{d.allAnswers.answers * kept, d.allAnswers.late * kept}
}

// Noise is 0 while answers come on time, and rises to 1 where so many are late that no precaution pays.
func (d *Detector) Noise() float64 {
	share := float64(d.allAnswers.late / max(d.allAnswers.answers, fewestForNoise))
	return min(max(share-quietUntil, 0)/(noisyFrom-quietUntil), 1)
}
