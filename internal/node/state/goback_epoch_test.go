package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
)

// A client's watch goes by that.
func TestAnImportLeapsAnEpochThatIsAheadOfTheClock(t *testing.T) {
	g := grownGroup(rand.New(rand.NewPCG(1, 0)))
	archive := exported(g)
	g.header.Epoch = 1 << 50
	if g.importAll(t, archive, 2000); g.header.Epoch < 1<<50+call.EpochLeap {
		t.Errorf("the epoch has risen by %d", g.header.Epoch-1<<50)
	}
}
