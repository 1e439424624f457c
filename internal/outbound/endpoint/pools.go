package endpoint

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/outbound"
)

// A connection in use would last for ever, at whatever address its name once had. So a pool is replaced, and sooner once its service fails.
const poolLasts, failedPoolLasts = 5 * time.Minute, 10 * time.Second

// pools keep connections apart by their endpoints' sealed settings, since a service may tie one to the first credentials that it has carried.
type pools struct {
	budget *budget
	now    func() time.Time // by which certificates are judged

	mu sync.Mutex
	of map[string]*pool
}

type pool struct {
	*http.Transport // with no http.Client over it, since that is what follows redirects
	made            time.Time
	failed          atomic.Bool
}

func (p *pool) spent() bool {
	age := time.Since(p.made)
	return age >= poolLasts || age >= failedPoolLasts && p.failed.Load()
}

// release ends an exchange.
func (p *pool) release() {
	if p.spent() {
		p.CloseIdleConnections()
	}
}

func (ps *pools) take(sealed string) *pool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.of[sealed]; p == nil || p.spent() {
		maps.DeleteFunc(ps.of, func(_ string, old *pool) bool {
			old.release()
			return old.spent()
		})
		ps.of[sealed] = &pool{Transport: ps.newTransport(), made: time.Now()}
	}
	return ps.of[sealed]
}

func (ps *pools) newTransport() *http.Transport {
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.DialContext, t.TLSClientConfig = ps.dial, &tls.Config{Time: ps.now}
	t.MaxIdleConns, t.MaxIdleConnsPerHost, t.MaxResponseHeaderBytes = min(max(cap(ps.budget.files)/4, 1), 1024), 256, 64<<10
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: outbound.Timeout, PingTimeout: outbound.Timeout / 2} // or a dead connection is used for ever
	return t
}

func (ps *pools) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := ps.budget.dial(ctx, network, address)
	if errors.Is(err, errNoFiles) {
		ps.closeIdle()
		return ps.budget.dial(ctx, network, address)
	}
	return conn, err
}

func (ps *pools) closeIdle() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.of {
		p.CloseIdleConnections()
	}
}
