package endpoint

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

func withOAuth(address string, fields map[string]any, scopes ...string) schema.EndpointSettings {
	text, _ := json.Marshal(fields)
	return schema.EndpointSettings{URL: address, OAuth: text, Scopes: scopes}
}

func clientAt(address string) map[string]any {
	return map[string]any{"type": "client_credentials", "token_uri": address, "client_id": "game", "client_secret": hidden, "parameters": map[string]string{"audience": "store"}}
}

func pemOf(key any) string {
	der, _ := x509.MarshalPKCS8PrivateKey(key)
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

func sendWith(t *testing.T, s schema.EndpointSettings) (response outbound.Response) {
	t.Helper()
	vault := NewVault([]byte("authority"))
	to, err := vault.Seal(s)
	if err != nil {
		t.Fatal(err)
	}
	answer := make(chan []byte)
	NewSender(t.Context(), vault, 64, func(f func()) { f() }).Send(to.Sealed, wire.Encode(&outbound.Request{Method: "GET"}), time.Now(), func(encoded []byte) { answer <- encoded })
	wire.MustDecode(<-answer, &response)
	return response
}

func TestEachKindOfCredentialsGetsItsToken(t *testing.T) {
	google, _ := rsa.GenerateKey(rand.Reader, 2048)
	apple, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	describe := func(signed string, key any) string {
		claims := jwt.MapClaims{}
		token, err := jwt.ParseWithClaims(signed, claims, func(*jwt.Token) (any, error) { return key, nil }, jwt.WithIssuedAt())
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(token.Header["kid"], " ", claims["iss"], " ", claims["scope"], " ", claims["bid"])
	}
	tokens := serve(t, func(w http.ResponseWriter, r *http.Request) {
		id, secret, _ := r.BasicAuth()
		token := fmt.Sprint(id, " ", secret, " ", r.FormValue("scope"), " ", r.FormValue("audience"))
		if r.FormValue("assertion") != "" {
			token = describe(r.FormValue("assertion"), &google.PublicKey)
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(map[string]any{"access_token": token, "expires_in": 3600})
	})
	store := serve(t, func(w http.ResponseWriter, r *http.Request) {
		token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		if strings.HasPrefix(token, "ey") {
			token = describe(token, &apple.PublicKey)
		}
		_, _ = io.WriteString(w, token)
	})
	account := map[string]any{"type": "service_account", "project_id": "p", "token_uri": tokens, "client_email": "a@game", "private_key": pemOf(google), "private_key_id": "k1"}
	for want, s := range map[string]schema.EndpointSettings{
		"game " + hidden + " a b store": withOAuth(store, clientAt(tokens), "a", "b"),
		"k1 a@game play <nil>":          withOAuth(store, account, "play"),
		"k2 team <nil> <nil>":           withOAuth(store, map[string]any{"type": "apple", "private_key": pemOf(apple), "private_key_id": "k2", "issuer": "team"}),
		"k2 id <nil> game":              withOAuth(store, map[string]any{"type": "apple", "private_key": pemOf(apple), "private_key_id": "k2", "issuer": "id", "bundle_id": "game"}),
	} {
		if got := sendWith(t, s); string(got.Body) != want {
			t.Errorf("got %q %s, want %q", got.Body, got.Failure, want)
		}
	}
}

func TestBadCredentialsAreRefusedWithTheirCause(t *testing.T) {
	const address = "https://store.example"
	twice := withOAuth(address, clientAt(address))
	twice.Headers = map[string]string{"authorization": hidden}
	for cause, s := range map[string]schema.EndpointSettings{
		"JSON object":     {URL: address, OAuth: []byte(`"` + hidden + `"`)},
		`"type"`:          withOAuth(address, map[string]any{"type": hidden}),
		`"token_uri"`:     withOAuth(address, clientAt(hidden)),
		`"client_secret"`: withOAuth(address, map[string]any{"type": "client_credentials", "token_uri": address, "client_id": "game"}),
		"RSA key":         withOAuth(address, map[string]any{"type": "service_account", "token_uri": address, "client_email": "a", "private_key": hidden}, "play"),
		".p8":             withOAuth(address, map[string]any{"type": "apple", "private_key": hidden}),
		"scopes need":     {URL: address, Scopes: []string{"play"}},
		"by itself":       twice,
	} {
		if _, err := NewVault(nil).Seal(s); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), hidden) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestATokenServiceThatFailsShowsNoSecret(t *testing.T) {
	store := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("a request has left with no token") })
	for want, handler := range map[string]http.HandlerFunc{
		"answered 401, invalid_client": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":"invalid_client","error_description":"`+hidden+`"}`, http.StatusUnauthorized)
		},
		"answered 400": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":"`+hidden+`"}`, http.StatusBadRequest)
		},
		"answered 307": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, store, http.StatusTemporaryRedirect) },
		"or gave none": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(w, `{"access_token":"broken\n"}`)
		},
		"gave none": func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, hidden) },
	} {
		if got := sendWith(t, withOAuth(store, clientAt(serve(t, handler)))); !strings.HasSuffix(got.Failure, want) {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
}

// issuer numbers its tokens, which last for 100 s. It opens no socket, so its time can be made up.
type issuer struct {
	fetches atomic.Int32
	hangs   atomic.Bool
}

func (i *issuer) RoundTrip(r *http.Request) (*http.Response, error) {
	n, w := i.fetches.Add(1), httptest.NewRecorder()
	if i.hangs.Load() {
		<-r.Context().Done()
		return nil, errors.New("no answer")
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = fmt.Fprintf(w, `{"access_token":"%d","expires_in":100}`, n)
	return w.Result(), nil
}

func TestATokenIsSharedAndRenewedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, sealed := new(issuer), []byte("store")
		cache, settings := newTokens(context.Background(), service, time.Now), withOAuth("", clientAt("https://login.example"))
		want := func(after time.Duration, token string, waits time.Duration) {
			t.Helper()
			time.Sleep(after)
			var crowd sync.WaitGroup
			began := time.Now()
			for range 20 {
				crowd.Go(func() {
					got, err := cache.get(sealed, settings)
					if err != nil {
						got = "none"
					}
					if !strings.Contains(token, got) || time.Since(began) > waits {
						t.Errorf("after %v more: got %s in %v, want %s", after, got, time.Since(began), token)
					}
				})
			}
			crowd.Wait()
			synctest.Wait()
		}
		want(0, "1", 0)
		cache.refused(sealed, "1") // too soon
		want(70*time.Second, "1", 0)
		want(6*time.Second, "1 or 2", 0)
		want(3*time.Second, "2", 0)
		cache.refused(sealed, "1")
		want(0, "2", 0)
		cache.refused(sealed, "2")
		want(0, "3", 0)

		service.hangs.Store(true)
		want(76*time.Second, "3", 0)
		want(20*time.Second, "none", fetchFor)
		want(0, "none", 0)
		service.hangs.Store(false)
		want(fetchEvery, fmt.Sprint(service.fetches.Load()+1), 0)
		if n := service.fetches.Load(); n > 8 {
			t.Errorf("%d fetches", n)
		}
	})
}
