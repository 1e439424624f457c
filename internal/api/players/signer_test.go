package players

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tagalong/internal/api/schema"
)

func TestASignerEndsOnlyWithItsKeyItsIssuerOrItsAudience(t *testing.T) {
	own, private, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	login := func(issuer, audience string, keys ...ed25519.PublicKey) *Login {
		var listed []string
		for _, key := range keys {
			listed = append(listed, fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","x":%q}`, base64.RawURLEncoding.EncodeToString(key)))
		}
		settings := schema.Players{Issuer: issuer, Audience: audience, JWKS: []byte(`{"keys":[` + strings.Join(listed, ",") + `]}`)}
		return NewLogin(settings, nil, NewKeys(t.Context(), settings, nil, slog.Default(), time.Now, func() {}))
	}
	now := time.Now()
	token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "i", "aud": "a", "sub": "ann", "exp": now.Unix() + 3600}).SignedString(private)
	for _, entry := range []*Login{login("i", "a", own), login("i", "a", other, own), login("i", "a", own, other)} {
		pass, err := entry.Verify(token, now, now)
		if err != nil {
			t.Fatal(err)
		}
		for _, owner := range []*Login{login("i", "a", own), login("i", "a", other, own), login("i", "a", other), login("j", "a", own), login("i", "b", own)} {
			if _, err := owner.Verify(token, now, now); owner.Takes(pass.Signer) != (err == nil) {
				t.Errorf("%s takes the signer: %v, but says of its token: %v", owner.settings.JWKS, owner.Takes(pass.Signer), err)
			}
		}
	}
}
