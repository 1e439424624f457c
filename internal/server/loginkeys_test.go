package server

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestAnOwnerRefusesAKeyThatTheLoginServiceHasDropped(t *testing.T) {
	c := newCluster(t)
	var listed atomic.Pointer[string]
	login := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, *listed.Load()) }))
	defer login.Close()
	// newKey leaves the service with no other, and gives a token that it has signed.
	newKey := func() string {
		public, private, _ := ed25519.GenerateKey(nil)
		listed.Store(new(fmt.Sprintf(`{"keys":[{"kty":"OKP","crv":"Ed25519","x":%q}]}`, base64.RawURLEncoding.EncodeToString(public))))
		return must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "i", "aud": "a", "sub": "ann", "exp": time.Now().Unix() + 3600}).SignedString(private))
	}
	old, admin := newKey(), c.r1.admin(c.AdminToken)
	eventually(t, func() error {
		return admin.SetPlayers(t.Context(), client.Players{Issuer: "i", Audience: "a", JWKSURL: login.URL})
	})
	add := func(through *box, token string) error {
		_, err := through.admin(token).Call(t.Context(), client.Request{Function: "score", Group: "ann", Method: "add", Argument: []byte(`{"n":1}`)})
		return err
	}
	eventually(t, func() error { return add(c.e1, old) })
	time.Sleep(2 * time.Second) // fetches are dated by the second
	fresh := newKey()
	for _, regional := range []*box{c.r1, c.r2, c.r3} {
		eventually(t, func() error { return add(regional, fresh) }) // so it has fetched the keys again
	}
	eventually(t, func() error { return admin.Move(t.Context(), "score", "ann", "r1") })
	eventually(t, func() error {
		err := add(c.e1, old)
		if err == nil {
			t.Fatal("a write under the dropped key has committed")
		} else if hasCode(err, call.Unauthenticated) {
			return nil
		}
		return err
	})
	eventually(t, func() error { return add(c.e1, fresh) })
}
