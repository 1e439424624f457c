package operate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

func TestADeployThatHasWaitedUndoesNoLaterOne(t *testing.T) {
	var attempts atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, body := http.StatusOK, `{}`
		switch {
		case r.Method == http.MethodGet: // a rival deploys during the wait
			body = `{"functions":[{"name":"board"}` + strings.Repeat(`,{"name":"board"}`, min(1, int(attempts.Load()))) + `]}`
		case attempts.Add(1) == 1:
			status, body = http.StatusServiceUnavailable, `{"applied":"no","code":"no_quorum","retry_after_ms":1}`
		case slices.Contains(r.URL.Query()["version"], "2"):
			status, body = http.StatusConflict, `{"applied":"no","code":"conflict"}`
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}))
	defer server.Close()
	c := ConnectWith([]string{server.URL}, client.Config{})
	if _, err := c.Deploy(t.Context(), "board", nil, ""); client.CodeOf(err) != client.Conflict {
		t.Errorf("the deploy gives %v", err)
	}
	attempts.Store(0)
	if _, err := c.Rollback(t.Context(), "board", 1); client.CodeOf(err) != client.Conflict {
		t.Errorf("the rollback gives %v", err)
	}
	attempts.Store(0)
	if _, err := c.Release(t.Context(), []string{"arena", "board"}, nil, 1); !errors.Is(err, errOvertaken) {
		t.Errorf("a release whose second function was overtaken gives %v", err)
	}
}

// waitingNode has the first change wait, and gives all other requests to serve.
func waitingNode(t *testing.T, serve func(r *http.Request, waits int) string, unknownPaths ...string) *Cluster {
	var changes atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(unknownPaths, r.URL.Path) {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(w, `{"applied":"no","code":"not_found"}`)
			return
		}
		if r.Method != http.MethodGet && changes.Add(1) == 1 {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"applied":"no","code":"no_quorum","retry_after_ms":1}`)
			return
		}
		_, _ = io.WriteString(w, serve(r, min(1, int(changes.Load()))))
	}))
	t.Cleanup(server.Close)
	return ConnectWith([]string{server.URL}, client.Config{})
}

func TestARestoreThatHasWaitedUndoesNoLaterOne(t *testing.T) {
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	functions := []client.Deployment{{Name: "f", Version: 1, Manifest: function.Manifest{Level: call.Bounded}}}
	if err := errors.Join(w.putJSON(manifestEntry, manifest{Format: backupFormat, Functions: functions}), w.putJSON(summaryEntry, Summary{Ended: time.Now()}), w.close()); err != nil {
		t.Fatal(err)
	}
	c := waitingNode(t, func(r *http.Request, waits int) string {
		if r.URL.Path == "/v1/barrier" {
			t.Error("the restore goes on")
		}
		return fmt.Sprintf(`{"for_ms":600000,"barrier":%d,"nodes":[{"status":{"cluster_version":8}}]}`, waits)
	})
	if _, err := c.Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true}); !errors.Is(err, errOvertaken) {
		t.Errorf("it gives %v", err)
	}
}

func TestAModuleThatHasWaitedUndoesNoLaterDeployOfItsNextFunction(t *testing.T) {
	c := waitingNode(t, func(r *http.Request, waits int) string {
		if versions := r.URL.Query()["version"]; r.Method != http.MethodGet && !slices.Equal(versions, []string{"1", "1"}) {
			t.Errorf("after its wait it asks for the versions %s", versions)
		}
		return `{"functions":[` + strings.Repeat(`{"name":"shop"}`, waits) + `]}`
	})
	if _, err := c.Release(t.Context(), []string{"board", "shop"}, nil, 1); err != nil {
		t.Error(err)
	}
}

func TestBeforeAnUpgradeIsFinishedAModuleThatHasWaitedUndoesNoLaterDeploy(t *testing.T) {
	old := waitingNode(t, func(_ *http.Request, waits int) string {
		return `{"functions":[` + strings.Repeat(`{"name":"shop"}`, waits) + `]}`
	}, "/v1/releases")
	if deployed, err := old.Release(t.Context(), []string{"board", "shop"}, nil, 1); len(deployed) != 1 || !errors.Is(err, errOvertaken) {
		t.Errorf("it deploys %d functions, and gives %v", len(deployed), err)
	}
}
