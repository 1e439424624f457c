package sim

import (
	"flag"
	"io"
	"maps"
	"os"
	"runtime"
	"testing"
)

var (
	seeds = flag.Uint64("sim.seeds", 300, "how many seeds TestSeeds plays")
	large = flag.Bool("sim.large", false, "also simulate 1,240 nodes")
)

// sweep says how to trace a failure here: the tests add functions, so a seed plays otherwise under cmd/simulate.
func sweep(t *testing.T, first, count uint64) Summary {
	if *traceStory != 0 {
		Run(*traceStory, os.Stdout)
		t.Skip("only traced")
	}
	return Sweep(t.Context(), first, count, runtime.GOMAXPROCS(0), func(r Result) {
		if r.Failure != "" {
			t.Errorf("go test -v -run '^%s$' -sim.trace %d\n%s", t.Name(), r.Seed, r.Failure)
		}
	})
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	summary := sweep(t, 1, *seeds)
	t.Logf("\n%s", summary)
	// A cluster to which nothing happens, or which answers nothing, breaks no promise.
	for _, name := range []string{"faults", "moves", "takeovers", "repairs", "evictions", "disks lost", "disks condemned",
		"shared IDs", "conflicts", "slow calls", "migrations", "steps of migrations", "rollbacks refused", "imports onto a ladder", "ended groups", "restores", "watches", "forged tokens", "upgrades finished", "lane runs watched"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
	// A strict group has to refuse whenever a fault hides its majority, which is about a quarter of the time.
	for level, percent := range map[string]int64{"strict": 67, "bounded": 75, "causal": 75} {
		if answered, all := summary.Stats[level+" answered"], summary.Stats[level+" requests"]; 100*answered <= percent*all {
			t.Errorf("only %d of %d %s requests were answered", answered, all, level)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= max(*seeds/10, 1); seed++ {
		first, again := Run(seed, nil), Run(seed, io.Discard)
		if first.Digest != again.Digest || first.Simulated != again.Simulated || !maps.Equal(first.Stats, again.Stats) {
			t.Errorf("seed %d played in two ways:\n%+v\n%+v", seed, first, again)
		}
	}
}

func TestCrashKeepsWholeTurnsAndAllThatWasSynced(t *testing.T) {
	t.Parallel()
	d := newDisk()
	d.Set([]byte("a"), []byte("1"))
	synced := d.endTurn()
	d.Set([]byte("a"), []byte("2"))
	d.Set([]byte("b"), []byte("2"))
	d.endTurn()
	d.syncTo(synced)
	d.DeleteRange([]byte("a"), []byte("b"))
	d.endTurn()
	d.Set([]byte("c"), []byte("in a turn that never ends"))
	for turns, want := range []string{"a1", "a2b2", "b2"} {
		got := ""
		d.afterCrash(turns).Scan(nil, []byte("z"), func(key, value []byte) bool {
			got += string(key) + string(value)
			return true
		})
		if got != want {
			t.Errorf("keeping %d turns leaves %q, not %q", turns, got, want)
		}
	}
}
