package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

var (
	levels    = []string{"strict", "bounded", "causal"}
	edges     = []string{"e1", "e2", "e3", "e4"}
	regionals = []string{"r1", "r2", "r3"}
)

const addOne, countIt = `{"key":"k","n":1}`, `{"key":"k"}`

// up starts a small city in which only the test moves groups.
func up(t *testing.T) *localtest.Cluster {
	t.Helper()
	t.Parallel()
	return localtest.Up(t, "", "--placement", "static")
}

// stories runs subtests on one cluster, in order, until one fails and leaves it in an unknown state.
func stories(t *testing.T, c *localtest.Cluster, tests ...story) {
	for _, test := range tests {
		if !t.Run(test.name, func(t *testing.T) { test.run(t, c.For(t)) }) {
			return
		}
	}
}

type story struct {
	name string
	run  func(*testing.T, *localtest.Cluster)
}

func sameJSON(got, want string) error {
	decode := func(text string) (value any) {
		d := json.NewDecoder(strings.NewReader(text))
		d.UseNumber()
		_ = d.Decode(&value)
		return value
	}
	if value := decode(got); value == nil || !reflect.DeepEqual(value, decode(want)) {
		return fmt.Errorf("got %.300s, want %.300s", got, want)
	}
	return nil
}

func wantJSON(t *testing.T, r localtest.Response, want string) {
	t.Helper()
	if err := sameJSON(r.Body, want); err != nil || r.Status != http.StatusOK {
		t.Errorf("status %d: %v", r.Status, err)
	}
}

// wantRefusal checks for a problem that changed nothing.
func wantRefusal(t *testing.T, r localtest.Response, status int, code string) {
	t.Helper()
	if r.Status != status || r.Code != code || r.Detail == "" || r.Applied != "no" || r.Header.Get("Content-Type") != "application/problem+json" {
		t.Errorf("got %v as %q, want a %d %s with a detail and applied: no", r, r.Header.Get("Content-Type"), status, code)
	}
}

// wantUnavailable checks for one of the errors that a fault may cause.
func wantUnavailable(t *testing.T, r localtest.Response) {
	t.Helper()
	if r.Status != http.StatusServiceUnavailable && r.Status != http.StatusGatewayTimeout || r.Detail == "" || r.Applied != "no" && r.Applied != "unknown" {
		t.Errorf("got %v, want a 503 or 504 with a detail and applied", r)
	}
}

func wantFailure(t *testing.T, r localtest.Result, cause string) {
	t.Helper()
	if r.Code != 1 || !strings.Contains(r.Stderr, cause) {
		t.Errorf("got %v\nwant exit 1 and an error that names %q", r, cause)
	}
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v in %q", err, text)
	}
	return value
}

// within gives the header that limits a call's time.
func within(ms int) []string { return []string{"Tagalong-Timeout-Ms", fmt.Sprint(ms)} }

// awaitCount waits until every given node reads the count, as the weaker levels may take a while to.
func awaitCount(t *testing.T, c *localtest.Cluster, group string, want int64, nodes ...string) {
	t.Helper()
	for _, node := range nodes {
		localtest.Eventually(t, func() error {
			r := c.Call(node, group, "count", countIt)
			if got := r.Int("count"); got > want {
				t.Fatalf("%s at %s counts %d, more than the %d written", group, node, got, want)
			} else if got < want {
				return fmt.Errorf("%s at %s: got %v, want %d", group, node, r, want)
			}
			return nil
		})
	}
}

// awaitCopy reads at a node until the node answers from a copy of its own.
func awaitCopy(t *testing.T, c *localtest.Cluster, group, node string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if ran := c.MustCall(node, group, "count", countIt).Header.Get("Tagalong-Node"); ran != node {
			return fmt.Errorf("a read of %s at %s ran on %s", group, node, ran)
		}
		return nil
	})
}

// keepOnRegionals puts a group where no loss of edges, nor of edges and one regional, can take its majority.
// A move chooses only the owner. A group that was born while a regional seemed down has an edge in its place, and keeps it
// until that regional is made the owner.
func keepOnRegionals(t *testing.T, c *localtest.Cluster, group string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		c.Move(group, "r2")
		replicas := c.Inspect("r2", group).Replicas
		if slices.Equal(slices.Sorted(slices.Values(replicas)), regionals) {
			return nil
		}
		for _, regional := range regionals {
			if !slices.Contains(replicas, regional) {
				c.Move(group, regional)
			}
		}
		return fmt.Errorf("%s was moved to r2, and is on %v", group, replicas)
	})
}

// awaitHealth waits until every node is ready and every group at full strength.
func awaitHealth(c *localtest.Cluster) { c.Must("status", "--wait", localtest.Timeout.String()) }

// restart kills and starts nodes, and waits until they are ready.
func restart(c *localtest.Cluster, nodes ...string) {
	c.Fault("kill", nodes...)
	c.Fault("start", nodes...)
	c.AwaitReady(nodes...)
}
