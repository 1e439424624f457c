package api_test

import (
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
)

func crowd(tb testing.TB, n *apitest.Node, size int) (sockets []*socket) {
	for range size {
		sockets = append(sockets, login(tb, n, apitest.AdminToken))
	}
	return sockets
}

func allHear(tb testing.TB, sockets []*socket, up bool) {
	tb.Helper()
	for _, k := range sockets {
		if r := k.next(record.Health); r.Up != up {
			tb.Fatalf("a client is told that the node is up: %v", r.Up)
		}
	}
}

func TestACrowdHearsOfAReturnByDegrees(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	sockets := crowd(t, n, 200)
	for _, news := range []struct {
		up   bool
		tell func()
	}{{false, n.API.Resumed}, {true, func() { n.API.Health("a", true) }}} {
		began := time.Now()
		news.tell()
		if allHear(t, sockets, news.up); time.Since(began) < 80*time.Millisecond {
			t.Errorf("all were told within %v that the node is up: %v", time.Since(began), news.up)
		}
	}
}

// BenchmarkNotice is the time until a cell's last socket has been written to.
func BenchmarkNotice(b *testing.B) {
	n := apitest.Start(b, "a").Nodes[0]
	sockets := crowd(b, n, 600)
	for b.Loop() {
		n.API.TellAll("b")
		b.StopTimer()
		allHear(b, sockets, true)
		b.StartTimer()
	}
}
