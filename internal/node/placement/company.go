package placement

// Entries alone can't tell a lobby whose players are nearly all in one cell from one player who goes back and forth. Taken for that,
// it would follow whichever of them last changed cells, and then not believe the others (journal/decisions/overload/park-by-cause.md).
const (
	companyFrom = 4  // runs of calls, each by another player than the last. A visitor makes only three
	aloneAfter  = 24 // calls in a row by one player
)

// Company is what an owner remembers of the players who call a group.
type Company struct {
	last      uint8 // a hash
	runs, run uint8
}

// NotePlayer records who has made a call. The tally keeps the verdict, so that it travels with the group.
func (t *Tally) NotePlayer(c *Company, player string) {
	var hash uint8
	for _, b := range []byte(player) {
		hash = hash*31 + b
	}
	if hash != c.last {
		c.last, c.runs, c.run = hash, min(c.runs+1, companyFrom), 0
	}
	if c.run = min(c.run+1, aloneAfter); c.run == aloneAfter {
		c.runs, t.marks = 1, t.marks&^shared
	} else if c.runs == companyFrom {
		t.marks |= shared
	}
}

func (t *Tally) isShared() bool { return t.marks&shared != 0 }
