package players

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"golang.org/x/time/rate"

	"tagalong/internal/api/schema"
)

// loadKeys gives the login service's keys, and refreshes them until ctx ends.
// With a log, a first fetch that fails is logged there and tried again later; without, it is an error.
func loadKeys(ctx context.Context, settings schema.Players, log *slog.Logger) (keyfunc.Keyfunc, error) {
	switch {
	case len(settings.JWKS) > 0:
		return keyfunc.NewJWKSetJSON(settings.JWKS)
	case settings.JWKSURL == "":
		return nil, errors.New("no login service is set up (PUT /v1/players)")
	}
	options := keyfunc.Override{
		Client:                    &http.Client{CheckRedirect: checkRedirect},
		HTTPTimeout:               5 * time.Second,
		RefreshInterval:           recheckIn,
		RefreshUnknownKID:         rate.NewLimiter(rate.Every(5*time.Second), 1),
		RateLimitWaitMax:          5 * time.Second, // bounds the fetch too
		NoErrorReturnFirstHTTPReq: new(log != nil),
		// Otherwise one key with odd metadata, such as a thumbprint in hex, makes the library drop the whole set.
		ValidationSkipAll: true,
	}
	if log != nil {
		options.RefreshErrorHandlerFunc = func(url string) func(context.Context, error) {
			return func(_ context.Context, err error) { log.Warn("can't fetch the login keys", "url", url, "error", err) }
		}
	}
	return keyfunc.NewDefaultOverrideCtx(ctx, []string{settings.JWKSURL}, options)
}

// checkRedirect holds a redirect to the rule for the address itself. net/http would follow one from https to http.
func checkRedirect(next *http.Request, via []*http.Request) error {
	const maxRedirects = 10
	switch {
	case len(via) >= maxRedirects:
		return errors.New("too many redirects")
	case !private(next.URL.String()) || next.URL.Scheme != "https" && via[0].URL.Scheme == "https":
		return errors.New("the redirect leaves https")
	}
	return nil
}

// private reports whether nobody on the way can change what a URL serves.
func private(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}

func isSecret(key jwkset.JWK) bool { return key.Marshal().D != "" || key.Marshal().K != "" }
