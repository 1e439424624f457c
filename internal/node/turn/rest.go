package turn

// A quiet node's turn has work for about half of its lanes, and to look at the others misses the processor's caches. So a lane with nothing to do rests,
// and turns pass it by. Whatever leaves it with work or output stirs it, and so does each tick.

// Stir has this turn run the lane, and merge its output.
func (a *Agenda) Stir() {
	if a != &a.turns.Agenda {
		a.turns.StirLane(a.Lane)
	}
}

// Rest lasts until the lane is stirred.
func (a *Agenda) Rest(mayHedge bool) {
	t, bit := a.turns, uint64(1)<<a.Lane
	if t.resting, t.hedging = t.resting|bit, t.hedging&^bit; mayHedge {
		t.hedging |= bit
	}
}

// MayHedge reports whether a lane had calls waiting for other nodes when it last came to rest.
func (t *Turns) MayHedge(lane int) bool { return t.hedging>>lane&1 != 0 }

// StirLane is for the hub. A lane that is detached is stirred for its next turn.
func (t *Turns) StirLane(lane int) {
	t.resting &^= 1 << lane
}

// StirLanes stirs all.
func (t *Turns) StirLanes() { t.resting = 0 }

// Rests reports whether a lane does.
func (t *Turns) Rests(lane int) bool { return t.resting>>lane&1 != 0 }
