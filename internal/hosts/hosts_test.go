package hosts

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func useLookUp(t *testing.T, lookUp func() ([]netip.Addr, error)) {
	system := LookUp
	LookUp = func(context.Context, string, string) ([]netip.Addr, error) { return lookUp() }
	t.Cleanup(func() { LookUp = system; last.Clear() })
}

func TestOnlyTheFirstLookupWaitsForADeadNameServer(t *testing.T) {
	const deadServer = 5 * time.Second
	var failure error
	useLookUp(t, func() ([]netip.Addr, error) {
		err := failure
		time.Sleep(deadServer)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, err
	})
	synctest.Test(t, func(t *testing.T) {
		for _, takes := range []time.Duration{deadServer, freshWithin, freshWithin} {
			began := time.Now()
			if got, err := Addresses(t.Context(), "a.test:1"); err != nil || !slices.Equal(got, []string{"127.0.0.1:1"}) || time.Since(began) != takes {
				t.Errorf("got %v, %v after %v", got, err, time.Since(began))
			}
			time.Sleep(2 * deadServer)
			synctest.Wait()
			failure = &net.DNSError{Err: "no server answers"}
		}
		if _, err := new(Dialer).DialContext(t.Context(), "tcp", "b.test:1"); !errors.Is(err, failure) {
			t.Errorf("a name that never had an address gives %v", err)
		}
	})
}

func TestAServiceIsNotDialledWhereItsNameNoLongerLeads(t *testing.T) {
	ip, failure := netip.MustParseAddr("127.0.0.1"), error(nil)
	useLookUp(t, func() ([]netip.Addr, error) {
		time.Sleep(time.Second)
		return []netip.Addr{ip}, failure
	})
	synctest.Test(t, func(t *testing.T) {
		want := func(when string, addresses ...string) {
			if got, err := addressesOf(t.Context(), "a.test:1", true); !slices.Equal(got, addresses) || (err == nil) != (addresses != nil) {
				t.Errorf("%s: got %v, %v", when, got, err)
			}
		}
		want("at first", "127.0.0.1:1")
		ip = ip.Next()
		want("after a move", "127.0.0.2:1")
		failure = &net.DNSError{Err: "no server answers"}
		want("with no name server", "127.0.0.2:1")
		failure = &net.DNSError{IsNotFound: true}
		want("once it is withdrawn")
		failure = &net.DNSError{Err: "no server answers"}
		want("with no name server since")
	})
}

func TestEveryAddressGetsItsChance(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	good := netip.MustParseAddr("127.0.0.1")
	useLookUp(t, func() ([]netip.Addr, error) { return []netip.Addr{good.Next(), good, good}, nil })
	dialer := Dialer{Stagger: time.Hour}
	dialer.Control = func(_, address string, _ syscall.RawConn) error {
		if address != listener.Addr().String() {
			return syscall.EHOSTUNREACH
		}
		return nil
	}
	count := func() (conns, failures int) {
		for conn, err := range dialer.Connections(t.Context(), "a.test:"+port) {
			if err != nil {
				failures++
			} else {
				conns++
				_ = conn.Close()
			}
		}
		return conns, failures
	}
	if conns, failures := count(); conns != 2 || failures != 0 {
		t.Errorf("%d connections and %d errors", conns, failures)
	}
	_ = listener.Close()
	if conns, failures := count(); conns != 0 || failures != 1 {
		t.Errorf("with no listener, %d connections and %d errors", conns, failures)
	}
}
