package sim_test

import (
	"io"
	"maps"
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeeds(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, 1, *stage.Seeds)
	t.Logf("\n%s", summary)
	// A cluster to which nothing happens, or which answers nothing, breaks no promise.
	for _, name := range []string{"faults", "moves", "takeovers", "repairs", "evictions", "disks lost", "disks condemned",
		"shared IDs", "conflicts", "slow calls", "migrations", "steps of migrations", "rollbacks refused", "imports onto a ladder", "changes of config", "staged runs", "releases refused", "ended groups", "restores", "feeds of endings", "watches", "joins and leaves", "forged tokens", "upgrades finished", "lane runs watched"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
	// A strict group has to refuse whenever a fault hides its majority, which is about a quarter of the time.
	// Each seed counts once: a client whose nodes are all down fails at once, hundreds of times.
	for level, percent := range map[string]int64{"strict": 67, "bounded": 75, "causal": 75} {
		if percents, seeds := summary.Stats[level+" percents answered"], summary.Stats[level+" seeds"]; percents <= percent*seeds {
			t.Errorf("on average a seed had only %d%% of its %s requests answered", percents/max(seeds, 1), level)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= max(*stage.Seeds/10, 1); seed++ {
		first, again := sim.Run(seed, nil), sim.Run(seed, io.Discard)
		if first.Digest != again.Digest || first.Simulated != again.Simulated || !maps.Equal(first.Stats, again.Stats) {
			t.Errorf("seed %d played in two ways:\n%+v\n%+v", seed, first, again)
		}
	}
}

func TestCrashKeepsWholeTurnsAndAllThatWasSynced(t *testing.T) {
	t.Parallel()
	d := sim.NewDisk()
	d.Set([]byte("a"), []byte("1"))
	synced := d.EndTurn()
	d.Set([]byte("a"), []byte("2"))
	d.Set([]byte("b"), []byte("2"))
	d.EndTurn()
	d.SyncTo(synced)
	d.DeleteRange([]byte("a"), []byte("b"))
	d.EndTurn()
	d.Set([]byte("c"), []byte("in a turn that never ends"))
	for turns, want := range []string{"a1", "a2b2", "b2"} {
		got := ""
		d.AfterCrash(turns).Scan(nil, []byte("z"), func(key, value []byte) bool {
			got += string(key) + string(value)
			return true
		})
		if got != want {
			t.Errorf("keeping %d turns leaves %q, not %q", turns, got, want)
		}
	}
}
