package endpoint

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// A regional sends many requests through one Sender.
type regional struct {
	*Sender
	t    *testing.T
	skew time.Duration
}

func newRegional(t *testing.T) *regional {
	return &regional{Sender: NewSender(t.Context(), NewVault(nil), 64, func(f func()) { f() }), t: t}
}

func (r *regional) name(s schema.EndpointSettings) (send func() outbound.Response) {
	to, err := r.vault.Seal(s)
	if err != nil {
		r.t.Fatal(err)
	}
	return func() (response outbound.Response) {
		answer := make(chan []byte)
		r.Send(to.Sealed, wire.Encode(&outbound.Request{Key: "k", Method: "POST"}), time.Now().Add(r.skew), func(encoded []byte) { answer <- encoded })
		wire.MustDecode(<-answer, &response)
		return response
	}
}

func forPushes(address string) schema.EndpointSettings {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	return withOAuth(address, map[string]any{"type": "apple", "private_key": pemOf(key), "private_key_id": "k", "issuer": "team"})
}

func TestAConnectionCarriesOneEndpointsCredentials(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RemoteAddr) })
	r := newRegional(t)
	old, next := r.name(forPushes(address)), r.name(forPushes(address))
	if a, b := old(), next(); a.Status != http.StatusOK || string(a.Body) == string(b.Body) {
		t.Errorf("the requests came from %s and %s %s", a.Body, b.Body, a.Failure)
	}
}

func TestConnectionsAreReplacedAndSoonerAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &pools{budget: newBudget(64), now: time.Now, of: map[string]*pool{}}
		sound, failing := ps.take("a"), ps.take("b")
		failing.failed.Store(true)
		if time.Sleep(failedPoolLasts); ps.take("a") != sound || ps.take("b") == failing {
			t.Error("only the pool that has failed should be new")
		}
		if time.Sleep(poolLasts); ps.take("a") == sound || len(ps.of) != 1 {
			t.Errorf("old pools are among the %d", len(ps.of))
		}
	})
}

func TestApplesRefusalOfATokenIsAFailure(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	r := newRegional(t)
	if push, plain := r.name(forPushes(address))(), r.name(schema.EndpointSettings{URL: address})(); push.Failure == "" || plain.Status != http.StatusForbidden {
		t.Errorf("got %+v and %+v", push, plain)
	}
}

func TestTokensAndSignaturesHaveTheGivenDate(t *testing.T) {
	r := newRegional(t)
	r.skew = 2 * time.Hour
	got := r.name(forPushes(serve(t, func(w http.ResponseWriter, r *http.Request) {
		var claims jwt.RegisteredClaims
		_, _, _ = jwt.NewParser().ParseUnverified(strings.TrimPrefix(r.Header.Get(authorization), "Bearer "), &claims)
		_, _ = fmt.Fprint(w, r.Header.Get(timeHeader), " ", claims.IssuedAt.Unix())
	})))()
	for _, text := range strings.Split(string(got.Body), " ") {
		if at, _ := strconv.ParseInt(text, 10, 64); time.Until(time.Unix(at, 0)) < time.Hour {
			t.Errorf("got %q %s", got.Body, got.Failure)
		}
	}
}

func TestAConflictWithTheLibrarysOwnRepeatIsAFailure(t *testing.T) {
	var asked atomic.Int32
	send := newRegional(t).name(schema.EndpointSettings{URL: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusConflict)
	})})
	if first, broken := send(), send(); first.Status != http.StatusConflict || broken.Failure == "" {
		t.Errorf("got %+v, and then %+v", first, broken)
	}
}

func TestEachFormOfRetryAfter(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for header, want := range map[string]time.Duration{
		"": 0, "soon": 0, "-1": 0, "2": 2 * time.Second, "99999999999": 5 * time.Minute, "1800000002000": 2 * time.Second, "1799999999000": 0,
		now.Add(time.Minute).UTC().Format(http.TimeFormat): time.Minute,
	} {
		if got := retryAfter(&http.Response{Header: http.Header{"Retry-After": {header}}}, now); got != want {
			t.Errorf("%q gives %v, not %v", header, got, want)
		}
	}
}

func FuzzRetryAfter(f *testing.F) {
	f.Add("1800000002000")
	f.Fuzz(func(t *testing.T, header string) {
		if got := retryAfter(&http.Response{Header: http.Header{"Retry-After": {header}}}, time.Now()); got < 0 || got > 5*time.Minute {
			t.Errorf("got %v", got)
		}
	})
}

type busyIssuer struct{ fetches atomic.Int32 }

func (i *busyIssuer) RoundTrip(*http.Request) (*http.Response, error) {
	i.fetches.Add(1)
	w := httptest.NewRecorder()
	w.Header().Set("Retry-After", "120")
	w.WriteHeader(http.StatusTooManyRequests)
	return w.Result(), nil
}

func TestATokenServiceIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(busyIssuer)
		cache, settings := newTokens(context.Background(), service, time.Now), withOAuth("", clientAt("https://login.example"))
		askBoth := func() int32 {
			_, _ = cache.get([]byte("a"), settings)
			_, _ = cache.get([]byte("b"), settings)
			return service.fetches.Load()
		}
		first := askBoth()
		if time.Sleep(119 * time.Second); askBoth() != first {
			t.Error("it was asked too soon")
		}
		if time.Sleep(time.Second); askBoth() == first {
			t.Error("it was not asked again")
		}
	})
}
