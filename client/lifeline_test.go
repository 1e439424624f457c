package client

import (
	"testing"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestOnlyALinkThatOnlyWatchesTakesTheRestThatItsEntryAsks(t *testing.T) {
	pool := NewPool(Config{HTTP: true})
	defer pool.Close()
	l := newLink(pool, address{})
	want := func(restMs int64, silence time.Duration) {
		t.Helper()
		var pong record.Record
		if _, err := pong.Parse(new(record.Record{Type: record.Pong, Time: time.Now().UnixMilli(), RestMs: restMs}).Append(nil)); err != nil {
			t.Fatal(err)
		}
		if l.hear(&pong, nil); l.silenceBorne() != silence {
			t.Errorf("asked to rest %d ms with %d open, it bears %v", restMs, len(l.pending), l.silenceBorne())
		}
	}
	l.pending[1] = &attempt{watching: true}
	want(1250, 1250*time.Millisecond)
	want(0, soundAfter)
	want(1<<62, maxRestMs*time.Millisecond)
	l.pending[2] = &attempt{}
	want(1250, soundAfter)
}

func TestAPongMayWaitBehindALargeArgumentThoughTheEntryHasSpokenSince(t *testing.T) {
	pool := NewPool(Config{HTTP: true})
	defer pool.Close()
	l := newLink(pool, address{})
	l.noteHeard(1)
	l.lifeline.asked = time.Now().Add(-time.Second)
	for size, late := range map[int]bool{100: true, call.MaxArgumentBytes: false} {
		if l.pending[1] = (&attempt{request: call.Request{Argument: make([]byte, size)}}); l.pongIsLate() != late {
			t.Errorf("behind %d bytes, the pong is late: %v", size, !late)
		}
	}
}

// On a choked link, what was sent after the ping competes with it too.
func TestAPongMayWaitForALargeArgumentThatWasSentAfterThePing(t *testing.T) {
	l := &link{pool: new(Pool), news: new(news)}
	l.lifeline.asked = time.Now().Add(-time.Second)
	if !l.pongIsLate() {
		t.Error("with nothing sent, the pong is not late")
	}
	l.queue(&record.Record{Type: record.Call, Request: call.Request{Argument: make([]byte, call.MaxArgumentBytes)}})
	if l.pongIsLate() {
		t.Error("beside a large argument, the pong is late")
	}
}

func TestAPongMayWaitForABacklogOfSmallCallsButNotForAStreamBehindIt(t *testing.T) {
	for ahead, late := range map[int]bool{0: true, 100: false} {
		l := &link{pool: &Pool{web: newWeb(Config{})}, alive: t.Context(), news: &news{connection: new(connection)}, pending: map[uint64]*attempt{}}
		l.lifeline.since = time.Now() // so that no timer starts
		send := func(calls int) {
			for range calls {
				_ = l.send(&attempt{request: call.Request{Argument: make([]byte, 3000)}})
			}
		}
		send(ahead)
		l.noteHeard(1)
		l.ask()
		send(100)
		if l.lifeline.asked = time.Now().Add(-time.Second); l.pongIsLate() != late {
			t.Errorf("behind %d calls, the pong is late: %v", ahead, !late)
		}
	}
}
