// Package players decides who a player is, and how much one may do.
package players

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	remembered  = 1 << 15         // players and tokens, at one entry
	recheckIn   = 5 * time.Minute // how long a withdrawn key's tokens may still pass
	clockLeeway = 30 * time.Second
	maxToken    = 16 << 10
)

// Only public-key signatures: a shared secret in a key set would let every node mint tokens.
var algorithms = []string{"EdDSA", "ES256", "ES384", "ES512", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}

// Login checks players' tokens under one version of the settings.
type Login struct {
	settings schema.Players
	devKey   ed25519.PublicKey
	keys     func() (keyfunc.Keyfunc, error)
	verified *lru.Cache[[sha256.Size]byte, pass]
	stop     context.CancelFunc
}

// A pass spares a token its signature check for a while.
type pass struct {
	player           string
	expires, recheck time.Time
}

// NewLogin doesn't block: the login service's keys are fetched on first use.
func NewLogin(settings schema.Players, devKey []byte, log *slog.Logger) *Login {
	ctx, stop := context.WithCancel(context.Background())
	verified, _ := lru.New[[sha256.Size]byte, pass](remembered) // fails only on a size below one
	keys := sync.OnceValues(func() (keyfunc.Keyfunc, error) { return loadKeys(ctx, settings, log) })
	return &Login{settings: settings, devKey: devKey, keys: keys, verified: verified, stop: stop}
}

// Close stops refreshing the keys.
func (l *Login) Close() { l.stop() }

var errNoKeys = errors.New("this node has not been able to fetch the login service's keys")

// Verify gives the player that a token names, and when the token expires.
func (l *Login) Verify(token string, now time.Time) (player string, expires time.Time, _ *call.Error) {
	if len(token) > maxToken || strings.Count(token, ".") != 2 {
		return "", expires, call.Errorf(call.Unauthenticated, "the token is neither the admin token nor a player's JWT")
	}
	digest := sha256.Sum256([]byte(token))
	if p, ok := l.verified.Get(digest); ok && now.Before(p.recheck) && now.Before(p.expires) {
		return p.player, p.expires, nil
	}
	claims, err := l.parse(token, now)
	switch {
	case errors.Is(err, errNoKeys): // the token may well be good
		return "", expires, call.Errorf(call.NoQuorum, "%v", errNoKeys)
	case err != nil:
		return "", expires, call.Errorf(call.Unauthenticated, "the player's token is refused: %v", err)
	}
	l.verified.Add(digest, pass{claims.Subject, claims.ExpiresAt.Time, now.Add(recheckIn)})
	return claims.Subject, claims.ExpiresAt.Time, nil
}

func (l *Login) parse(token string, now time.Time) (*jwt.RegisteredClaims, error) {
	claims := new(jwt.RegisteredClaims)
	parsed, err := jwt.ParseWithClaims(token, claims, l.keyFor, jwt.WithValidMethods(algorithms), jwt.WithoutClaimsValidation())
	if err != nil {
		return nil, err
	}
	rules := []jwt.ParserOption{jwt.WithExpirationRequired(), jwt.WithLeeway(clockLeeway), jwt.WithTimeFunc(func() time.Time { return now })}
	if parsed.Header["kid"] != devKeyID {
		rules = append(rules, jwt.WithIssuer(l.settings.Issuer), jwt.WithAudience(l.settings.Audience))
	}
	if err := jwt.NewValidator(rules...).Validate(claims); err != nil {
		return nil, err
	}
	if !now.Before(claims.ExpiresAt.Time) { // the leeway is for "nbf" alone
		return nil, jwt.ErrTokenExpired
	}
	return claims, CheckName(claims.Subject)
}

func (l *Login) keyFor(token *jwt.Token) (any, error) {
	if token.Header["kid"] == devKeyID {
		if len(l.devKey) == 0 {
			return nil, errors.New("this cluster has no development key")
		}
		return l.devKey, nil
	}
	keys, err := l.keys()
	if err != nil {
		return nil, err
	}
	key, err := keys.Keyfunc(token)
	if err != nil {
		if all, _ := keys.Storage().KeyReadAll(context.Background()); len(all) == 0 {
			return nil, errNoKeys
		}
	}
	return key, err
}

// CheckName refuses a name that can't stand before the "/" of a player's own groups.
func CheckName(player string) error {
	if player == "" || len(player) > call.MaxNameBytes || !utf8.ValidString(player) || strings.Contains(player, "/") {
		return fmt.Errorf(`a player's name ("sub") must be 1 to %d bytes of UTF-8 without "/"`, call.MaxNameBytes)
	}
	return nil
}

// Check refuses settings that would lock players out or let strangers in. It fetches the keys.
func Check(ctx context.Context, s schema.Players) error {
	if s.CallsPerSecond < 0 || s.CallBurst < 0 || s.GroupsPerHour < 0 || s.GroupBurst < 0 {
		return errors.New("a limit is negative")
	}
	switch {
	case s.JWKSURL == "" && len(s.JWKS) == 0:
		return nil
	case s.JWKSURL != "" && len(s.JWKS) > 0:
		return errors.New(`give "jwks_url" or "jwks", not both`)
	case s.Issuer == "" || s.Audience == "":
		return errors.New(`"issuer" and "audience" are required, or tokens meant for another service would pass`)
	case s.JWKSURL != "" && !private(s.JWKSURL):
		return errors.New(`"jwks_url" must be https, or http on loopback`)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys, err := loadKeys(ctx, s, nil)
	if err != nil {
		return fmt.Errorf("can't read the key set: %w", err)
	}
	all, _ := keys.Storage().KeyReadAll(ctx)
	switch {
	case len(all) == 0:
		return errors.New("the key set is empty")
	case len(s.JWKS) > 0 && slices.ContainsFunc(all, isSecret):
		return errors.New(`"jwks" holds a private or shared key, and every node would store it: give the public keys only`)
	}
	return nil
}

// WithDefaults fills in the limits that are left out.
func WithDefaults(s schema.Players) schema.Players {
	s.CallsPerSecond, s.CallBurst = cmp.Or(s.CallsPerSecond, 50), cmp.Or(s.CallBurst, 200)
	s.GroupsPerHour, s.GroupBurst = cmp.Or(s.GroupsPerHour, 600), cmp.Or(s.GroupBurst, 50)
	return s
}
