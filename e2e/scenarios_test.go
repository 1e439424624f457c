package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func wantRows(t *testing.T, r localtest.Result, names ...string) {
	t.Helper()
	wantPass(t, r)
	calls := map[string]int64{}
	for _, row := range decode[struct {
		Rows []struct {
			Name  string
			Calls int64
		}
	}](t, r.Stdout).Rows {
		calls[row.Name] = row.Calls
	}
	for _, name := range names {
		if calls[name] == 0 {
			t.Errorf("no call is counted as %q, among %v", name, calls)
		}
	}
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	stories(t, localtest.Up(t, "far-6-dense-2ms"),
		story{"players open the app, and call under their own tokens", func(t *testing.T, c *localtest.Cluster) {
			r := c.Run("replay", "day", "--warm", "--players", "100", "--rate", "150", "--duration", "6s", "--own-sockets", "50", "--outage-max", "1s", "--json")
			wantRows(t, r, "sessions' call 1", "sessions' later calls", "first calls somewhere new", "on a player's own socket")
			if listed := c.Run("credentials"); listed.Code != 0 || strings.Contains(listed.Stdout, "replay") {
				t.Errorf("the run's credential is left: %v", listed)
			}
		}},
		story{"overload plays its stages, and plots them", func(t *testing.T, c *localtest.Cluster) {
			page := filepath.Join(t.TempDir(), "overload.html")
			report := wantPass(t, c.Run("replay", "overload", "--capacity", "60", "--players", "60", "--duration", "8s", "--report", page, "--json"))
			for _, noise := range []string{"group", "function", "player"} {
				if report.Timings["noisy "+noise+"'s calls"].Count == 0 {
					t.Errorf("the noisy %s was never answered", noise)
				}
			}
			if text, err := os.ReadFile(page); err != nil || !strings.Contains(string(text), "against calls offered") || !strings.Contains(string(text), "calm after 5x") {
				t.Errorf("the page lacks the stages: %v", err)
			}
		}},
	)
}

func TestACrowdRaidsInAParkOverTLS(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "far-6-dense", "--tls")
	r := c.Run("replay", "park", "--players", "100", "--duration", "6s", "--outage-max", "1s", "--json")
	wantRows(t, r, "hits in a raid", "sessions' call 1", "on a player's own socket")
	got := decode[struct {
		Run     struct{ Client string }
		Events  map[string]int
		Timings map[string]struct{ Count int }
	}](t, r.Stdout)
	if got.Run.Client != "TLS WebSocket" || got.Events["watchers who saw their raid's last hit"] != 100 || got.Timings["from a raid's timer to a watcher"].Count == 0 {
		t.Errorf("%+v", got)
	}
	if called := c.Run("call", "score/team", "get"); called.Code != 0 {
		t.Errorf("other commands don't trust the city: %v", called)
	}
}

func TestARunPlaysInPartsWhenOneProcessCannotHoldItsSockets(t *testing.T) {
	t.Parallel()
	c, history := localtest.Up(t, "far-3"), filepath.Join(t.TempDir(), "whole.zst")
	r := localtest.StartCommand(t, exec.Command("sh", "-c", `ulimit -n 700 && exec "$@"`, "sh", localtest.Binary(t),
		"replay", "steady", "--dir", c.Dir, "--players", "50", "--rate", "50", "--duration", "2s", "--own-sockets", "all", "--history", history, "--json")).Wait()
	wantRows(t, r, "on a player's own socket")
	got := decode[struct {
		Run        struct{ Parts int }
		OwnSockets int `json:"players_with_own_sockets"`
		Check      struct{ Operations int }
	}](t, r.Stdout)
	kept := decode[struct{ Operations int }](t, localtest.Run(t, "check", history, "--json").Stdout)
	if got.Run.Parts != 3 || got.OwnSockets != 50 || kept.Operations != got.Check.Operations {
		t.Errorf("%+v, and its history has %d operations", got, kept.Operations)
	}
}

// The radio makes every call late, so the first part gives up long before its end. The second is killed.
func TestARunThatGoesWrongStopsEarlyAndKeepsItsRecords(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Up(t, "far-3"), t.TempDir()
	merge := []string{"replay", "merge", "--json"}
	var parts []*localtest.Process
	for _, part := range []string{"1", "2"} {
		report, history := filepath.Join(dir, part+".json"), filepath.Join(dir, part+".zst")
		merge = append(merge, report, history)
		parts = append(parts, localtest.Start(t, "replay", "steady", "--dir", c.Dir, "--duration", "10m", "--players", "40", "--rate", "60", "--radio", "40ms",
			"--part", part+"/2", "--name", "doomed", "--report", report, "--history", history))
	}
	parts[1].AwaitOutput("% stolen")
	parts[1].Stop(syscall.SIGKILL)
	wantFailure(t, parts[0].Wait(), "did not pass")
	r := localtest.Run(t, merge...)
	whole := decode[struct {
		Problems []string
		Check    struct{ Pass bool }
	}](t, r.Stdout)
	if problems := strings.Join(whole.Problems, "\n"); !whole.Check.Pass || !strings.Contains(problems, "was given up") || !strings.Contains(problems, "part 2 died") {
		t.Error(r)
	}
}
