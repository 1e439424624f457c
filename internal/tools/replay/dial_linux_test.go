package replay

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel stamps a read with its last segment's time, though that may have waited for an earlier one that was lost.
func TestAReplyThatWasLostIsTimedFromItsRetransmission(t *testing.T) {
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
	defer func() { _ = entry.Close() }()
	dropOver := func(bytes uint32) {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: bytes, Jf: 1}, {Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: 1 << 16},
		}
		_ = phone.(*socket).Control(func(fd uintptr) {
			if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 4, Filter: &filter[0]}); err != nil {
				t.Error(err)
			}
		})
	}
	const pause = 50 * time.Millisecond
	dropOver(200)
	time.Sleep(pause) // the kernel takes a moment to begin its stamps
	_, _ = entry.Write(make([]byte, 300))
	_, _ = entry.Write([]byte("next"))
	time.Sleep(pause)
	mended := time.Now()
	for r.metronome.polled.Load().Before(mended) {
		time.Sleep(r.metronome.beat)
	}
	dropOver(1 << 16)
	if _, err := phone.Read(make([]byte, 1024)); err != nil {
		t.Fatal(err)
	}
	if now := time.Now(); d.waited(0, now) > now.Sub(mended) {
		t.Errorf("a reply that came within the last %v is said to have waited %v", now.Sub(mended), d.waited(0, now))
	}
}
