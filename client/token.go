package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"tagalong/internal/call"
)

// renewPause keeps a refused token from turning every call into a request to the login service.
const renewPause = time.Second

// roams reports whether a token is a player's or a game server's. Any other may be the admin's, which goes only where it is sent.
func roams(token string) bool {
	return isJWT(token) || strings.HasPrefix(token, "server_")
}

func isJWT(token string) bool { return strings.Count(token, ".") == 2 }

// expiryOf gives the end of a JWT, or zero.
func expiryOf(token string) time.Time {
	var claims struct{ Exp float64 }
	_, rest, _ := strings.Cut(token, ".")
	payload, _, _ := strings.Cut(rest, ".")
	if data, err := base64.RawURLEncoding.DecodeString(payload); err != nil || json.Unmarshal(data, &claims) != nil || claims.Exp <= 0 {
		return time.Time{}
	}
	return time.Unix(int64(claims.Exp), 0)
}

// tokens holds the current bearer token, and asks the source for one at a time.
type tokens struct {
	source  func(context.Context) (string, error)
	renewed func(token string)

	mu       sync.Mutex
	current  string
	failure  error
	renewing chan struct{} // closed when the source has answered
	asked    time.Time
	due      time.Time // on the cluster's clock
}

// get waits for a renewal that is under way.
func (t *tokens) get(ctx context.Context) (string, *Error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == "" {
		t.renewLocked()
	}
	if renewing := t.renewing; renewing != nil && t.due.IsZero() {
		t.mu.Unlock()
		select {
		case <-renewing:
		case <-ctx.Done():
		}
		t.mu.Lock()
	}
	if t.current == "" && t.source != nil {
		return "", call.Errorf(Unauthenticated, "the token source gave no token: %v", t.failure)
	}
	return t.current, nil
}

func (t *tokens) arePlayers() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return isJWT(t.current)
}

// refused says that the current token is no good.
func (t *tokens) refused() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = time.Time{}
	t.renewLocked()
}

// expiresAt plans a renewal for when a quarter of the token's remaining life is left.
func (t *tokens) expiresAt(expires, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.planLocked(expires, now)
}

func (t *tokens) planLocked(expires, now time.Time) {
	if t.due.IsZero() && !expires.IsZero() {
		t.due = expires.Add(-expires.Sub(now) / 4)
	}
}

func (t *tokens) renewIfDue(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.source != nil && t.renewing == nil && t.due.IsZero() { // over plain HTTP no entry says when
		t.planLocked(expiryOf(t.current), now)
	}
	if !t.due.IsZero() && now.After(t.due) {
		t.renewLocked()
	}
}

func (t *tokens) renewLocked() {
	if t.source == nil || t.renewing != nil || time.Since(t.asked) < renewPause {
		return
	}
	t.renewing, t.asked = make(chan struct{}), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		token, err := t.source(ctx)
		t.mu.Lock()
		if t.failure = err; err == nil {
			t.current, t.due = token, time.Time{}
		}
		close(t.renewing)
		t.renewing = nil
		t.mu.Unlock()
		if err == nil && t.renewed != nil {
			t.renewed(token)
		}
	}()
}
