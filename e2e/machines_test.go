package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/local"
	"tagalong/internal/tools/localtest"
)

// playInParts plays on two machines of edges and three of regionals, and wants the merged run to pass.
func playInParts(t *testing.T, scenario string, game []string, meanwhile func(machines []*localtest.Process)) played {
	dir := t.TempDir()
	path := func(name ...any) string { return filepath.Join(dir, fmt.Sprint(name...)) }
	kinds := []string{"edge", "edge", "regional", "regional", "regional"}
	const portsEach = 16
	block, release, err := local.ClaimPorts(dir, portsEach*len(kinds))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	var machines []string
	for i, kind := range kinds {
		machines = append(machines, fmt.Sprintf("%s:%d=%s", block.Host, block.Port+i*portsEach, kind))
	}
	loads := localtest.Run(t, append([]string{"replay", "loads", scenario, "far-6"}, game...)...)
	if r := localtest.Run(t, "secrets", path("secrets")); r.Code != 0 || loads.Code != 0 {
		t.Fatal(r, loads)
	}
	var shares []*localtest.Process
	for i := range kinds {
		shares = append(shares, localtest.Start(t, "up", "--city", "far-6", "--dir", path(i), "--machines", strings.Join(machines, ","), "--machine", fmt.Sprint(i),
			"--secrets", path("secrets"), "--found", "--loads", localtest.WriteFile(t, "loads", loads.Stdout)))
	}
	var parts []*localtest.Process
	merge := []string{"replay", "merge", "--json"}
	for i, share := range shares {
		if localtest.Await(t, share, path(i)); kinds[i] == "edge" {
			merge = append(merge, path(i, ".json"), path(i, ".zst"))
			parts = append(parts, localtest.Start(t, append([]string{
				"replay", scenario, "--dir", path(i), "--part", fmt.Sprint(i+1, "/2"), "--by-machine", "--name", "run", "--outside-faults", "--repair-wait", "1s",
				"--outage-max", "1s", "--min-answered", "0.5", "--sample", "0.3", "--clock-error", "1ms", "--report", path(i, ".json"), "--history", path(i, ".zst"),
			}, game...)...))
		}
	}
	parts[0].AwaitOutput("playing")
	meanwhile(shares)
	for _, part := range parts {
		if r := part.Wait(); r.Code != 0 {
			t.Fatal(r)
		}
	}
	return wantPass(t, localtest.Run(t, merge...))
}

func TestARunInPartsOutlastsTheLossOfAMachine(t *testing.T) {
	t.Parallel()
	game := []string{"--players", "2500", "--rate", "200", "--duration", "10s"}
	whole := playInParts(t, "flaky", game, func(machines []*localtest.Process) { machines[len(machines)-1].Stop(syscall.SIGKILL) })
	for _, event := range []string{"final totals checked", "final neighbourhoods checked", "orders for faults not carried out"} {
		if whole.Events[event] == 0 {
			t.Errorf("no %s among %v", event, whole.Events)
		}
	}
	if whole.All.Calls < 1800 || whole.All.Calls > 2300 || len(whole.Strength) < 10 || whole.Strength[9].Silent == 0 {
		t.Errorf("%d calls were made, and the nodes were %v", whole.All.Calls, whole.Strength)
	}
}

func TestTravellersGoFromPartToPart(t *testing.T) {
	t.Parallel()
	game := []string{"--players", "2500", "--rate", "200", "--duration", "15s", "--speedup", "300"}
	whole := playInParts(t, "commute", game, func([]*localtest.Process) {})
	handed, taken := whole.Events["travellers handed over"], whole.Events["travellers taken in"]
	if handed == 0 || taken == 0 || taken > handed || whole.Events["final totals checked"] == 0 {
		t.Errorf("the events were %v", whole.Events)
	}
	if whole.All.Calls < 2700 || whole.All.Calls > 3400 {
		t.Errorf("%d calls were made, of about 3,000", whole.All.Calls)
	}
}

func TestATestCityThatIsFoundedFromTheSameSecretsIsAnother(t *testing.T) {
	t.Parallel()
	port := reservePorts(t, 20)
	shared := []string{"up", "--city", localtest.WriteFile(t, "city.toml", localtest.SmallCity()), "--secrets", newSecrets(t),
		"--machines", fmt.Sprintf("127.0.0.1:%d=regional,127.0.0.1:%d=edge", port, port+10), "--found"}
	start := func(machine int, dir string) *localtest.Process {
		return localtest.Start(t, slices.Concat(shared, []string{"--machine", fmt.Sprint(machine), "--dir", dir})...)
	}
	run := func(machine int) *localtest.Cluster {
		dir := t.TempDir()
		return localtest.Await(t, start(machine, dir), dir)
	}
	const group = "kv/again"
	oldFounder, oldEdges := run(0), run(1)
	oldEdges.MustCall("e1", group, "add", addOne)
	awaitHealth(oldEdges)
	oldEdges.Stop(syscall.SIGTERM)
	oldFounder.Stop(syscall.SIGTERM)

	c := run(0)
	wantJSON(t, c.MustCall("r1", group, "add", addOne), `{"count":1}`)
	stray := start(1, oldEdges.Dir)
	for _, regional := range regionals {
		localtest.Eventually(t, func() error {
			log, _ := os.ReadFile(filepath.Join(c.Dir, "_logs", regional+".log"))
			if bytes.Contains(log, []byte("set the store aside")) {
				t.Fatalf("%s has given up its store", regional)
			}
			if !bytes.Contains(log, []byte("refused a connection")) {
				return fmt.Errorf("%s has refused no old edge", regional)
			}
			return nil
		})
	}
	stray.Stop(syscall.SIGTERM)
	run(1)
	awaitCount(t, c, group, 1, c.Names()...)
}
