package players

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tagalong/internal/api/schema"
)

func useTransport(t *testing.T, transport http.RoundTripper) {
	own := client.Transport
	client.Transport = transport
	t.Cleanup(func() { client.Transport = own })
}

func TestADeadConnectionSpoilsNoLaterFetch(t *testing.T) {
	type usedKey struct{}
	login := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(usedKey{}).(*atomic.Bool).Swap(true) { // each connection goes silent after one answer
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, `{"keys":[]}`)
	}))
	login.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, usedKey{}, new(atomic.Bool))
	}
	login.EnableHTTP2 = true
	login.StartTLS()
	defer login.Close()
	trusting := client.Transport.(*http.Transport).Clone()
	trusting.TLSClientConfig, trusting.ForceAttemptHTTP2 = login.Client().Transport.(*http.Transport).TLSClientConfig, true
	useTransport(t, trusting)
	for range 3 {
		if _, err := readKeys(t.Context(), schema.Players{JWKSURL: login.URL}); err != nil {
			t.Fatal(err)
		}
	}
}

// A mockLogin answers every fetch alike, with no network, and counts them.
type mockLogin struct {
	status     int
	retryAfter func() string
	fetches    atomic.Int64
}

func (m *mockLogin) RoundTrip(*http.Request) (*http.Response, error) {
	m.fetches.Add(1)
	w := httptest.NewRecorder()
	if m.retryAfter != nil {
		w.Header().Set("Retry-After", m.retryAfter())
	}
	w.WriteHeader(m.status)
	_, _ = w.WriteString(`{"keys":[]}`)
	return w.Result(), nil
}

func TestBadTokensCostTheLoginServiceLittle(t *testing.T) {
	for name, c := range map[string]struct {
		login       *mockLogin
		least, most int64 // fetches in ten minutes
	}{
		"nothing new":     {&mockLogin{status: 200}, 60, 82},
		"an outage":       {&mockLogin{status: 503}, 60, 82},
		"too many":        {&mockLogin{status: 429}, 60, 61},
		"wait a minute":   {&mockLogin{status: 429, retryAfter: func() string { return "60" }}, 10, 11},
		"wait for a date": {&mockLogin{status: 503, retryAfter: func() string { return time.Now().UTC().Add(time.Minute).Format(http.TimeFormat) }}, 10, 11},
		"wait a day":      {&mockLogin{status: 429, retryAfter: func() string { return "86400" }}, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			useTransport(t, c.login)
			synctest.Test(t, func(t *testing.T) {
				keys := NewKeys(t.Context(), schema.Players{JWKSURL: "https://login.example/keys"}, nil, slog.New(slog.DiscardHandler), time.Now, func() {})
				for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					synctest.Wait()
					_ = keys.Refresh(t.Context(), time.Now().Add(2*time.Second))
				}
				if got := c.login.fetches.Load(); got < c.least || got > c.most {
					t.Errorf("%d fetches", got)
				}
				keys.Close()
				time.Sleep(2 * fetchEvery) // for the last run to end
			})
		})
	}
}

func TestNobodyWaitsForARunThatIsHeldPastTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Refresher)
		r.Update = func() error { r.Hold(time.Minute); return nil }
		start := time.Now()
		if first, second := r.Refresh(t.Context(), start.Add(time.Second)), r.Refresh(t.Context(), start.Add(time.Second)); first != nil || second == nil || time.Since(start) > 0 {
			t.Errorf("got %v and %v, after %v", first, second, time.Since(start))
		}
		if err := r.Refresh(t.Context(), start.Add(time.Hour)); err != nil || time.Since(start) != time.Minute {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}
