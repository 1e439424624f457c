package server

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// namesake is another box with the same name and flags, at other addresses, with an empty folder.
func (c *cluster) namesake(of *box) *box {
	b := c.joiner(of.cfg.Self.Name)
	b.cfg.Seeds = of.cfg.Seeds
	return b
}

func (b *box) awaitEnd(cause string) {
	b.t.Helper()
	select {
	case err := <-b.ended:
		if err == nil || !strings.Contains(err.Error(), cause) {
			b.t.Fatalf("got %v, want an error with %q", err, cause)
		}
		b.stop() // which waits for its ports
	case <-time.After(timeout):
		b.t.Fatalf("%s runs, and should have said %q", b.cfg.Self.Name, cause)
	}
}

func (b *box) wantFirstStore() {
	b.t.Helper()
	if aside := must(filepath.Glob(filepath.Join(b.cfg.DataDir, "store.aside-*"))); len(aside) > 0 {
		b.t.Errorf("stores were set aside: %v", aside)
	}
}

// door is an advertised address that leads to a box for as long as it is open.
type door struct{ shut atomic.Bool }

func newDoor(b *box) *door {
	d := &door{}
	b.cfg.Self.Address = freeAddress()
	listener, inside := must(net.Listen("tcp", b.cfg.Self.Address)), b.cfg.PeerListen
	b.t.Cleanup(func() { _ = listener.Close() })
	pipe := func(to, from net.Conn) { _, _ = io.Copy(to, from); _, _ = to.Close(), from.Close() }
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			if inner, err := net.Dial("tcp", inside); err != nil {
				_ = outer.Close()
			} else if d.shut.Load() {
				_, _ = outer.Close(), inner.Close()
			} else {
				go pipe(inner, outer)
				go pipe(outer, inner)
			}
		}
	}()
	return d
}

func TestASecondBoxUnderALiveNameStops(t *testing.T) {
	c := newCluster(t)
	for i, first := range []*box{c.e1, c.r2} {
		cause := "already running at " + first.cfg.PeerListen
		empty, copied := c.namesake(first), c.namesake(first)
		empty.refuses(cause)
		empty.refuses(cause)
		first.stop()
		if err := os.CopyFS(copied.cfg.DataDir, os.DirFS(first.cfg.DataDir)); err != nil {
			t.Fatal(err)
		}
		first.start().awaitReady()
		copied.refuses(cause)
		c.add(first, "team", 2*i+1)
		first.wantFirstStore()

		first.stop()
		empty.refuses(cause) // as when a supervisor starts it during the first one's restart
		empty.undisplace()
		c.add(empty.start().awaitReady(), "team", 2*i+2)
		first.start().awaitEnd("another box, at " + empty.cfg.PeerListen)
	}
}

func TestABoxThatIsReplacedWhileItRunsStopsAndStaysStopped(t *testing.T) {
	c := newCluster(t)
	first := c.joiner("e2")
	second := c.namesake(first)
	// Both reach the others, and neither reaches the other.
	newDoor(second).shut.Store(true)
	door := newDoor(first)
	c.add(first.start().awaitReady(), "team", 1)
	door.shut.Store(true)
	second.start()
	first.awaitEnd("another box, at " + second.cfg.Self.Address)
	c.add(second.awaitReady(), "team", 2)
	second.wantFirstStore()

	second.stop()
	first.refuses("has been replaced")
	first.undisplace()
	c.add(first.start().awaitReady(), "team", 3)
}

func (b *box) undisplace() { must(0, os.Remove(filepath.Join(b.cfg.DataDir, "DISPLACED"))) }

func TestABoxThatWasReplacedWhileOffGivesWayToASilentSuccessor(t *testing.T) {
	c := newCluster(t)
	for i, losesStore := range []bool{false, true} {
		first := c.joiner(fmt.Sprint("e", 2+i))
		second := c.namesake(first)
		for j, b := range []*box{first, second} {
			c.add(b.start().awaitReady(), "team", 3*i+j+1)
			b.stop()
		}
		if losesStore {
			must(0, os.RemoveAll(filepath.Join(first.cfg.DataDir, "store")))
		}
		first.start().awaitEnd("another box, at " + second.cfg.PeerListen)
		first.refuses("has been replaced")
		c.add(second.start().awaitReady(), "team", 3*i+3)
		second.wantFirstStore()
	}
}

func TestANodeMayChangeItsAddress(t *testing.T) {
	c := newCluster(t)
	b := c.joiner("e2")
	newDoor(b)
	c.add(b.start().awaitReady(), "team", 1)
	recorded := func(address string) {
		t.Helper()
		eventually(t, func() error {
			members, err := c.r1.admin(c.AdminToken).Members(t.Context())
			for _, m := range members {
				if m.Name == "e2" && m.Address != address {
					return fmt.Errorf("e2 is at %s", m.Address)
				}
			}
			return err
		})
	}
	b.stop()
	b.cfg.Self.Address = "" // the old one still leads to it
	c.add(b.start(), "team", 2)
	recorded(b.cfg.PeerListen)
	b.stop()
	b.cfg.PeerListen = freeAddress()
	c.add(b.start(), "team", 3)
	recorded(b.cfg.PeerListen)
	b.wantFirstStore()
}

func TestASecondBoxStopsThoughItsAddressIsTheFirsts(t *testing.T) {
	c := newCluster(t)
	empty, copied := c.namesake(c.e1), c.namesake(c.e1)
	c.e1.stop()
	if err := os.CopyFS(copied.cfg.DataDir, os.DirFS(c.e1.cfg.DataDir)); err != nil {
		t.Fatal(err)
	}
	c.e1.start().awaitReady()
	for i, second := range []*box{empty, copied} {
		second.cfg.Self.Address = c.e1.cfg.PeerListen
		second.refuses("already running at " + c.e1.cfg.PeerListen)
		c.add(c.e1, "team", i+1)
	}
	c.e1.wantFirstStore()
}
