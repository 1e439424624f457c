package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
)

const timeout = 60 * time.Second

var sharedCache string

func TestMain(m *testing.M) {
	sharedCache = must(os.MkdirTemp("", "tagalong-cache-"))
	defer func() { _ = os.RemoveAll(sharedCache) }()
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// freeAddress is above the ports of local clusters and below those of outgoing connections, so it stays free while its node is down.
// Holding the same UDP port keeps other tests off it, in other processes too.
func freeAddress() string {
	for {
		address := fmt.Sprintf("127.0.0.1:%d", 16384+rand.IntN(8192))
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		claims.Store(claim, nil)
		if listener, err := net.Listen("tcp", address); err == nil {
			_ = listener.Close()
			awaitClosed(address)
			return address
		}
	}
}

// awaitClosed waits for a port that this process has closed. A child that another test is starting holds it too, until it runs its program.
func awaitClosed(address string) {
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		_ = conn.Close()
	}
}

// claims keeps the collector from closing them.
var claims sync.Map

// box is one node, run in the test's process as an operator would run it.
type box struct {
	t     *testing.T
	cfg   Config
	log   logBuffer
	ready chan struct{}
	ended chan error
	stop  func()

	process *process // of its last start
}

type logBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

// newBox makes an edge or a regional, by the name's first message.
func newBox(t *testing.T, name string) *box {
	b := &box{t: t}
	b.cfg = Config{
		Self:    member.Profile{Name: name, Kind: member.Edge, Metro: "m", Domain: name, MemoryMiB: 512},
		DataDir: filepath.Join(t.TempDir(), name), CacheDir: sharedCache,
		PeerListen: freeAddress(), ClientListen: freeAddress(),
		Log: slog.New(slog.NewTextHandler(&b.log, nil)),
	}
	if name[0] == 'r' {
		b.cfg.Self.Kind = member.Regional
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%s's log:\n%s", name, &b.log)
		}
	})
	return b
}

func (b *box) start() *box {
	ctx, cancel := context.WithCancel(context.Background())
	ready, ended := make(chan struct{}), make(chan error, 1)
	b.ready, b.ended = ready, ended
	cfg, p := b.cfg, new(process)
	b.process = p
	cfg.OnReady = func(member.Profile) { close(ready) }
	go func() {
		defer close(ended)
		err := cfg.complete()
		if p.cfg = cfg; err == nil {
			err = p.run(ctx)
		}
		ended <- err
	}()
	var closed sync.Once
	b.stop = func() {
		cancel()
		if err := <-ended; err != nil {
			b.t.Errorf("%s: %v", cfg.Self.Name, err)
		}
		closed.Do(func() {
			awaitClosed(cfg.PeerListen)
			awaitClosed(cfg.ClientListen)
		})
	}
	b.t.Cleanup(b.stop)
	return b
}

func (b *box) awaitReady() *box {
	b.t.Helper()
	select {
	case <-b.ready:
	case err := <-b.ended:
		b.t.Fatalf("%s ended: %v", b.cfg.Self.Name, err)
	case <-time.After(timeout):
		b.t.Fatalf("%s is not ready", b.cfg.Self.Name)
	}
	return b
}

// refuses starts the node, and expects it to end with an error that says this.
func (b *box) refuses(cause string) {
	b.t.Helper()
	select {
	case err := <-b.start().ended:
		if err == nil || !strings.Contains(err.Error(), cause) {
			b.t.Errorf("got %v, want an error with %q", err, cause)
		}
		b.stop() // which waits for its ports
	case <-time.After(timeout):
		b.t.Fatalf("%s runs, and should have said %q", b.cfg.Self.Name, cause)
	}
}

func (b *box) admin(token string) *client.Admin {
	a := client.NewAdmin("http://"+b.cfg.ClientListen, client.Config{Token: token})
	b.t.Cleanup(a.Close)
	return a
}

// cluster is three regionals and an edge, which joined with tokens.
type cluster struct {
	t *testing.T
	Secrets
	r1, r2, r3, e1 *box
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return newLoneCluster(t)
}

// newLoneCluster has the process to itself.
func newLoneCluster(t *testing.T) *cluster { return planCluster(t).found() }

func planCluster(t *testing.T) *cluster {
	c := &cluster{t: t, Secrets: must(NewSecrets()), r1: newBox(t, "r1")}
	c.r2, c.r3, c.e1 = c.joiner("r2"), c.joiner("r3"), c.joiner("e1")
	c.r1.cfg.DeploySamples = true
	c.r1.cfg.Seeds = []member.Profile{{Address: c.r2.cfg.PeerListen}}
	return c
}

func (c *cluster) found() *cluster {
	if err := Found(c.r1.cfg, c.Secrets); err != nil {
		c.t.Fatal(err)
	}
	for _, b := range c.boxes() {
		b.start()
	}
	for _, b := range c.boxes() {
		b.awaitReady()
	}
	return c
}

func (c *cluster) boxes() []*box { return []*box{c.e1, c.r3, c.r2, c.r1} }

func (c *cluster) joiner(name string) *box {
	b := newBox(c.t, name)
	b.cfg.Seeds, b.cfg.JoinToken = []member.Profile{{Address: c.r1.cfg.PeerListen}}, c.EdgeJoinToken
	if b.cfg.Self.Kind == member.Regional {
		b.cfg.JoinToken = c.RegionalJoinToken
	}
	return b
}

// add counts one more through a node, once, and checks the total.
func (c *cluster) add(through *box, group string, want int) {
	c.t.Helper()
	c.addUnder(fmt.Sprint("add-", want), through, group, want)
}

func (c *cluster) addUnder(id string, through *box, group string, want int) {
	c.t.Helper()
	request := client.Request{Function: "score", Group: group, Method: "add", Argument: []byte(`{"n":1}`), ID: id}
	admin := through.admin(c.AdminToken)
	var reply client.Reply
	eventually(c.t, func() (err error) { reply, err = admin.Call(c.t.Context(), request); return err })
	if got := strings.TrimSpace(string(reply.Result)); got != fmt.Sprintf(`{"total":%d}`, want) {
		c.t.Fatalf("got %s, want a total of %d", got, want)
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b *box) awaitLog(text string) {
	b.t.Helper()
	eventually(b.t, func() error {
		if !strings.Contains(b.log.String(), text) {
			return errors.New(b.cfg.Self.Name + " never logged: " + text)
		}
		return nil
	})
}
