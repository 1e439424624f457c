package endpoint

import (
	"context"
	"errors"
	"net"
	"sync"

	"tagalong/internal/hosts"
	"tagalong/internal/outbound"
)

// A budget bounds a sender's open files, since a store that can't open one stops its node.
// Half are for exchanges. The rest are for idle connections, and for dials, which net/http lets outlast their requests.
type budget struct {
	files chan struct{}

	mu         sync.Mutex
	exchanges  int
	byEndpoint map[string]int
}

func newBudget(files int) *budget {
	return &budget{files: make(chan struct{}, files), byEndpoint: map[string]int{}}
}

// begin takes a place for an exchange, if the endpoint may have another.
func (b *budget) begin(endpoint string) (end func(), ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !outbound.WithinShare(b.byEndpoint[endpoint], b.exchanges, cap(b.files)/2) {
		return nil, false
	}
	b.exchanges++
	b.byEndpoint[endpoint]++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.exchanges--
		if b.byEndpoint[endpoint]--; b.byEndpoint[endpoint] == 0 {
			delete(b.byEndpoint, endpoint)
		}
	}, true
}

var dialer = hosts.Dialer{Dialer: net.Dialer{Timeout: outbound.Timeout}, Stagger: hosts.PoliteStagger, Current: true}

var errNoFiles = errors.New("connections to endpoints have used up their share of the regional's open files")

func (b *budget) dial(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case b.files <- struct{}{}:
	default:
		return nil, &net.OpError{Op: "dial", Net: network, Err: errNoFiles}
	}
	release := sync.OnceFunc(func() { <-b.files })
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &countedConn{conn, release}, nil
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
