package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnOperatorsRequestEndsOnlyWhenItsNodeIsSilent(t *testing.T) {
	for _, node := range []string{"paused", "paused in mid-answer", "slow"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			var probes atomic.Int32
			probed, ended := make(chan struct{}), make(chan struct{})
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/healthz" && node == "slow" {
					if w.WriteHeader(http.StatusServiceUnavailable); probes.Add(1) == 2*silentProbes+2 {
						close(probed)
					}
					return
				}
				if r.URL.Path != "/healthz" && node == "paused in mid-answer" {
					w.(http.Flusher).Flush()
				}
				select {
				case <-probed:
				case <-ended:
				}
			}))
			defer server.Close()
			defer close(ended)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := NewAdmin(server.URL, Config{Token: "t"}).Delete(ctx, "kv", "a")
			failure, _ := errors.AsType[*Error](err)
			if node == "slow" && err != nil ||
				node != "slow" && (failure == nil || failure.Code != Unavailable || !failure.MaybeApplied || !strings.Contains(failure.Detail, "stopped answering")) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// On a link with one queue, the probes wait behind the request's own bytes.
func TestAnOperatorsRequestGoesOnWhileItsBytesMayFlow(t *testing.T) {
	for name, upload := range map[string]int{"download": 0, "upload": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var probes atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/healthz" {
					probes.Add(1)
					<-r.Context().Done()
					return
				}
				_, _ = io.Copy(io.Discard, r.Body) // as the link's buffers do
				for probes.Load() <= silentProbes && r.Context().Err() == nil {
					if time.Sleep(100 * time.Millisecond); upload == 0 {
						_, _ = w.Write([]byte{0})
						w.(http.Flusher).Flush()
					}
				}
			}))
			defer server.Close()
			a := NewAdmin(server.URL, Config{Token: "t"})
			if _, err := exchange[[]byte](t.Context(), a.web, http.MethodPut, server.URL, make([]byte, upload)); err != nil {
				t.Error(err)
			}
		})
	}
}
