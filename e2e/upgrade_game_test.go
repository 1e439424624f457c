package e2e

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/replay/report"
)

var (
	upgradeFrom   = flag.String("upgrade-from", "", "the `commit or program` that TestUpgradeProof upgrades to this tree; with \".\" the tree is upgraded to itself")
	upgradeSeed   = flag.Int("upgrade-seed", 1, "the seed of its players and outages")
	upgradeTo     = flag.String("upgrade-to", "", "a `commit or program` in place of this tree")
	upgradeRate   = flag.Int("upgrade-rate", 1000, "its `calls` a second, by four times as many players")
	upgradeLasts  = flag.Duration("upgrade-lasts", 2*time.Minute, "the length of its game")
	upgradeInTurn = flag.Bool("upgrade-in-turn", false, "signal each node of a domain only once the last is back")
)

// TestUpgradeProof plays one game twice, and upgrades the city during the second. It needs cores of its own: see docs/guide/upgrades.md.
func TestUpgradeProof(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("needs -upgrade-from")
	}
	g := upgradedGame{city: "far-15-dense-2ms", scenario: "flaky", players: 4 * *upgradeRate, rate: *upgradeRate, lasts: *upgradeLasts, inTurn: *upgradeInTurn}
	switch {
	case *upgradeFrom == ".":
		g.old, g.next = localtest.Binary(t), buildNextRelease(t)
	case *upgradeTo == "":
		g.old, g.next = otherRelease(t, *upgradeFrom), localtest.Binary(t)
	default:
		g.old, g.next = otherRelease(t, *upgradeFrom), otherRelease(t, *upgradeTo)
	}

	var without, with gameReport
	t.Run("without", func(t *testing.T) {
		without = g.begin(t).end()
		without.wantAllAnswered(t)
	})
	t.Run("with", func(t *testing.T) {
		run := g.begin(t)
		run.upgradeAmidGame()
		with = run.end()
		with.wantAllAnswered(t)
		run.bringBack()
	})
	if without.All.Calls > 0 && with.All.Calls > 0 {
		t.Logf("on time: %.2f%% without the upgrade and %.2f%% with it, a fall of %.2f points",
			100*without.All.OnTime, 100*with.All.OnTime, 100*(without.All.OnTime-with.All.OnTime))
	}
}

// This is the proof's small form. A busy machine may let a call time out, so the scenario's own floor applies.
func TestAClusterIsUpgradedDuringAGame(t *testing.T) {
	t.Parallel()
	run := upgradedGame{
		old: localtest.Binary(t), next: buildNextRelease(t),
		city: "far-6-dense", scenario: "steady", players: 100, rate: 100, lasts: 30 * time.Second,
	}.begin(t)
	run.upgrade()
	run.end()
	run.bringBack()
}

// No call may fail here, so it needs cores of its own. CI runs it alone, from the last release.
func TestAnEarlierReleaseIsUpgradedWithNoFailedCall(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("needs -upgrade-from")
	}
	run := upgradedGame{
		old: otherRelease(t, *upgradeFrom), next: localtest.Binary(t),
		city: "far-15-dense-2ms", scenario: "steady", players: 1000, rate: 250, lasts: *upgradeLasts,
	}.begin(t)
	run.upgradeAmidGame()
	run.end().wantAllAnswered(t)
	run.bringBack()
}

// upWithLastRelease has the release of -upgrade-from found a small city, whose commands are this tree's.
func upWithLastRelease(t *testing.T) (c *localtest.Cluster, upgrade func(nodes ...string)) {
	if *upgradeFrom == "" {
		t.Skip("needs -upgrade-from")
	}
	c, program := upWith(t, otherRelease(t, *upgradeFrom), localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	return c, func(nodes ...string) {
		program.become(t, localtest.Binary(t))
		for _, node := range nodes {
			c.Restart(node)
		}
	}
}

// otherRelease copies a program, or else builds a commit.
func otherRelease(t *testing.T, from string) string {
	t.Helper()
	dir := t.TempDir()
	path, source := filepath.Join(dir, "release"), filepath.Join(dir, "source")
	steps := [][]string{{"cp", from, path}}
	if !filepath.IsAbs(from) {
		steps = [][]string{
			{"git", "clone", "--shared", "--no-checkout", localtest.Root(), source},
			{"git", "-C", source, "checkout", from},
			{"go", "-C", source, "build", "-trimpath", "-o", path, "./cmd/tagalong"},
		}
	}
	for _, step := range steps {
		if out, err := exec.Command(step[0], step[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("want a commit of this repository, or a program's full path. %v: %v\n%s", step, err, out)
		}
	}
	return path
}

// upgradedGame is a replay on a city that the old release has founded. Its last edge is out throughout.
type upgradedGame struct {
	old, next      string
	city, scenario string
	players, rate  int
	lasts          time.Duration
	inTurn         bool
}

type gameRun struct {
	upgradedGame
	t       *testing.T
	c       *localtest.Cluster
	program installed
	out     string
	replay  *localtest.Process
	began   time.Time
}

func (g upgradedGame) begin(t *testing.T) *gameRun {
	c, program := upWith(t, g.old, g.city)
	c.Command = g.old // clients are upgraded last
	replay := c.Start("replay", g.scenario, "--json", "--outside-faults", "--repair-wait", "1s", "--seed", fmt.Sprint(*upgradeSeed),
		"--players", fmt.Sprint(g.players), "--rate", fmt.Sprint(g.rate), "--duration", g.lasts.String())
	c.Command = g.next
	replay.AwaitOutput("playing " + g.scenario)
	r := &gameRun{g, t, c, program, c.Nodes[len(c.Nodes)-1].Name, replay, time.Now()}
	c.Fault("kill", r.out)
	return r
}

// upgrade follows the steps of docs/guide/upgrades.md. The first edge goes back after its domain's turn, and forth again at the end.
func (r *gameRun) upgrade() {
	c := r.c
	var domains []string
	members := map[string][]string{}
	for _, n := range c.Nodes {
		if n.Name == r.out {
			continue
		}
		if members[n.Domain] == nil {
			domains = append(domains, n.Domain)
		}
		members[n.Domain] = append(members[n.Domain], n.Name)
	}
	fickle := c.Nodes[slices.IndexFunc(c.Nodes, func(n localtest.Node) bool { return n.Kind == "edge" })]
	r.awaitGate(members[domains[0]]...)
	for _, domain := range domains {
		if r.restart(r.next, members[domain]...); domain == fickle.Domain {
			r.restart(r.old, fickle.Name)
		}
	}
	r.restart(r.next, fickle.Name)
	r.awaitGate(fickle.Name)
	c.Must("upgrade", "finish", "--bar-silent")
	r.t.Logf("%5.1f s: finished", time.Since(r.began).Seconds())
}

func (r *gameRun) upgradeAmidGame() {
	if r.upgrade(); time.Since(r.began) > r.lasts {
		r.t.Errorf("the upgrade outlasted the game")
	}
}

// awaitGate is left out between restarts, which the last release's steps allow as soon as the nodes before are back.
func (r *gameRun) awaitGate(nodes ...string) {
	r.c.Must(append([]string{"status", "--wait", localtest.Timeout.String(), "--was-out", r.out, "--can-lose"}, nodes...)...)
}

func (r *gameRun) restart(release string, nodes ...string) {
	r.t.Logf("%5.1f s: restarting %v", time.Since(r.began).Seconds(), nodes)
	r.program.become(r.t, release)
	if r.inTurn {
		for _, node := range nodes {
			restartCleanly(r.t, r.c, node)
			time.Sleep(time.Second) // for its clients to return
		}
	} else {
		r.c.Restart(nodes...)
	}
	r.c.Must("status", "--wait", localtest.Timeout.String(), "--restarted", r.c.Node(nodes[0]).Domain, "--was-out", r.out)
}

// gameReport is the part of a report that every release writes alike.
type gameReport struct {
	All        report.Row
	Seconds    []report.Row
	Refusals   map[string]int64
	Generators []report.Generator
}

// end waits for the game to pass its check.
func (r *gameRun) end() gameReport {
	result := r.replay.Wait()
	wantPass(r.t, result)
	got := decode[gameReport](r.t, result.Stdout)
	r.t.Logf("%d calls, %.2f%% on time; misses: %v; %v", got.All.Calls, 100*got.All.OnTime, got.All.Misses, got.Generators[0])
	for i, second := range got.Seconds {
		if second.Calls > 0 && second.OnTime < 0.98 {
			r.t.Logf("second %d: %v", i, second.Misses)
		}
	}
	return got
}

func (r gameReport) wantAllAnswered(t *testing.T) {
	t.Helper()
	if r.All.Answered != 1 {
		t.Errorf("calls failed: %v", r.Refusals)
	}
}

// bringBack upgrades the edge that was out.
func (r *gameRun) bringBack() {
	c := r.c
	wantBarred := func(nodes ...string) {
		if got := decode[operate.Upgrade](r.t, c.Must("upgrade", "--json")); got.Version != got.Next || !slices.Equal(got.Barred, nodes) {
			r.t.Errorf("got %+v, want a finished upgrade that bars %v", got, nodes)
		}
	}
	wantBarred(r.out)
	c.Fault("start", r.out)
	awaitHealth(c)
	wantBarred()
	wantNothingSetAside(r.t, c)
}
