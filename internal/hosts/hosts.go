// Package hosts turns host names into connections, for all that a node dials: its peers, its seeds, the login service and endpoints.
//
// At a real site the first name server may be dead, and a name may have addresses that lead nowhere, or to another machine.
// So a lookup has its own time, its last good answer is remembered, and every address gets its chance.
package hosts

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// LookupTimeout lets a resolver get past two dead name servers.
	LookupTimeout = 15 * time.Second
	// freshWithin is how long a fresh answer is awaited when there is an earlier one.
	freshWithin = 100 * time.Millisecond
)

// LookUp asks the system's resolver. Tests replace it, so that they ask no real name server.
var LookUp = net.DefaultResolver.LookupNetIP

var (
	lookups singleflight.Group
	last    sync.Map // the last good answer for each host
)

// Addresses gives an IP:PORT for each address of a HOST:PORT, the preferred first.
func Addresses(ctx context.Context, address string) (all []string, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := resolve(ctx, cmp.Or(host, "localhost"))
	for _, ip := range ips {
		all = append(all, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return all, err
}

func resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	fresh := lookups.DoChan(host, func() (any, error) {
		// It outlasts a caller that gives up, and serves the next.
		ctx, cancel := context.WithTimeout(context.Background(), LookupTimeout)
		defer cancel()
		ips, err := LookUp(ctx, "ip", host)
		if err == nil {
			last.Store(host, ips)
		}
		return nil, err
	})
	var timeout <-chan time.Time
	if _, known := last.Load(host); known {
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
	if ips, known := last.Load(host); known {
		return ips.([]netip.Addr), nil
	}
	return nil, err
}
