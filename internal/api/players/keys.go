package players

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"reflect"
	"sync/atomic"
	"time"

	"tagalong/internal/api/schema"
)

const (
	fetchEvery     = 5 * time.Minute // how long a withdrawn key's tokens may still pass
	fetchSpacing   = time.Second     // however many tokens name unknown keys
	fetchTimeout   = 5 * time.Second
	maxKeySetBytes = 1 << 20
)

// Keys holds the login service's keys as they were last read. A fetch that fails leaves them as they are.
type Keys struct {
	// Refresh waits until the keys have been read again, or until a deadline.
	Refresh func(time.Time) error
	// Close stops the regular fetches.
	Close func()

	current atomic.Pointer[keySet] // nil until first read
}

// NewKeys doesn't block. Changed is called after each change of the keys.
func NewKeys(ctx context.Context, settings schema.Players, log *slog.Logger, changed func()) *Keys {
	ctx, stop := context.WithCancel(ctx)
	k := &Keys{Close: stop, Refresh: func(time.Time) error { return nil }}
	read := func() error {
		set, err := readKeys(ctx, settings)
		if err != nil && ctx.Err() == nil {
			log.Warn("can't read the login keys", "url", settings.JWKSURL, "error", err)
		} else if err == nil && !reflect.DeepEqual(set, k.current.Load()) {
			k.current.Store(set)
			changed()
		}
		return err
	}
	if settings.JWKSURL != "" {
		k.Refresh = (&Refresher{Update: read, Spacing: fetchSpacing}).Refresh
		go k.follow(ctx)
	} else if len(settings.JWKS) > 0 {
		_ = read() // logged
	}
	return k
}

func (k *Keys) follow(ctx context.Context) {
	for {
		wait := fetchEvery
		if k.Refresh(time.Now().Add(fetchEvery)) != nil {
			wait /= 10
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}

func readKeys(ctx context.Context, settings schema.Players) (*keySet, error) {
	if settings.JWKSURL == "" {
		return parseKeySet(settings.JWKS)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, settings.JWKSURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := (&http.Client{CheckRedirect: checkRedirect}).Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the login service answers %s", response.Status)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxKeySetBytes))
	if err != nil {
		return nil, err
	}
	return parseKeySet(text)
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
