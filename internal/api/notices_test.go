package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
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
	}{{false, n.API.KeepAway}, {true, func() { n.API.Health("a", true) }}} {
		began := time.Now()
		news.tell()
		if allHear(t, sockets, news.up); time.Since(began) < 80*time.Millisecond {
			t.Errorf("all were told within %v that the node is up: %v", time.Since(began), news.up)
		}
	}
}

// standbyOf has so many players follow the node b, of whom all but the first have called there, and all but the first two often.
func standbyOf(t *testing.T, players int) (*apitest.Node, []*socket) {
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("k")
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	var sockets []*socket
	for i := range players {
		player := fmt.Sprint("p", i)
		k := login(t, n, key.sign("", claimsOf(player, time.Hour)))
		k.send(record.Record{Type: record.Observe, Node: "b"})
		k.settle()
		sockets = append(sockets, k)
		n.API.NoteCallers("b", slices.Repeat([]call.PlayerHash{call.HashPlayer(player)}, min(i, 2)))
	}
	return n, sockets
}

func TestOnlyTheBusiestCallersHearOfASuspicion(t *testing.T) {
	n, sockets := standbyOf(t, 2+api.ToldOnSuspicion)
	quiet, busiest := sockets[:2], sockets[2:]
	n.API.Suspect("b", true)
	allHear(t, busiest, false)
	n.API.Suspect("b", false)
	allHear(t, busiest, true)

	n.API.NoteCallers("b", nil)
	n.API.Suspect("b", true)
	allHear(t, busiest, false)
	for _, k := range quiet {
		k.settle()
	}
	n.API.Health("b", false)
	n.API.Suspect("b", false) // only a verdict ends a verdict
	allHear(t, quiet, false)
	for _, k := range sockets {
		k.settle()
	}
	n.API.Health("b", true)
	allHear(t, sockets, true)
}

func TestAThirdEntryTellsOfAnOutageByDegrees(t *testing.T) {
	n, sockets := standbyOf(t, 200)
	for _, k := range sockets {
		k.send(record.Record{Type: record.Observe, Node: "c"})
		k.settle()
	}
	began := time.Now()
	n.API.Health("c", false)
	if allHear(t, sockets, false); time.Since(began) < 80*time.Millisecond {
		t.Errorf("all were told within %v", time.Since(began))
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

func TestANodeThatIsBackSaysSoFirstToThoseWhoseOtherEntryIsOut(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	stranded := crowd(t, n, 1)[0]
	stranded.send(record.Record{Type: record.Observe, Node: "b"})
	stranded.settle()
	n.API.Health("b", false)
	stranded.next(record.Health)
	n.API.Health("a", true)
	if own, other := stranded.next(record.Health), stranded.next(record.Health); own.Node != "a" || !own.Up || other.Node != "b" || other.Up {
		t.Errorf("it hears %+v and %+v", own, other)
	}
}
