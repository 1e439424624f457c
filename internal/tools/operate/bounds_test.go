package operate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tagalong/client"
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
		case r.URL.Query().Get("version") == "2":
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
}
