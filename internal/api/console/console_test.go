package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tagalong/internal/api/console"
)

// What the page does is tested in a browser, by test/console.test.ts.
func TestServesThePageAndNothingElse(t *testing.T) {
	for path, want := range map[string]struct {
		status int
		kind   string
	}{
		"/console/":           {http.StatusOK, "text/html"},
		"/console/main.js":    {http.StatusOK, "text/javascript"},
		"/console/style.css":  {http.StatusOK, "text/css"},
		"/console/console.go": {http.StatusNotFound, "text/plain"},
	} {
		w := httptest.NewRecorder()
		console.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if kind := w.Header().Get("Content-Type"); w.Code != want.status || !strings.HasPrefix(kind, want.kind) {
			t.Errorf("%s: got %d %s, want %d %s", path, w.Code, kind, want.status, want.kind)
		}
		if policy := w.Header().Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'self'") {
			t.Errorf("%s: the policy %q lets the page reach other origins", path, policy)
		}
	}
}
