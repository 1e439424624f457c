package hosts

import (
	"context"
	"errors"
	"iter"
	"net"
	"time"
)

// Dialer dials a name's addresses side by side.
type Dialer struct {
	net.Dialer // for each address. Its Timeout doesn't include the lookup
	// Stagger is how long each address has to itself before the next is tried. Zero tries all at once.
	Stagger time.Duration
	// Current is for a service that may show no certificate. An old address is then used only while no name server answers (RFC 8767).
	Current bool
}

// PoliteStagger spares a service that isn't the cluster's own a connection to each of its addresses (RFC 8305).
const PoliteStagger = 250 * time.Millisecond

// DialContext gives the first connection. It suits an http.Transport.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (conn net.Conn, err error) {
	for conn, err = range d.Connections(ctx, address) {
		break
	}
	return conn, err
}

// Connections gives a TCP connection to each address that accepts one, the quickest first, and one error if none does.
// The caller owns those that it is given.
func (d *Dialer) Connections(ctx context.Context, address string) iter.Seq2[net.Conn, error] {
	return func(yield func(net.Conn, error) bool) {
		addresses, err := addressesOf(ctx, address, d.Current)
		if err != nil {
			yield(nil, &net.OpError{Op: "dial", Net: "tcp", Err: err})
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		type outcome struct {
			conn net.Conn
			err  error
		}
		outcomes, left := make(chan outcome), make(chan struct{})
		defer close(left)
		dial := func(address string) {
			conn, err := d.Dialer.DialContext(ctx, "tcp", address)
			select {
			case outcomes <- outcome{conn, err}:
			case <-left:
				if conn != nil {
					_ = conn.Close()
				}
			}
		}
		var failures []error
		for begun, ended := 0, 0; ended < len(addresses); {
			var next <-chan time.Time
			if begun < len(addresses) {
				go dial(addresses[begun])
				begun, next = begun+1, time.After(d.Stagger)
			}
			select {
			case <-next:
			case o := <-outcomes:
				if ended++; o.err != nil {
					failures = append(failures, o.err)
				} else if !yield(o.conn, nil) {
					return
				}
			}
		}
		if len(failures) == len(addresses) {
			yield(nil, errors.Join(failures...))
		}
	}
}
