package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

func TestDialsThatKeepFailingComeFurtherApart(t *testing.T) {
	const dials = 6
	a, door := newStation(t, "a"), must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = door.Close() }()
	var knocks atomic.Int32
	go func() {
		for conn, err := door.Accept(); err == nil; conn, err = door.Accept() {
			knocks.Add(1)
			_ = conn.Close()
		}
	}()
	began := loop.Now()
	a.inTurn(func() { a.Learn("b", door.Addr().String()) })
	a.until("it has dialled often", func() bool {
		a.Send("b", env.Prompt, []byte("hello"))
		return knocks.Load() >= dials
	})
	if took := loop.Now() - began; took < 600*time.Millisecond { // a busy machine only makes it longer
		t.Errorf("%d dials took %v", dials, took)
	}
}
