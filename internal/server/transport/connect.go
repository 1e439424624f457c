package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	connectTimeout = time.Second // TCP's own first retry comes no sooner
	// lookupTimeout lets a resolver get past two dead name servers.
	lookupTimeout = 15 * time.Second
	// freshWithin is how long a fresh answer is awaited when there is an earlier one.
	freshWithin = 100 * time.Millisecond
)

// resolver remembers the last good answer for each host, so that a slow or dead name server doesn't part a node from its peers.
type resolver struct {
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups singleflight.Group
	last    sync.Map
}

var hosts = &resolver{lookUp: net.DefaultResolver.LookupNetIP}

func (r *resolver) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	fresh := r.lookups.DoChan(host, func() (any, error) {
		// It outlasts a caller that gives up, and serves the next.
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		ips, err := r.lookUp(ctx, "ip", host)
		if err == nil {
			r.last.Store(host, ips)
		}
		return nil, err
	})
	var timeout <-chan time.Time
	if _, known := r.last.Load(host); known {
		timeout = time.After(freshWithin)
	}
	var err error
	select {
	case result := <-fresh:
		err = result.Err
	case <-timeout:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if ips, known := r.last.Load(host); known {
		return ips.([]netip.Addr), nil
	}
	return nil, err
}

// connect dials all of a host's addresses at once, and keeps the first that answers. Control may be nil.
func connect(ctx context.Context, address string, control func(network, address string, c syscall.RawConn) error) (tcp net.Conn, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := hosts.resolve(ctx, cmp.Or(host, "localhost"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var dials sync.WaitGroup
	var first sync.Once
	failures := make([]error, len(ips))
	for i, ip := range ips {
		dials.Go(func() {
			var conn net.Conn
			if conn, failures[i] = (&net.Dialer{Control: control}).DialContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port)); conn == nil {
				return
			}
			if first.Do(func() { tcp = conn; cancel() }); tcp != conn {
				_ = conn.Close()
			}
		})
	}
	if dials.Wait(); tcp == nil {
		return nil, errors.Join(failures...)
	}
	return tcp, nil
}
