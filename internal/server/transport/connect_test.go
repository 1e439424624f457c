package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/hosts"
)

var resolverIsDead atomic.Bool

// No test asks a real name server. This one takes longer than a dial may, and gives two addresses.
func init() {
	hosts.LookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		if resolverIsDead.Load() {
			return nil, &net.DNSError{Err: "no server answers"}
		}
		time.Sleep(connectTimeout + connectTimeout/5)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.1")}, nil
	}
}

func TestASlowOrDeadResolverPartsNoPeers(t *testing.T) {
	defer resolverIsDead.Store(false)
	for _, name := range []string{"slow", "dead"} {
		a, b := newStation(t, "a"), newStation(t, "b")
		a.inTurn(func() { a.Learn("b", strings.Replace(b.address, "127.0.0.1", "b.test", 1)) })
		a.say("b", name)
		b.expect("a", name)
		resolverIsDead.Store(true)
	}
}

func TestTwoProcessesOfOneNameBothGetAnswers(t *testing.T) {
	first, b := pair(t)
	second := newStation(t, "a")
	second.meet(b)
	second.say("b", "second")
	b.expect("a", "second")
	for _, a := range []*station{first, second} {
		a.until("it is answered", func() bool {
			a.Send("b", env.Prompt, []byte("ask"))
			b.cfg.Loop.Do(func() { b.Send("a", env.Prompt, []byte("answer")) })
			return len(a.arrivals) > 0
		})
		for len(second.arrivals) > 0 {
			<-second.arrivals
		}
	}
	if !first.HasNamesakeAt(second.address) || first.HasNamesakeAt(first.address) || first.HasNamesakeAt(b.address) {
		t.Error("a roll call must find the other process of the name, and no other")
	}
}

// closedPort is an address of the test's own that ends every connection.
func closedPort(t *testing.T) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestAPeerThatCannotBeDialledCallsBackAndIsNamed(t *testing.T) {
	t.Parallel()
	for _, need := range []string{"a bulk frame", "none"} {
		t.Run(need, func(t *testing.T) {
			t.Parallel()
			a, b := newStation(t, "a"), newStation(t, "b")
			closed := closedPort(t)
			a.inTurn(func() { a.Learn("b", closed) })
			b.meet(a)
			b.say("a", "hello")
			a.expect("b", "hello")
			if need == "none" {
				b.inTurn(b.checkSelf)
			} else {
				a.until("the frame arrives", func() bool { a.Send("b", env.Bulk, []byte("bulk")); return len(b.arrivals) > 0 })
				b.expect("a", "bulk")
			}
			a.until("b is named", func() bool { return slices.Equal(a.Undialable(), []string{"b"}) })
			a.meet(b)
			a.until("b is no longer named", func() bool { a.startDial(&a.peer("b").links[env.Bulk]); return len(a.Undialable()) == 0 })
		})
	}
}
