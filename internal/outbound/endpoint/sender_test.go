package endpoint

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

const hidden = "hunter2"

var oldKey, newKey = strings.Repeat("o", 24), strings.Repeat("n", 32)

func send(t *testing.T, address string, r outbound.Request) (response outbound.Response) {
	t.Helper()
	secret := func(key string) string { return "whsec_" + base64.StdEncoding.EncodeToString([]byte(key)) }
	vault := NewVault([]byte("authority"))
	to, err := vault.Seal(schema.EndpointSettings{URL: address + "/v1/?key=" + hidden, Headers: map[string]string{"x-key": hidden}, SigningSecrets: []string{secret(oldKey), secret(newKey)}})
	if err != nil || strings.Contains(fmt.Sprintf("%s", to), hidden) {
		t.Fatalf("sealed as %s: %v", to, err)
	}
	if _, err := NewVault([]byte("another")).Open(to.Sealed); err == nil {
		t.Fatal("another cluster opens it")
	}
	answer := make(chan []byte)
	NewSender(t.Context(), vault, 64, func(f func()) { f() }).Send(to.Sealed, wire.Encode(&r), time.Now(), func(encoded []byte) { answer <- encoded })
	wire.MustDecode(<-answer, &response)
	return response
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestARequestIsSignedWithBothSecrets(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		for _, key := range []string{oldKey, newKey} {
			mac := hmac.New(sha256.New, []byte(key))
			_, _ = fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body)
			if !strings.Contains(r.Header.Get("webhook-signature"), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))) {
				w.WriteHeader(http.StatusUnauthorized)
			}
		}
		_, _ = fmt.Fprintln(w, r.Method, r.RequestURI, r.Header.Get("Idempotency-Key"), r.Header.Get("X-Key"), r.Header.Get("Content-Type"), string(body))
	})
	got := send(t, address, outbound.Request{Key: "k1", Method: "PUT", Path: "/a%2Fb?n=1", Body: []byte("{}")})
	if want := "PUT /v1/a%2Fb?key=hunter2&n=1 k1 hunter2 application/json {}\n"; got.Status != http.StatusOK || string(got.Body) != want {
		t.Errorf("got %d %s%s", got.Status, got.Body, got.Failure)
	}
}

func TestARedirectIsNotFollowedAndALongBodyIsCut(t *testing.T) {
	elsewhere := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") })
	got := send(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", elsewhere)
		w.Header().Set("Retry-After", "7")
		w.WriteHeader(http.StatusTemporaryRedirect)
		_, _ = w.Write(make([]byte, outbound.MaxBodyBytes+1))
	}), outbound.Request{Method: "GET"})
	if got.Status != http.StatusTemporaryRedirect || got.RetryAfter != 7*time.Second || !got.Truncated || len(got.Body) != outbound.MaxBodyBytes {
		t.Errorf("got %d with %d bytes, to retry after %v: %s", got.Status, len(got.Body), got.RetryAfter, got.Failure)
	}
}

func TestAFailureNamesItsCauseAndNoSecret(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	echo := serve(t, func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = fmt.Fprintln(conn, r.Method, r.RequestURI)
		_ = conn.Close()
	})
	for address, cause := range map[string]string{untrusted.URL: "certificate", echo: "not HTTP"} {
		if got := send(t, address, outbound.Request{Method: "GET"}).Failure; !strings.Contains(got, cause) || strings.Contains(got, hidden) || strings.Contains(got, "127.0.0.1") {
			t.Errorf("got %q, want %q", got, cause)
		}
	}
}

func TestBadSettingsAreRefusedWithoutTheirSecrets(t *testing.T) {
	const good = "https://store.example"
	for _, s := range []schema.EndpointSettings{
		{}, {URL: "store.example/" + hidden}, {URL: "ftp://store.example"}, {URL: "https://:1"}, {URL: good + "/#" + hidden}, {URL: good + "/%" + hidden},
		{URL: good, Headers: map[string]string{"Bearer " + hidden: ""}}, {URL: good, Headers: map[string]string{"host": "x"}}, {URL: good, Headers: map[string]string{"A": hidden + "\n"}},
		{URL: good, SigningSecrets: []string{hidden}}, {URL: good, SigningSecrets: []string{NewSecret(), NewSecret(), NewSecret()}},
	} {
		if _, err := NewVault(nil).Seal(s); err == nil || strings.Contains(err.Error(), hidden) {
			t.Errorf("%v: %v", s, err)
		}
	}
}

// It composes requests, and sends none.
func FuzzARequestStaysBelowItsEndpoint(f *testing.F) {
	for _, seed := range []string{"", "/a?b", "//other.example", "/%2e%2e/x", "?/../x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, target string) {
		if r := (outbound.Request{Method: "GET", Path: target}); r.Check() != nil {
			return
		}
		to, err := url.Parse(join("https://store.example/v1", target))
		if err != nil || to.Host != "store.example" || !strings.HasPrefix(path.Clean(to.Path)+"/", "/v1/") {
			t.Errorf("%q leads to %v: %v", target, to, err)
		}
	})
}

func TestAHeaderInTwoSpellingsIsRefused(t *testing.T) {
	if checkHeaders(map[string]string{"Authorization": "old", "authorization": "new"}) == nil {
		t.Error("each request would carry one or the other")
	}
}
