package stage

import (
	"flag"
	"os"
	"runtime"
	"testing"

	"tagalong/internal/tools/sim"
)

var FirstTake = flag.Uint64("sim.first", 1, "the first take of the random stories")

var (
	Seeds = flag.Uint64("sim.seeds", 300, "how many seeds TestSeeds plays")
	Large = flag.Bool("sim.large", false, "also simulate 1,240 nodes")
)

// Sweep says how to trace a failure here: the tests add functions, so a seed plays otherwise under cmd/simulate.
func Sweep(t *testing.T, first, count uint64) sim.Summary {
	if *traceStory != 0 {
		sim.Run(*traceStory, os.Stdout)
		t.Skip("only traced")
	}
	return sim.Sweep(t.Context(), first, count, runtime.GOMAXPROCS(0), func(r sim.Result) {
		if r.Failure != "" {
			t.Errorf("go test -v -run '^%s$' -sim.trace %d\n%s", t.Name(), r.Seed, r.Failure)
		}
	})
}
