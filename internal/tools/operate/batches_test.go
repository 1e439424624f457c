package operate

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// warehouse stands for a cluster of 40 regionals that answers at once. Its groups are named by their numbers.
type warehouse struct {
	calls    float64 // a second, at its one node
	groups   int
	archives [][]byte
	imports  []atomic.Int32 // by group
	// fickle has it refuse some bulk requests, fail others, and leave groups out of the rest.
	fickle   bool
	requests atomic.Int32
	// crowded has it do no group in bulk, and refuse so many requests for each one's archive.
	crowded int32
	refused sync.Map
}

func newWarehouse(t testing.TB, groups int, fickle bool) (*warehouse, *Cluster) {
	w, random := &warehouse{groups: groups, imports: make([]atomic.Int32, groups), fickle: fickle}, rand.New(rand.NewPCG(1, 1))
	for range min(groups, 10_000) { // too many for the compressor to remember
		value := make([]byte, 2000)
		for i := 1; i < len(value); i++ {
			value[i] = byte('a' + random.IntN(26))
		}
		w.archives = append(w.archives, (&archives.Archive{Function: "f", Level: call.Strict, Exact: true, Keys: []state.Change{{Key: "ak", Value: value}}}).Bytes())
	}
	node := httptest.NewServer(w)
	t.Cleanup(node.Close)
	return w, Connect([]string{node.URL}, "token")
}

// trade gives a group's archive, and counts an import of the right one.
func (w *warehouse) trade(name string, imported []byte) []byte {
	number, _ := strconv.Atoi(name)
	archive := w.archives[number%len(w.archives)]
	if len(imported) == 0 {
		return archive
	}
	if bytes.Equal(imported, archive) {
		w.imports[number].Add(1)
	}
	return nil
}

func (w *warehouse) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	deployment := client.Deployment{Name: "f", Version: 1, Code: function.Code{Module: "m"}, Manifest: function.Manifest{Level: call.Strict}}
	var answer any = schema.Hold{ForMs: 600_000}
	switch path := r.URL.Path; {
	case strings.HasPrefix(path, "/v1/bulk/"):
		w.serveBulk(out, body)
		return
	case strings.HasSuffix(path, "/archive"):
		if count, _ := w.refused.LoadOrStore(path, new(atomic.Int32)); count.(*atomic.Int32).Add(1) <= w.crowded {
			refuse(out, call.Overloaded)
			return
		}
		_, _ = out.Write(w.trade(strings.Split(path, "/")[4], body))
		return
	case path == "/v1/members":
		answer = schema.Members{Members: slices.Repeat([]client.Member{{Profile: member.Profile{Kind: member.Regional}, Standing: member.Active}}, 40)}
	case path == "/v1/overview":
		answer = schema.Overview{Nodes: []schema.NodeGlance{{CallsPerSecond: w.calls}}}
	case path == "/v1/status":
		answer = statusOf(service.Status{})
	case path == "/v1/functions":
		answer = schema.Functions{Functions: []client.Deployment{deployment}}
	case path == "/v1/groups/f" && r.URL.Query().Get("deleted") == "":
		var page schema.GroupPage
		next, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
		for ; next < w.groups && len(page.Groups) < 10_000; next++ {
			page.Groups = append(page.Groups, strconv.Itoa(next))
		}
		if next < w.groups {
			page.Next = fmt.Sprint(next)
		}
		answer = page
	}
	_ = json.NewEncoder(out).Encode(answer)
}

// statusOf gives the status of an upgraded cluster of one node.
func statusOf(status service.Status) client.ClusterStatus {
	var node client.NodeStatus
	status.Version, node.Status = version.Fourth, &status
	return client.ClusterStatus{Nodes: []client.NodeStatus{node}}
}

func refuse(out http.ResponseWriter, code call.Code) {
	problem := schema.ProblemOf(call.Reply{Err: call.Errorf(code, "not now"), Sole: true})
	out.WriteHeader(problem.Status)
	_ = json.NewEncoder(out).Encode(problem)
}

func (w *warehouse) serveBulk(out http.ResponseWriter, body []byte) {
	items, _ := schema.ParseBulk(body)
	if w.crowded > 0 {
		items = nil
	}
	if w.fickle {
		if code := []call.Code{"", call.Overloaded, "", call.Timeout, call.NotFound}[w.requests.Add(1)%5]; code != "" {
			refuse(out, code)
			return
		}
		items = items[len(items)/3:]
	}
	for i := range items {
		items[i].Archive = w.trade(items[i].Name, items[i].Archive)
	}
	_, _ = out.Write(schema.AppendBulk(nil, items))
}

func (w *warehouse) backUp(t testing.TB, c *Cluster) []byte {
	var file bytes.Buffer
	if summary, err := c.Backup(t.Context(), &file); err != nil || summary.Groups != int64(w.groups) || len(summary.Failed) > 0 {
		t.Fatalf("%d groups of %d were saved, and %d failed: %v", summary.Groups, w.groups, len(summary.Failed), err)
	}
	return file.Bytes()
}

func (w *warehouse) restore(t testing.TB, c *Cluster, file []byte) {
	groups := w.groups
	w.groups = 0
	if result, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{}); err != nil || len(result.Failed) > 0 {
		t.Fatalf("%d groups failed: %v", len(result.Failed), err)
	}
	w.groups = groups
	for i := range w.imports {
		if n := w.imports[i].Swap(0); n != 1 {
			t.Fatalf("group %d was imported %d times", i, n)
		}
	}
}

func TestWhatABatchLeavesUndoneIsDoneSingly(t *testing.T) {
	w, c := newWarehouse(t, 1500, true)
	w.restore(t, c, w.backUp(t, c))
}

func TestABackupWaitsForRoomForItsExports(t *testing.T) {
	w, c := newWarehouse(t, 10, false)
	w.crowded = 2 * maxAttempts
	w.backUp(t, c)
}

func TestABackupKeepsItsPaceBesideCalls(t *testing.T) {
	w, c := newWarehouse(t, groupsInBatch+besideCalls, false)
	w.calls = 500
	began := time.Now()
	if w.backUp(t, c); time.Since(began) < 900*time.Millisecond {
		t.Errorf("a second's groups were asked for in %v", time.Since(began))
	}
}

// The benchmarks show how fast one operator's machine can go, however large the cluster.
const benchmarkGroups = 400_000

func BenchmarkBackup(b *testing.B) {
	w, c := newWarehouse(b, benchmarkGroups, false)
	for b.Loop() {
		w.backUp(b, c)
	}
	b.ReportMetric(float64(b.N*benchmarkGroups)/b.Elapsed().Seconds(), "groups/s")
}

func BenchmarkRestore(b *testing.B) {
	w, c := newWarehouse(b, benchmarkGroups, false)
	file := w.backUp(b, c)
	for b.Loop() {
		w.restore(b, c, file)
	}
	b.ReportMetric(float64(b.N*benchmarkGroups)/b.Elapsed().Seconds(), "groups/s")
}
