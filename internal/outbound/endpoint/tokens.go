package endpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/oauth2"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
)

const (
	authorization = "Authorization"
	// fetchEvery spares a token service that fails, or whose tokens the endpoint refuses.
	fetchEvery = 2 * time.Second
	fetchFor   = outbound.Timeout / 2
	// usualLife is that of a token which names none.
	usualLife = time.Hour
)

// tokens are a regional's access tokens, by their endpoints' sealed settings. They are only in memory.
//
// oauth2.ReuseTokenSource would have every request wait in turn for its own fetch while the token service hangs,
// and can't be told of a refusal. Here one fetch serves all, and begins while the last token is still good.
type tokens struct {
	ctx context.Context  // has the HTTP client
	now func() time.Time // dates what is signed

	mu     sync.Mutex
	grants map[string]*grant
}

type grant struct {
	token                 string
	err                   error // of the last fetch
	fetched, renew, until time.Time
	fetching              chan struct{} // nil unless one is under way
}

func newTokens(ctx context.Context, transport http.RoundTripper, now func() time.Time) *tokens {
	client := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &tokens{ctx: context.WithValue(ctx, oauth2.HTTPClient, client), now: now, grants: map[string]*grant{}}
}

// get waits only if there is no good token. Its error repeats no secret.
func (t *tokens) get(sealed []byte, s schema.EndpointSettings) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, g := time.Now(), t.grants[string(sealed)]
	if g == nil {
		maps.DeleteFunc(t.grants, func(_ string, old *grant) bool {
			return old.fetching == nil && now.After(old.until) && now.After(old.renew)
		})
		g = new(grant)
		t.grants[string(sealed)] = g
	}
	if g.fetching == nil && !now.Before(g.renew) {
		g.fetching = make(chan struct{})
		go t.fetch(g, s)
	}
	if now.Before(g.until) {
		return g.token, nil
	}
	if fetching := g.fetching; fetching != nil {
		t.mu.Unlock()
		<-fetching
		t.mu.Lock()
	}
	return g.token, g.err
}

func (t *tokens) fetch(g *grant, s schema.EndpointSettings) {
	var token *oauth2.Token
	source, err := sourceOf(s)
	if err == nil {
		ctx, cancel := context.WithTimeout(t.ctx, fetchFor) // for the second way of giving a client's secret too
		defer cancel()
		token, err = source(ctx, t.now())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	close(g.fetching)
	g.fetching, g.fetched, g.err = nil, time.Now(), nil
	if err != nil || token.AccessToken == "" || strings.ContainsFunc(token.AccessToken, unicode.IsControl) { // which no header can hold
		wait := fetchEvery
		if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
			wait = max(wait, retryAfter(refusal.Response, t.now()))
		}
		g.err, g.renew = tokenFailure(err), g.fetched.Add(wait)
		return
	}
	life := usualLife
	if !token.Expiry.IsZero() {
		life = token.Expiry.Sub(g.fetched)
	}
	g.token, g.renew, g.until = token.AccessToken, g.fetched.Add(life*3/4), g.fetched.Add(life*9/10)
}

// refused hears that an endpoint has answered a token with 401.
func (t *tokens) refused(sealed []byte, token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g := t.grants[string(sealed)]; g != nil && g.token == token && time.Since(g.fetched) >= fetchEvery {
		if g.until = (time.Time{}); g.err == nil { // or the token service has asked for time
			g.renew = time.Time{}
		}
	}
}

// The codes of RFC 6749. Any other text might repeat the credentials.
var errorCode = regexp.MustCompile(`^(invalid_(request|client|grant|scope)|unauthorized_client|unsupported_grant_type|access_denied)$`)

func tokenFailure(err error) error {
	refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
	if !ok {
		return errors.New("no access token: the token service can't be reached, or gave none")
	}
	var answer struct{ Error string }
	if _ = json.Unmarshal(refusal.Body, &answer); errorCode.MatchString(answer.Error) {
		return fmt.Errorf("no access token: the token service answered %d, %s", refusal.Response.StatusCode, answer.Error)
	}
	return fmt.Errorf("no access token: the token service answered %d", refusal.Response.StatusCode)
}
