// Package players decides who a player is, and how much one may do.
package players

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	remembered  = 1 << 15 // players and tokens, at one entry
	clockLeeway = 30 * time.Second
	maxToken    = 16 << 10
)

// Only public-key signatures: a shared secret in a key set would let every node mint tokens.
var parser = jwt.NewParser(jwt.WithoutClaimsValidation(), jwt.WithValidMethods([]string{
	"EdDSA", "Ed25519", "ES256", "ES384", "ES512", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512",
}))

// ed25519Method is EdDSA under the name that RFC 9864 gives it.
type ed25519Method struct{ jwt.SigningMethodEd25519 }

func (*ed25519Method) Alg() string { return "Ed25519" }

func init() {
	method := new(ed25519Method)
	jwt.RegisterSigningMethod(method.Alg(), func() jwt.SigningMethod { return method })
}

// Causes for which a node that is behind could refuse a good token.
var (
	ErrOtherSettings = errors.New("it doesn't fit the players' settings")
	ErrUnknownKey    = errors.New("no key of the login service has signed it")
	ErrNoKeys        = errors.New("this node has not been able to fetch the login service's keys")

	errNotMinted = fmt.Errorf("%w: the current admin token has not minted it", ErrOtherSettings)
)

// Login checks players' tokens under one version of the settings.
type Login struct {
	settings schema.Players
	devKey   ed25519.PublicKey
	keys     *Keys
	signers  []Signer
	verified *lru.Cache[[sha256.Size]byte, Pass]
}

// Pass is what a good token says. It spares the token its signature check while the keys stay the same.
type Pass struct {
	Player  string
	Expires time.Time
	Signer  Signer
	Key     FetchedKey
	keys    *keySet
}

// NewLogin makes a Login. The development key may be nil.
func NewLogin(settings schema.Players, devKey []byte, keys *Keys) *Login {
	verified, _ := lru.New[[sha256.Size]byte, Pass](remembered) // fails only on a size below one
	l := &Login{settings: settings, devKey: devKey, keys: keys, verified: verified}
	l.signers = l.allSigners()
	return l
}

// Verify checks a token by the keys at hand. It never blocks.
// A token ends by the cluster's time, now. It may begin by the node's clock too, so that players can log in while that time is behind.
func (l *Login) Verify(token string, now, clock time.Time) (Pass, error) {
	if len(token) > maxToken {
		return Pass{}, fmt.Errorf("it is longer than %d bytes", maxToken)
	}
	digest, keys := sha256.Sum256([]byte(token)), l.keys.current.Load()
	if p, ok := l.verified.Get(digest); ok && p.keys == keys && now.Before(p.Expires) {
		return p, nil
	}
	pass, claims := Pass{keys: keys}, jwt.MapClaims{} // a struct would take "Sub" for "sub"
	var refusal error
	parsed, err := parser.ParseWithClaims(token, claims, func(t *jwt.Token) (key any, _ error) {
		// The claims come first, so that no key is sought for a token that none could save.
		if pass.Player, pass.Expires, refusal = readClaims(t, claims, now, clockLeeway+max(clock.Sub(now), 0)); refusal == nil {
			key, refusal = l.keyFor(t.Header, claims, keys)
		}
		return key, refusal
	})
	switch {
	case err == nil:
		pass.Signer, pass.Key = l.signerOf(parsed, keys)
		l.verified.Add(digest, pass)
		return pass, nil
	case refusal != nil:
		return Pass{}, refusal
	case pass.Player == "": // it never came to a key
		return Pass{}, err
	case parsed.Header["kid"] == devKeyID:
		return Pass{}, errNotMinted
	}
	return Pass{}, ErrUnknownKey
}

// IsUntimely reports whether Verify refused a token for having ended, or not begun.
func IsUntimely(err error) bool {
	return errors.Is(err, jwt.ErrTokenExpired) || errors.Is(err, jwt.ErrTokenNotValidYet)
}

func readClaims(token *jwt.Token, claims jwt.MapClaims, now time.Time, leeway time.Duration) (player string, expires time.Time, _ error) {
	if _, critical := token.Header["crit"]; critical {
		return "", expires, errors.New(`its header lists extensions as "crit", and none is supported`)
	}
	validator := jwt.NewValidator(jwt.WithExpirationRequired(), jwt.WithLeeway(leeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if err := validator.Validate(claims); err != nil {
		return "", expires, err
	}
	if begins, _ := claims["nbf"].(float64); begins > 1<<53 { // which overflows the library's dates
		return "", expires, jwt.ErrTokenNotValidYet
	}
	end, _ := claims.GetExpirationTime()
	if !now.Before(end.Time) { // the leeway is for "nbf" alone
		return "", expires, jwt.ErrTokenExpired
	}
	if player = object(claims).text("sub"); strings.ContainsRune(player, utf8.RuneError) && !schema.IsUnicode(signedSubject(token)) {
		return "", expires, errors.New(`its "sub" is not UTF-8, or has a lone surrogate`)
	}
	return player, end.Time, CheckName(player)
}

// signedSubject gives "sub" as the JSON of a parsed token spells it.
func signedSubject(token *jwt.Token) []byte {
	var claims map[string]json.RawMessage
	text, _ := parser.DecodeSegment(strings.Split(token.Raw, ".")[1])
	_ = json.Unmarshal(text, &claims)
	return claims["sub"]
}

func (l *Login) keyFor(header object, claims jwt.MapClaims, keys *keySet) (any, error) {
	switch development := header["kid"] == devKeyID; {
	case development && len(l.devKey) == 0:
		return nil, errNotMinted
	case development:
		return l.devKey, nil
	case !hasKeys(l.settings):
		return nil, fmt.Errorf("%w: no login service is set up (PUT /v1/players)", ErrOtherSettings)
	}
	audiences, _ := claims.GetAudience()
	switch {
	case object(claims).text("iss") != l.settings.Issuer:
		return nil, fmt.Errorf("%w: %w", ErrOtherSettings, jwt.ErrTokenInvalidIssuer)
	case !slices.Contains(audiences, l.settings.Audience):
		return nil, fmt.Errorf("%w: %w", ErrOtherSettings, jwt.ErrTokenInvalidAudience)
	case keys == nil:
		return nil, ErrNoKeys
	}
	return keys.candidates(header), nil
}

// CheckName refuses a name that can't stand before the "/" of a player's own groups.
func CheckName(player string) error {
	if player == "" || len(player) > call.MaxNameBytes || !utf8.ValidString(player) || strings.Contains(player, "/") {
		return fmt.Errorf(`a player's name ("sub") must be 1 to %d bytes of UTF-8 without "/"`, call.MaxNameBytes)
	}
	return nil
}
