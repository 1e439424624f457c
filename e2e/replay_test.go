package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// played is the part of a replay's report that these tests read.
type played struct {
	Passed  bool
	Run     struct{ Players int }
	All     struct{ Calls int64 }
	Check   struct{ Operations int64 }
	Faults  []struct{ Kind string }
	Events  map[string]int64
	Timings map[string]struct{ Count int64 }
	Cluster struct {
		MovesByReason map[string]int64 `json:"moves_by_reason"`
	}
	Strength []struct {
		Silent int64 `json:"silent_nodes"`
	}
}

func wantPass(t *testing.T, r localtest.Result) played {
	t.Helper()
	if r.Code != 0 {
		t.Fatal(r)
	}
	report := decode[played](t, r.Stdout)
	if !report.Passed || report.All.Calls == 0 || report.Check.Operations == 0 {
		t.Fatal(r)
	}
	return report
}

func TestDemoFollowsATrace(t *testing.T) {
	t.Parallel()
	trace := localtest.WriteFile(t, "ride.csv", "Rider;Time;Latitude;Longitude\r\nana;0;53,40;-2,98\r\nbo;0;53,45;-2,90\r\nana;600;53,45;-2,90\r\nbo;600;53,40;-2,98\r\n")
	page, history := filepath.Join(t.TempDir(), "ride.html"), filepath.Join(t.TempDir(), "ride.jsonl")
	report := wantPass(t, localtest.Run(t, "demo", "--city", "far-6", "--trace", trace, "--players", "20", "--duration", "8s", "--report", page, "--history", history, "--json"))
	if len(report.Faults) == 0 {
		t.Error("no edge went out")
	}
	if text, err := os.ReadFile(page); err != nil || !strings.Contains(string(text), "<polyline") {
		t.Errorf("the page has no plot: %v", err)
	}
	if r := localtest.Run(t, "check", history); r.Code != 0 {
		t.Error(r)
	}
	lines, _ := os.ReadFile(history)
	for function, careful := range map[string]bool{"score": true, "presence": false} {
		if strings.Contains(string(lines), `{"function":{"name":"`+function+`","no_local_writes":true}}`) != careful {
			t.Errorf("the history should say whether %s has no local writes: %v", function, careful)
		}
	}
}

func TestReplay(t *testing.T) {
	t.Parallel()
	small := []string{"--players", "60", "--rate", "100", "--json"}
	stories(t, localtest.Up(t, "far-6"),
		story{"bad flags are refused before anything is played", func(t *testing.T, c *localtest.Cluster) {
			trace := localtest.WriteFile(t, "t.csv", "time,lat,lon\n0,1,1\n")
			wantFailure(t, c.Run("replay", "rush"), "unknown scenario")
			wantFailure(t, c.Run("replay", "steady", "--rate", "-1"), `"--rate" flag: it must be above 0`)
			wantFailure(t, c.Run("replay", "steady", "--players", "1", "--rate", "99"), "10 players")
			wantFailure(t, c.Run("replay", "steady", "--trace", trace, "--report", trace), "would replace")
			wantFailure(t, c.Run("replay", "steady", "--report", filepath.Join(trace, "r.json")), "not a directory")
		}},
		story{"parts are merged and checked together", func(t *testing.T, c *localtest.Cluster) {
			dir, start := t.TempDir(), fmt.Sprint(time.Now().Add(20*time.Second).Unix())
			var parts []*localtest.Process
			merge := []string{"replay", "merge", "--json"}
			for i := 1; i <= 2; i++ {
				report, history := filepath.Join(dir, fmt.Sprint(i, ".json")), filepath.Join(dir, fmt.Sprint(i, ".zst"))
				merge = append(merge, report, history)
				parts = append(parts, localtest.Start(t, append([]string{
					"replay", "steady", "--dir", c.Dir, "--duration", "3s", "--part", fmt.Sprint(i, "/2"), "--start", start,
					"--sample", "0.3", "--clock-error", "1ms", "--report", report, "--history", history,
				}, small...)...))
			}
			for _, part := range parts {
				if r := part.Wait(); r.Code != 0 {
					t.Fatal(r)
				}
			}
			if whole := wantPass(t, localtest.Run(t, merge...)); whole.Events["final totals checked"] == 0 {
				t.Error("no total was checked outside the sample")
			}
		}},
		story{"moves are counted by their reason", func(t *testing.T, c *localtest.Cluster) {
			r := c.Run(append([]string{"replay", "steady", "--duration", "3s", "--moves-per-minute", "600"}, small...)...)
			if moves := wantPass(t, r).Cluster.MovesByReason; moves["asked for"] == 0 {
				t.Errorf("the moves were %v", moves)
			}
		}},
		story{"an interrupted run leaves no fault in force", func(t *testing.T, c *localtest.Cluster) {
			p := localtest.Start(t, append([]string{"replay", "flaky", "--dir", c.Dir, "--duration", "10m", "--outage-min", "10m"}, small...)...)
			p.AwaitOutput("1 out")
			if r := p.Stop(syscall.SIGINT); r.Code != 1 {
				t.Error(r)
			}
			awaitHealth(c)
		}},
	)
}

func TestChaos(t *testing.T) {
	c := localtest.Up(t, "far-demo")
	report := wantPass(t, c.Run("replay", "chaos", "--duration", "30s", "--rate", "150", "--json"))
	kinds := map[string]bool{}
	for _, fault := range report.Faults {
		kinds[fault.Kind] = true
	}
	if len(kinds) != 5 {
		t.Errorf("the faults were only %v", kinds)
	}
}
