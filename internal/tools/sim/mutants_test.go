//go:build mutants

package sim_test

import (
	"context"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/node/mutant"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var (
	hunt = flag.Uint64("sim.hunt", 20000, "how many seeds may be spent on a mutant that no story catches")
	// A process has one active mutant, so it takes several processes to try them side by side.
	shards = flag.Int("sim.shards", 1, "how many processes share the mutants")
	shard  = flag.Int("sim.shard", 0, "which of those this is, from 0")
)

// mutants finds every name that the source gives to package mutant.
func mutants(t *testing.T) (names []string) {
	mark := regexp.MustCompile(`mutant\.(?:On|Zero)(?:\[\w+\])?\("([^"]+)"`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range mark.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d mutants: %v", len(names), err)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestEveryMutantIsCaught(t *testing.T) {
	defer mutant.Set("")
	for i, name := range mutants(t) {
		if i%*shards != *shard {
			continue
		}
		t.Run(name, func(t *testing.T) {
			mutant.Set(name)
			stories := allStories()
			if i := slices.IndexFunc(stories, func(s stage.Story) bool { return slices.Contains(s.Catches, name) }); i >= 0 {
				catchByStory(t, stories[i])
			} else {
				catchBySeed(t, 1)
			}
		})
	}
}

// A story shows that a rule is needed. Only seeds would find another way to break it.
func TestEveryMutantOfMigrationsAndExpiryIsCaughtBySeeds(t *testing.T) {
	defer mutant.Set("")
	for _, name := range []string{"a migration runs again", "a deploy may drop a migration", "one step counts as all", "a new group is migrated",
		"a copy answers from a state that lacks a step", "an import counts as migrated", "an import may have had any migrations",
		"a read's time passes that of a slow write", "a new owner goes by its own clock", "a read keeps its time to itself", "the time jumps with the clocks"} {
		t.Run(name, func(t *testing.T) {
			mutant.Set(name)
			catchBySeed(t, 1)
		})
	}
}

func TestEveryMutantOfRequestsBatchesAndFeedsIsCaughtBySeeds(t *testing.T) {
	defer mutant.Set("")
	for _, name := range []string{
		"a request leaves before its commit", "a request's key is its attempt's", "a request counts as sent unanswered", "a reply is not sent", "a request outlasts its response",
		"send an uncommitted message", "message is taken twice", "a batch that has begun counts as run", "a deleted receiver forgets what it took",
		"an uncommitted change is fed", "a batch counts as stored unanswered", "a delete outruns the feed",
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Set(name)
			catchBySeed(t, sim.TradeFrom)
		})
	}
}

func TestEveryMutantOfARestoresClosureIsCaughtBySeeds(t *testing.T) {
	defer mutant.Set("")
	for _, name := range []string{"an owner serves a closed function", "an owner that is behind serves a group that a restore has reached"} {
		t.Run(name, func(t *testing.T) {
			mutant.Set(name)
			catchBySeed(t, 1)
		})
	}
}

func TestEveryMutantOfASheetsLossIsCaughtBySeeds(t *testing.T) {
	defer mutant.Set("")
	mutant.Set("a deploy drops every sheet")
	catchBySeed(t, sim.SheetsFrom)
}

func catchByStory(t *testing.T, s stage.Story) {
	for seed := uint64(1); seed <= 100; seed++ {
		if failure := s.Take(seed); failure != "" {
			if mutant.Set(""); s.Take(seed) != "" {
				t.Fatalf("take %d fails without the mutant too", seed)
			}
			t.Logf("story, take %d: %.150s", seed, strings.SplitN(failure, "\n", 2)[0])
			return
		}
	}
	t.Fatalf("it survived the story %q", s.Name)
}

func catchBySeed(t *testing.T, from uint64) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var first sim.Result
	sim.Sweep(ctx, from, *hunt, runtime.GOMAXPROCS(0), func(r sim.Result) {
		if r.Failure != "" && (first.Seed == 0 || r.Seed < first.Seed) {
			first = r
			stop()
		}
	})
	if first.Seed == 0 {
		t.Fatalf("it survived %d seeds", *hunt)
	}
	if mutant.Set(""); sim.Run(first.Seed, nil).Failure != "" {
		t.Fatalf("seed %d fails without the mutant too", first.Seed)
	}
	t.Logf("seed %d: %.150s", first.Seed, strings.SplitN(first.Failure, "\n", 2)[0])
}
