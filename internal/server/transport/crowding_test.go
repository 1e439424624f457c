package transport

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/env"
)

func (s *station) shaking() int {
	s.handshakes.mu.Lock()
	defer s.handshakes.mu.Unlock()
	return len(s.handshakes.silent) + len(s.handshakes.heard)
}

func TestSilentConnectionsKeepNoPeerOut(t *testing.T) {
	a, b := newStation(t, "a"), newStation(t, "b")
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = silent.Close() }()
	for range maxHandshakes {
		conn := must(net.Dial("tcp", silent.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		b.Accept(must(silent.Accept()))
	}
	a.meet(b)
	a.say("b", "hello")
	b.expect("a", "hello")
}

func TestStalledHandshakesKeepNoOtherMachineOut(t *testing.T) {
	var h handshakes
	first, _ := h.stall(manyHosts(0), pass{})
	for range maxHandshakes {
		h.stall(manyHosts(0), pass{})
	}
	if _, placed := h.stall(manyHosts(0), pass{}); placed || first.closed.Load() {
		t.Error("one machine's handshakes end each other")
	}
	if _, placed := h.stall(manyHosts(1), pass{}); !placed {
		t.Error("another machine needs a pass")
	}
}

func TestSmallFramesFollowOneThatFillsItsLink(t *testing.T) {
	a, b := pair(t)
	large := strings.Repeat("x", int(a.cfg.QueueBytes))
	a.inTurn(func() {
		a.Send("b", env.Prompt, []byte(large))
		if a.HasRoom("b", 0) {
			t.Error("the link has room for another large frame")
		}
		a.Send("b", env.Prompt, []byte("vote"))
	})
	b.expect("a", large)
	b.expect("a", "vote")
}

// A wedge is a way through a proxy, which swallows all once it is shut.
type wedge struct {
	to   io.Writer
	shut *atomic.Bool
}

func (w wedge) Write(data []byte) (int, error) {
	if w.shut.Load() {
		return len(data), nil
	}
	return w.to.Write(data)
}

func TestAPeerBehindAWedgedConnectionIsDialledAgain(t *testing.T) {
	a, b := newStation(t, "a"), newStation(t, "b")
	proxy, first := must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Bool)
	defer func() { _ = proxy.Close() }()
	go func() {
		for shut := first; ; shut = new(atomic.Bool) {
			near, err := proxy.Accept()
			if err != nil {
				return
			}
			far := must(net.Dial("tcp", b.address))
			go func() { _, _ = io.Copy(wedge{far, shut}, near); _ = far.Close() }()
			go func() { _, _ = io.Copy(wedge{near, shut}, far); _ = near.Close() }()
		}
	}()
	a.inTurn(func() { a.Learn("b", proxy.Addr().String()) })
	a.say("b", "hello")
	b.expect("a", "hello")
	first.Store(true)
	a.inTurn(func() { a.Health("b", false) })
	a.until("a ping gets through", func() bool {
		a.Send("b", env.Prompt, []byte("ping"))
		return len(b.arrivals) > 0
	})
	b.say("a", "pong")
	a.expect("b", "pong")
}

func TestDelayedFramesBeyondTheInboxAreNotDropped(t *testing.T) {
	a, b := pair(t, delayed(map[string]time.Duration{"a": 20 * time.Millisecond, "b": 20 * time.Millisecond}), func(cfg *Config) {
		if cfg.Name == "b" {
			cfg.QueueBytes = 4 << 10
		}
	})
	frame := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", i%7*1000)) }
	a.inTurn(func() {
		for i := range 200 {
			a.Send("b", env.Prompt, []byte(frame(i)))
		}
	})
	for i := range 200 {
		b.expect("a", frame(i))
	}
}

func TestSmallFramesFollowLargeOnesThatFillTheirLinkTogether(t *testing.T) {
	a, b := pair(t)
	large := strings.Repeat("x", int(a.cfg.QueueBytes/2-1000))
	a.inTurn(func() {
		for _, frame := range []string{large, large, strings.Repeat("y", 2000), "vote"} {
			a.Send("b", env.Prompt, []byte(frame))
		}
	})
	b.expect("a", large)
	b.expect("a", large)
	b.next()
	b.expect("a", "vote")
}

func TestALargeFrameWithNoRoomIsPassedOverAndHoldsUpNothing(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		large, room := strings.Repeat("x", largeFrameBytes), arrivingQueues*b.cfg.QueueBytes
		b.arriving[env.Prompt].TryAcquire(room)
		a.say("b", large)
		a.say("b", "beat")
		b.expect("a", "beat")
		peers, count := b.PassedOver(0)
		if later, _ := b.PassedOver(count); len(peers) != 1 || peers[0] != "a" || later != nil {
			t.Errorf("it has passed over frames of %v, and then of %v", peers, later)
		}
		b.arriving[env.Prompt].Release(room)
		for range 2 * room / largeFrameBytes {
			a.until("the link has room", func() bool { return a.HasRoom("b", 0) })
			a.say("b", large)
			b.expect("a", large)
		}
	})
}

func TestAPeerThatStopsInMidFrameLosesItsRoom(t *testing.T) {
	b := newStation(t, "b")
	reserve := func() bool { _, ok := b.reserve(&conn{}, env.MaxFrameBytes); return ok }
	if !reserve() {
		t.Fatal("the largest frame has no room even alone")
	}
	b.until("another has room", reserve)
}
