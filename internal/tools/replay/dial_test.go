package replay

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

func runBeside(t *testing.T) (*run, net.Listener) {
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &run{net: &network{}, nodeAt: map[string]int{node.Addr().String(): 0}}
	if r.metronome, err = newMetronome(12 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.metronome.stop(); _ = node.Close() })
	return r, node
}

func TestPhonesLeaveOpenFilesForTheRestOfTheRun(t *testing.T) {
	r, node := runBeside(t)
	if most := r.serversDialer().mostFiles; most >= fileLimit() {
		t.Errorf("sockets may take %d files, and leave none to order a fault", most)
	}
	r.dialer = &dialer{run: r, mostFiles: serversFiles + 1}
	dial := func(d *dialer, want error) net.Conn {
		t.Helper()
		conn, err := d.dial(t.Context(), "tcp", node.Addr().String())
		if !errors.Is(err, want) {
			t.Fatalf("with %d open, a dial gave %v", r.files.Load(), err)
		}
		return conn
	}
	phones := dial(r.phonesDialer(), nil)
	dial(r.phonesDialer(), errNoFile)
	_, _, _ = dial(r.dialer, nil).Close(), phones.Close(), phones.Close()
	_ = dial(r.phonesDialer(), nil).Close()
	if open, refused := r.files.Load(), r.filesRefused.Load(); open != 0 || refused != 1 {
		t.Errorf("it counts %d open and %d refused", open, refused)
	}
}

func TestAReplyIsTimedFromWhenItCameAndNeverEarlier(t *testing.T) {
	r, node := runBeside(t)
	d := r.serversDialer()
	phone, err := d.dial(t.Context(), "tcp", node.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = phone.Close() }()
	entry, err := node.Accept()
	if err != nil {
		t.Fatal(err)
	}
	const unread = 20 * time.Millisecond
	// The kernel takes a moment to begin its stamps.
	for try, stamped := 0, runtime.GOOS != "linux"; !stamped; try++ {
		sent := time.Now()
		_, _ = entry.Write([]byte("a"))
		time.Sleep(2 * unread)
		if _, err := phone.Read(make([]byte, 8)); err != nil {
			t.Fatal(err)
		}
		now := time.Now()
		waited := d.waited(0, now)
		if stamped = waited >= unread; waited > now.Sub(sent) || try == 100 {
			t.Fatalf("a reply that was sent %v ago is said to have waited %v", now.Sub(sent), waited)
		}
	}
	_, _ = entry.Write([]byte("last"))
	_ = entry.Close()
	if rest, err := io.ReadAll(phone); string(rest) != "last" || err != nil {
		t.Errorf("the stream ended with %q and %v", rest, err)
	}
	if waited := d.waited(0, time.Now()); waited != 0 {
		t.Errorf("news of its end is dated %v back", waited)
	}
}

func TestACallMadeOnABeatIsWrittenOnOne(t *testing.T) {
	for radio := 2 * time.Millisecond; radio < time.Second; radio += 700 * time.Microsecond {
		if beat := beatFor(radio); beat > longestBeat || radio/2%beat > time.Microsecond {
			t.Errorf("a radio of %v gets a beat of %v", radio, beat)
		}
	}
}
