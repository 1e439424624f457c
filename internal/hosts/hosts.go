// Package hosts turns host names into connections, for all that a node dials: its peers, its seeds, the login service and endpoints.
//
// At a real site the first name server may be dead, and a name may have addresses that lead nowhere, or to another machine.
// So a lookup has its own time, its last good answer is remembered, and every address gets its chance.
package hosts

import (
	"cmp"
	"context"
	"errors"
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
	// currentWithin takes its place for a Dialer that is Current.
	currentWithin = 1800 * time.Millisecond
)

// LookUp asks the system's resolver. Tests replace it, so that they ask no real name server.
var LookUp = net.DefaultResolver.LookupNetIP

var (
	lookups singleflight.Group
	last    sync.Map // the last good answer for each host
)

type answer struct {
	ips       []netip.Addr
	withdrawn bool // a name server has since said that there is no such name
}

func remembered(host string, current bool) ([]netip.Addr, bool) {
	stored, _ := last.Load(host)
	a, known := stored.(answer)
	return a.ips, known && (!current || !a.withdrawn)
}

// Addresses gives an IP:PORT for each address of a HOST:PORT, the preferred first.
func Addresses(ctx context.Context, address string) ([]string, error) {
	return addressesOf(ctx, address, false)
}

func addressesOf(ctx context.Context, address string, current bool) (all []string, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := resolve(ctx, cmp.Or(host, "localhost"), current)
	for _, ip := range ips {
		all = append(all, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return all, err
}

func resolve(ctx context.Context, host string, current bool) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	fresh := lookups.DoChan(host, func() (any, error) {
		// It outlasts a caller that gives up, and serves the next.
		ctx, cancel := context.WithTimeout(context.Background(), LookupTimeout)
		defer cancel()
		ips, err := LookUp(ctx, "ip", host)
		if err == nil {
			last.Store(host, answer{ips: ips})
		} else if refusal, ok := errors.AsType[*net.DNSError](err); ok && refusal.IsNotFound {
			if old, known := remembered(host, false); known {
				last.Store(host, answer{old, true})
			}
		}
		return nil, err
	})
	var timeout <-chan time.Time
	if _, known := remembered(host, current); known && current {
		timeout = time.After(currentWithin)
	} else if known {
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
	if ips, known := remembered(host, current); known {
		return ips, nil
	}
	return nil, cmp.Or[error](err, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true})
}
