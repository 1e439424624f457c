package localtest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// SmallCity has regionals r1 to r3 and edges e1 to e4, each in a domain of its own.
func SmallCity() string {
	text := "[round_trip_ms]\nradio = 12\nsame_domain = 1.5\nedge_to_edge = 3\nper_km = 0.25\n" +
		"edge_to_regional = 10\nregional_to_regional = 2\nbetween_metros = 16\njitter = 1\n"
	for i, name := range []string{"r1", "r2", "r3", "e1", "e2", "e3", "e4"} {
		kind := map[byte]string{'r': "regional", 'e': "edge"}[name[0]]
		text += fmt.Sprintf("\n[[node]]\nname = %q\nkind = %q\nmetro = \"m\"\ndomain = \"d-%s\"\nlat = %.2f\nlon = 13.4\n", name, kind, name, 52.5+0.02*float64(i))
	}
	return text
}

// Cluster is a running `tagalong up`.
type Cluster struct {
	*Process `json:"-"`
	Dir      string `json:"-"`
	Token    string `json:"token"`
	Nodes    []Node `json:"nodes"` // as of its start; see Node
	Command  string `json:"-"`     // the program that Start and Run use, if not Binary
	t        testing.TB
}

// Node is a row of cluster.json.
type Node struct {
	Name    string `json:"name"`
	Kind    string `json:"kind"`
	Metro   string `json:"metro"`
	Domain  string `json:"domain"`
	URL     string `json:"url"`
	PID     int    `json:"pid"`
	DataDir string `json:"data_dir"`
}

// Up starts a cluster in a new folder, and stops it when the test ends.
// The city is a built-in one's name, the text of a city file, or empty for SmallCity.
func Up(t testing.TB, city string, flags ...string) *Cluster {
	t.Helper()
	if city == "" {
		city = SmallCity()
	}
	if strings.Contains(city, "\n") {
		city = WriteFile(t, "city.toml", city)
	}
	return Resume(t, filepath.Join(t.TempDir(), "cluster"), append(flags, "--city", city)...)
}

// Resume runs `up` on a folder.
func Resume(t testing.TB, dir string, flags ...string) *Cluster {
	t.Helper()
	_ = os.Remove(filepath.Join(dir, "cluster.json")) // a killed `up` leaves it
	return Await(t, Start(t, append([]string{"up", "--dir", dir}, flags...)...), dir)
}

// Await waits until a process has written the folder's cluster.json.
func Await(t testing.TB, p *Process, dir string) *Cluster {
	t.Helper()
	c := &Cluster{Process: p, Dir: dir, t: t}
	t.Cleanup(c.showLogsOnFailure)
	Eventually(t, func() error {
		if p.Ended() {
			t.Fatalf("the cluster did not start: %v", p.Wait())
		}
		return c.read(c)
	})
	return c
}

// Open uses a folder whose cluster.json exists.
func Open(t testing.TB, dir string) *Cluster {
	t.Helper()
	c := &Cluster{Dir: dir, t: t}
	if err := c.read(c); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *Cluster) read(into *Cluster) error {
	text, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (c *Cluster) showLogsOnFailure() {
	if !c.t.Failed() {
		return
	}
	c.t.Logf("up printed:\n%s", c.Output())
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "_logs", "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		c.t.Logf("the end of %s:\n%s", filepath.Base(path), text[max(0, len(text)-2000):])
	}
}

// For gives the same cluster for use in a subtest.
func (c *Cluster) For(t testing.TB) *Cluster {
	sub := *c
	sub.t = t
	return &sub
}

// Node reads a node's row as it is now.
func (c *Cluster) Node(name string) Node {
	c.t.Helper()
	var now Cluster
	if err := c.read(&now); err != nil {
		c.t.Fatal(err)
	}
	return now.row(name)
}

func (c *Cluster) row(name string) Node {
	i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		panic("the cluster has no node named " + name)
	}
	return c.Nodes[i]
}

// Names lists the nodes, less the given ones.
func (c *Cluster) Names(except ...string) (names []string) {
	for _, n := range c.Nodes {
		if !slices.Contains(except, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

// Start runs a command against the cluster, in the background.
func (c *Cluster) Start(args ...string) *Process {
	c.t.Helper()
	program := c.Command
	if program == "" {
		program = Binary(c.t)
	}
	return StartCommand(c.t, exec.Command(program, append(args, "--dir", c.Dir)...))
}

// Run runs a command against the cluster.
func (c *Cluster) Run(args ...string) Result {
	c.t.Helper()
	return c.Start(args...).Wait()
}

// Must runs a command that must succeed, and gives its output.
func (c *Cluster) Must(args ...string) string {
	c.t.Helper()
	r := c.Run(args...)
	if r.Code != 0 {
		c.t.Fatalf("%v: %v", args, r)
	}
	return r.Stdout
}

// Fault runs `tagalong fault`.
func (c *Cluster) Fault(action string, operands ...string) {
	c.t.Helper()
	c.Must(append([]string{"fault", action}, operands...)...)
}

// Restart stops nodes as a service manager would, and starts each again once it has ended.
func (c *Cluster) Restart(nodes ...string) {
	c.t.Helper()
	stopping := map[string]int{}
	for _, node := range nodes {
		stopping[node] = c.Node(node).PID
		if err := syscall.Kill(stopping[node], syscall.SIGTERM); err != nil {
			c.t.Fatalf("stop %s: %v", node, err)
		}
	}
	Eventually(c.t, func() error {
		var ended []string
		for node, pid := range stopping {
			if syscall.Kill(pid, 0) != nil {
				ended = append(ended, node)
				delete(stopping, node)
			}
		}
		if len(ended) > 0 {
			c.Fault("start", ended...)
		}
		if len(stopping) > 0 {
			return fmt.Errorf("these processes still run: %v", stopping)
		}
		return nil
	})
}

// AwaitReady waits until the nodes' /healthz says that they take calls.
func (c *Cluster) AwaitReady(nodes ...string) {
	c.t.Helper()
	for _, node := range nodes {
		Eventually(c.t, func() error { return c.Do(node, http.MethodGet, "/healthz", "").Failure() })
	}
}

// WriteFile makes a file in a new folder, and gives its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
