package players

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/hosts"
)

const (
	fetchTimeout   = 5 * time.Second
	maxKeySetBytes = 1 << 20
)

var dialer = hosts.Dialer{Dialer: net.Dialer{Timeout: fetchTimeout}, Stagger: hosts.PoliteStagger, Current: true}

// client keeps no connection. Over HTTP/2, one that had died in silence would be used for every later fetch.
var client = &http.Client{
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: dialer.DialContext, DisableKeepAlives: true, TLSHandshakeTimeout: fetchTimeout, ResponseHeaderTimeout: fetchTimeout},
	CheckRedirect: checkRedirect,
}

// A badStatus is the login service's answer, if that is no key set.
type badStatus struct {
	status     string
	retryAfter time.Duration
}

func (r badStatus) Error() string { return "the login service answers " + r.status }

func readKeys(ctx context.Context, settings schema.Players) (*keySet, error) {
	if settings.JWKSURL == "" {
		return parseKeySet(settings.JWKS)
	}
	text, err := fetch(ctx, settings.JWKSURL)
	if err != nil {
		return nil, err
	}
	return parseKeySet(text)
}

func fetch(ctx context.Context, address string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, hosts.LookupTimeout+fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, badStatus{response.Status, retryAfter(response)}
	}
	return io.ReadAll(io.LimitReader(response.Body, maxKeySetBytes))
}

// retryAfter gives how long the login service wants to be left alone.
func retryAfter(response *http.Response) time.Duration {
	text := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(text); err == nil {
		return time.Until(date)
	}
	if response.StatusCode == http.StatusTooManyRequests {
		return spacingAfterBurst
	}
	return 0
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
