package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
)

const timeout = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var authority = must(pki.NewAuthority())

type arrival struct {
	from  string
	frame string
	at    time.Duration
}

// station is a Network with a loop and a listener around it.
type station struct {
	*Network
	t        testing.TB
	id       pki.Identity
	refused  atomic.Pointer[string]
	address  string
	arrivals chan arrival
	stop     func()
}

func (s *station) Identity() pki.Identity { return s.id }

func (s *station) Admits(holder pki.Holder) error {
	if name := s.refused.Load(); name != nil && *name == holder.Name {
		return errors.New("revoked")
	}
	return nil
}

func newStation(t testing.TB, name string, edits ...func(*Config)) *station {
	s := &station{t: t, id: must(authority.NewIdentity(pki.Holder{Name: name, Kind: member.Edge})), arrivals: make(chan arrival, 1<<16)}
	turns := must(loop.New())
	cfg := Config{
		Name: name, Credentials: s, Loop: turns, QueueBytes: 4 << 20, Log: slog.New(slog.DiscardHandler),
		Receive: func(from string, frame []byte) { s.arrivals <- arrival{from, string(frame), loop.Now()} },
	}
	for _, edit := range edits {
		edit(&cfg)
	}
	s.Network = must(New(cfg))
	turns.Start(func() time.Duration { s.EndTurn(); return loop.Never })
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.address = listener.Addr().String()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			s.Accept(conn)
		}
	}()
	s.stop = func() { _ = listener.Close(); s.Close(); turns.Stop() }
	t.Cleanup(s.stop)
	return s
}

func (s *station) inTurn(f func()) {
	done := make(chan struct{})
	s.cfg.Loop.Do(func() { f(); close(done) })
	<-done
}

func (s *station) meet(peer *station) { s.inTurn(func() { s.Learn(peer.cfg.Name, peer.address) }) }

func (s *station) say(to, frame string) { s.inTurn(func() { s.Send(to, env.Prompt, []byte(frame)) }) }

func (s *station) next() arrival {
	s.t.Helper()
	select {
	case a := <-s.arrivals:
		return a
	case <-time.After(timeout):
		s.t.Fatalf("nothing reached %s", s.cfg.Name)
		panic("unreachable")
	}
}

func (s *station) expect(from, frame string) arrival {
	s.t.Helper()
	a := s.next()
	if a.from != from || a.frame != frame {
		s.t.Fatalf("%s got %.40q from %s, want %.40q from %s", s.cfg.Name, a.frame, a.from, frame, from)
	}
	return a
}

func (s *station) until(what string, holds func() bool) {
	s.t.Helper()
	for deadline, held := time.Now().Add(timeout), false; ; time.Sleep(time.Millisecond) {
		if s.inTurn(func() { held = holds() }); held {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s: timed out waiting until %s", s.cfg.Name, what)
		}
	}
}

func pair(t testing.TB, edits ...func(*Config)) (a, b *station) {
	a, b = newStation(t, "a", edits...), newStation(t, "b", edits...)
	a.meet(b)
	a.say("b", "hello")
	b.expect("a", "hello")
	return a, b
}

// nearAndFar runs a test without and with injected delay, since connections are read differently under it.
func nearAndFar(t *testing.T, test func(t *testing.T, distance func(*Config))) {
	t.Run("near", func(t *testing.T) { test(t, func(*Config) {}) })
	t.Run("far", func(t *testing.T) { test(t, delayed(map[string]time.Duration{"b": 2 * time.Millisecond})) })
}

// A node that sets its store aside stops its turns, and goes on in the same process with a new network.
func TestAConnectionThatArrivesAfterTheLastTurnIsClosed(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a finalizer would close it in the end
	a, b := newStation(t, "a"), newStation(t, "b", delayed(map[string]time.Duration{"a": 2 * time.Millisecond}))
	b.cfg.Loop.Stop()
	a.meet(b)
	a.say("b", "hello")
	a.until("it is connected", func() bool { return len(a.conns) == 1 && b.shaking() == 0 })
	b.Close()
	a.until("the connection ends", func() bool { return len(a.conns) == 0 })
}

func TestAConnectionWhoseEndAWriteFindsIsGivenUp(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		way := func() *conn { return a.peer("b").links[env.Prompt].conn }
		a.inTurn(func() { // no socket is polled meanwhile
			b.stop()
			for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				if _, err := way().tls.Write([]byte("x")); err != nil {
					return
				}
			}
		})
		a.until("it gives the connection up", func() bool {
			a.Send("b", env.Prompt, nil)
			return way() == nil
		})
	})
}

func TestAPeerIsAnsweredOnItsOwnConnection(t *testing.T) {
	a, b := pair(t)
	b.say("a", "")
	a.expect("b", "")
	b.until("one connection serves both ways", func() bool { return len(b.conns) == 1 })
	if sent, received := a.Traffic(); sent["b"] != headerBytes+5 || received["b"] != headerBytes {
		t.Errorf("counted %v sent and %v received", sent, received)
	}
}

func TestFramesOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	a, b := pair(t, func(c *Config) { c.QueueBytes, c.Conditions.patience = 128<<20, time.Hour })
	source := rand.NewChaCha8([32]byte{1})
	r := rand.New(source)
	for _, priority := range []env.Priority{env.Prompt, env.Bulk} {
		var frames [][]byte
		for i := range 300 {
			frame := make([]byte, r.IntN(1<<r.IntN(19)))
			if i == 150 {
				frame = make([]byte, env.MaxFrameBytes)
			}
			_, _ = source.Read(frame)
			frames = append(frames, frame)
		}
		for batch := range slices.Chunk(frames, 7) {
			a.inTurn(func() {
				for _, frame := range batch {
					a.Send("b", priority, frame)
				}
			})
		}
		for _, frame := range frames {
			b.expect("a", string(frame))
		}
		a.until("nothing is counted as unsent", func() bool { return a.unsent[priority].Load() == 0 })
	}
}

func TestABurstBeyondTheInboxWaitsInItsSocket(t *testing.T) {
	a, b := pair(t, func(cfg *Config) {
		if cfg.Name == "b" {
			cfg.QueueBytes = 4 << 10
		}
	})
	frame := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 1000)) }
	b.inTurn(func() { // which reads nothing meanwhile
		a.inTurn(func() {
			for i := range 500 {
				a.Send("b", env.Prompt, []byte(frame(i)))
			}
		})
	})
	for i := range 500 {
		b.expect("a", frame(i))
	}
}

func TestCrossedDialsBothDeliver(t *testing.T) {
	for range 20 {
		a, b := newStation(t, "a"), newStation(t, "b")
		a.meet(b)
		b.meet(a)
		go a.say("b", "x")
		b.say("a", "y")
		b.expect("a", "x")
		a.expect("b", "y")
	}
}

func TestAStoppedPeerHoldsUpNoTurnAndNoOtherPeer(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		c := newStation(t, "c")
		a.meet(c)
		stuck, resume := make(chan struct{}), make(chan struct{})
		go b.cfg.Loop.Do(func() { close(stuck); <-resume })
		<-stuck
		frame := make([]byte, 256<<10)
		for range 400 {
			a.inTurn(func() { a.Send("b", env.Prompt, frame) })
			if held := a.unsent[env.Prompt].Load(); held > a.cfg.QueueBytes {
				t.Fatalf("%d bytes are held for one peer", held)
			}
		}
		a.say("c", "still here")
		c.expect("a", "still here")
		close(resume)
		// A frame is dropped while the backlog still counts, which may be after b has read all of it.
		a.until("the backlog has drained", func() bool {
			return a.unsent[env.Prompt].Load() == 0 && a.HasRoom("b", 0)
		})
		a.say("b", "back")
		for b.next().frame != "back" {
			continue
		}
	})
}

func TestARestartedPeerIsReachedAgain(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		b.stop()
		a.until("the connection is gone", func() bool { return len(a.conns) == 0 })
		a.say("b", "lost")
		a.until("the dial has failed", func() bool { return a.unsent[env.Prompt].Load() == 0 })
		b = newStation(t, "b")
		a.meet(b)
		a.say("b", "found")
		b.expect("a", "found")
	})
}

func TestIdleConnectionsCloseAndReopen(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		a.inTurn(a.closeIdle)
		a.until("a used connection stays", func() bool { return len(a.conns) == 1 })
		a.inTurn(a.closeIdle)
		b.until("an unused one goes", func() bool { return len(b.conns) == 0 })
		a.say("b", "again")
		b.expect("a", "again")
	})
}

func TestRedialsPileUpNoConnections(t *testing.T) {
	a, b := pair(t)
	for range 3 * mostOpen {
		var l *link
		a.inTurn(func() { l = &a.peer("b").links[env.Prompt]; a.startDial(l) })
		a.until("the dial ends", func() bool { return !l.dialing })
	}
	for _, s := range []*station{a, b} {
		s.until("few are left", func() bool { return len(s.conns) <= mostOpen })
	}
	a.say("b", "there")
	b.expect("a", "there")
	b.say("a", "back")
	a.expect("b", "back")
}

func TestAPeerWithoutTheClustersCertificateGetsNothing(t *testing.T) {
	stranger := must(must(pki.NewAuthority()).NewIdentity(pki.Holder{Name: "b", Kind: member.Regional}))
	genuine := must(authority.NewIdentity(pki.Holder{Name: "b", Kind: member.Edge}))
	withoutKey := genuine
	withoutKey.Key = stranger.Key
	cases := map[string]*tls.Config{
		"no certificate":          {NextProtos: peerProtocols("")},
		"another cluster's":       {NextProtos: peerProtocols(""), Certificates: []tls.Certificate{stranger.TLS()}},
		"ours, without its key":   {NextProtos: peerProtocols(""), Certificates: []tls.Certificate{withoutKey.TLS()}},
		"an unknown wire version": {NextProtos: []string{"tagalong/0"}, Certificates: []tls.Certificate{genuine.TLS()}},
		"no wire version":         {Certificates: []tls.Certificate{genuine.TLS()}},
		"a joiner":                {NextProtos: []string{joinProtocol}},
		"a joiner, as a peer too": {NextProtos: []string{joinProtocol, peerProtocols("")[0]}},
	}
	for name, config := range cases {
		t.Run(name, func(t *testing.T) {
			a := newStation(t, "a", func(c *Config) { c.ServeJoiner = func(net.Conn) {} })
			config.InsecureSkipVerify = true
			conn := tls.Client(must(net.Dial("tcp", a.address)), config)
			defer func() { _ = conn.Close() }()
			_, _ = conn.Write(append(header{length: 2}.append(nil), "hi"...))
			a.say("b", "secret")
			if got, _ := io.ReadAll(conn); len(got) > 0 || len(a.arrivals) > 0 {
				t.Errorf("it read %q, and delivered %d frames", got, len(a.arrivals))
			}
		})
	}
}

func TestNothingIsSentToTheWrongNodeAtAnAddress(t *testing.T) {
	a, other, foreign := newStation(t, "a"), newStation(t, "c"), newStation(t, "b", func(c *Config) {
		c.Credentials.(*station).id = must(must(pki.NewAuthority()).NewIdentity(pki.Holder{Name: "b", Kind: member.Edge}))
	})
	for _, wrong := range []*station{other, foreign} {
		a.inTurn(func() { a.Learn("b", wrong.address); a.Send("b", env.Prompt, []byte("for b")) })
		a.until("the frame is dropped", func() bool { return a.unsent[env.Prompt].Load() == 0 })
		if a.inTurn(func() {}); len(wrong.arrivals) > 0 || len(a.conns) > 0 {
			t.Errorf("a connected to %s", wrong.cfg.Name)
		}
	}
}

func TestARevokedPeerIsCutOffAndKeptOut(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		b.refused.Store(new("a"))
		b.inTurn(b.DropRefused)
		a.until("the connection is gone", func() bool { return len(a.conns) == 0 })
		a.say("b", "let me in")
		a.until("the new one is refused", func() bool { return a.unsent[env.Prompt].Load() == 0 && len(a.conns) == 0 })
		if len(b.arrivals) > 0 {
			t.Errorf("b got %v", b.next())
		}
	})
}

func TestCutsAreSilentAndMayBeOneWay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "switchboard")
	if err := CreateSwitchboard(path, []string{"a", "b", "c"}); err != nil {
		t.Fatal(err)
	}
	a, b := pair(t, func(c *Config) { c.Conditions.Switchboard = path })
	board := must(OpenSwitchboard(path))
	cut := func(oneWay bool, sets ...[]string) {
		if err := board.Partition(sets, oneWay); err != nil {
			t.Fatal(err)
		}
	}
	cut(false, []string{"a"})
	a.say("b", "lost")
	b.say("a", "lost")
	cut(true, []string{"a"})
	a.say("b", "lost")
	b.say("a", "heard")
	a.expect("b", "heard")
	cut(false, []string{"a", "b"})
	a.say("b", "same side")
	b.expect("a", "same side")
	if board.Partition([][]string{{"d"}}, false) == nil || board.Partition([][]string{{"a"}, {"a"}}, false) == nil || !board.IsCut("a", "c") {
		t.Error("a bad partition must be refused, and change nothing")
	}
}

func TestDelayHoldsEveryFrameAndKeepsTheirOrder(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	a, b := pair(t, func(c *Config) {
		c.Conditions = Conditions{RoundTrip: func(string) time.Duration { return roundTrip }, Jitter: 10 * time.Millisecond}
	})
	var sentAt []time.Duration
	for i := range 200 {
		sentAt = append(sentAt, loop.Now())
		a.say("b", fmt.Sprint(i))
	}
	for i, at := range sentAt {
		if took := b.expect("a", fmt.Sprint(i)).at - at; took < roundTrip/2-time.Millisecond/10 {
			t.Fatalf("frame %d took %v", i, took)
		}
	}
}

func echoing(c *Config) {
	s := c.Credentials.(*station)
	c.Receive = func(from string, frame []byte) { s.Send(from, env.Prompt, frame) }
}

func delayed(roundTrips map[string]time.Duration) func(*Config) {
	return func(c *Config) {
		c.Conditions.RoundTrip = func(peer string) time.Duration { return max(roundTrips[peer], roundTrips[c.Name]) }
	}
}

// A loop with no timer of its own must be woken by every distance, whichever others it has frames from.
func TestNoDelayedFrameIsLeftInItsSocket(t *testing.T) {
	roundTrips := map[string]time.Duration{"p0": time.Millisecond, "p1": 4 * time.Millisecond, "p2": 7 * time.Millisecond, "p3": 30 * time.Millisecond}
	hub := newStation(t, "hub", delayed(roundTrips), echoing)
	for name, roundTrip := range roundTrips {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer := newStation(t, name, delayed(roundTrips))
			peer.meet(hub)
			for i := range int(500 * time.Millisecond / roundTrip) {
				frame := strings.Repeat("x", i*i%70_000)
				peer.say("hub", frame)
				peer.expect("hub", frame)
			}
		})
	}
}

func TestJitterIsUniform(t *testing.T) {
	const samples, bins = 100_000, 5
	b, r := beat{500 * time.Microsecond, maphash.MakeSeed()}, rand.New(rand.NewPCG(1, 1))
	var counts [bins]int
	for range samples {
		// Frames that keep step with the period, as replies to frames that came on a beat might.
		at := time.Duration(r.IntN(1<<30)) * b.period
		counts[(b.next(at)-at)*bins/b.period]++
	}
	if slices.Min(counts[:]) < samples/bins*95/100 {
		t.Errorf("the fifths of the period got %v", counts)
	}
}

func TestACappedLinkLetsPromptFramesPassBulk(t *testing.T) {
	p := newPipe(100)
	bulk, _ := p.pass(0, env.Bulk, 1_250_000)
	prompt, _ := p.pass(0, env.Prompt, 100)
	if bulk < 100*time.Millisecond || bulk > 110*time.Millisecond || prompt > 200*time.Microsecond {
		t.Errorf("at 100 Mbit/s, 10 Mbit of bulk took %v, and a prompt frame behind it %v", bulk, prompt)
	}
	carried := 1_250_000
	for fits := true; fits; carried += 10_000 {
		_, fits = p.pass(0, env.Bulk, 10_000)
	}
	if most := int(maxPipeQueue.Seconds() * 100e6 / 8); carried > most || carried < most*9/10 {
		t.Errorf("the queue took %d bytes, and %d can cross in its time", carried, most)
	}
}

func FuzzReadHeader(f *testing.F) {
	f.Add(header{length: 5, queued: time.Millisecond, sentAt: time.Hour}.append(nil))
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, headerBytes)...)
		h, err := parseHeader((*[headerBytes]byte)(data))
		if err == nil && (h.length < 0 || h.length > env.MaxFrameBytes || !bytes.HasPrefix(data, h.append(nil))) {
			t.Errorf("read %+v from %x", h, data)
		}
	})
}

// BenchmarkRoundTrip reports how much longer than the injected delay a round trip takes.
func BenchmarkRoundTrip(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 1500 * time.Microsecond, 20 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			delay := func(c *Config) {
				if roundTrip > 0 {
					c.Conditions.RoundTrip = func(string) time.Duration { return roundTrip }
				}
			}
			echo := newStation(b, "echo", delay, echoing)
			a := newStation(b, "a", delay)
			a.meet(echo)
			a.say("echo", "")
			a.next()
			var extra []time.Duration
			for b.Loop() {
				began := loop.Now()
				a.say("echo", "ping")
				extra = append(extra, a.next().at-began-roundTrip)
			}
			slices.Sort(extra)
			b.ReportMetric(float64(extra[len(extra)/2].Microseconds()), "p50-extra-µs")
			b.ReportMetric(float64(extra[len(extra)*99/100].Microseconds()), "p99-extra-µs")
		})
	}
}
