package api_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// callHead lacks the empty line that ends it.
func callHead(token, group string) string {
	return "POST /v1/call/f/" + group + "/get HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + token + "\r\n"
}

func shortLines(count int) string {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, "%x:1\r\n", i)
	}
	return lines.String()
}

func TestAFewPlayersStalledBodiesLeaveRoomForOthers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	var tokens []string
	for i := range 12 {
		tokens = append(tokens, mint(t, n, fmt.Sprint("player", i)))
	}
	for length := mebibyte; length >= 1<<10; length /= 2 {
		for _, token := range tokens {
			conn := connect(t, n, fmt.Sprintf("%sExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", callHead(token, "g"), length))
			_, _ = conn.Read(make([]byte, 1)) // it has its room, or has been refused
		}
	}
	serveQuietPlayer(t, n, bob)
	apitest.Await(t, "a large call takes a staller's room", func() bool {
		return request(t, n, "POST /v1/call/f/bob/get", strings.Repeat("x", 300<<10), "Authorization", "Bearer "+bob).StatusCode == 200
	})
}

func TestStalledServersMakeRoomForALargeAnswer(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob, result := mint(t, n, "bob"), make([]byte, 200<<10)
	request(t, n, "PUT /v1/players", `{"calls_per_s":1e6}`).want(t, 200)
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Result: result}) })
	for i := range 5 {
		k := login(t, n, apitest.ServerToken)
		for j := range 60 { // one at a time, so that the kernel's buffers fill first
			k.send(onGroup(record.Call, 1, "g", "get"))
			n.Await(t, "it is answered", func() bool { return len(n.Calls) > i*60+j })
		}
	}
	apitest.Await(t, "the player is served", func() bool {
		return request(t, n, "POST /v1/call/f/bob/get", "", "Authorization", "Bearer "+bob).StatusCode == 200
	})
	if left := socketsHeld(n); left < 4 {
		t.Errorf("only %d of the 5 sockets are left", left)
	}
}

func TestAWatchShowsATinyResultHoweverFullTheNodeIs(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k, watch := login(t, n, mint(t, n, "bob")), onGroup(record.Watch, 1, "bob", "get")
	defer n.API.FillAnswers()()
	watch.Request.Argument = []byte("tiny")
	k.send(watch)
	k.next(record.Result)
}

func TestAHeldReadPaysForItsHead(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice := mint(t, n, "alice")
	n.Script(func(call.Request, func(call.Reply)) {})
	connect(t, n, callHead(alice, "g")+"Connection: close\r\nTagalong-After: 1\r\n"+shortLines(7000)+"\r\n")
	if n.Await(t, "it is held", func() bool { return len(n.Calls) == 1 }); held(n) < mebibyte/2 {
		t.Errorf("it is charged %d bytes", held(n))
	}
}

func TestAWatchKeepsNothingOfItsRequestID(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k, watch := login(t, n, mint(t, n, "alice")), onGroup(record.Watch, 1, "alice", "get")
	watch.Request.ID = strings.Repeat("x", mebibyte)
	before := liveHeap()
	for watch.Tag = 1; watch.Tag <= 30; watch.Tag++ {
		k.send(watch)
		k.next(record.Result)
	}
	if grown := liveHeap() - before; grown > 15*mebibyte {
		t.Errorf("the watches keep %d MiB", grown/mebibyte)
	}
}

func TestWhatTLSWritesUnaskedIsHeldToThePlayersShare(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bareSocket(t, n, mint(t, n, "alice"))
	write, most := n.API.WriteUnasked(), int64(0)
	for range 1000 {
		_, _ = write(make([]byte, 32<<10))
		most = max(most, held(n))
	}
	if most < mebibyte || most > 9*mebibyte {
		t.Fatalf("it was charged %d bytes at most", most)
	}
	apitest.Await(t, "the socket is closed", func() bool { return socketsHeld(n) == 0 && held(n) == 0 })
}

func TestAWatchThatCannotBeHeldReadsPlainly(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	plainReads := 0
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Watch || plainReads == 2 {
			done(call.Reply{Err: call.Errorf(call.Overloaded, "full")})
		} else {
			plainReads++
			done(call.Reply{Result: []byte{byte(plainReads)}})
		}
	})
	k := login(t, n, mint(t, n, "alice"))
	k.send(onGroup(record.Watch, 1, "alice", "get"))
	k.next(record.Result)
	k.next(record.Result)
	k.next(record.Error) // rather than show old state in silence
}

func TestOnePlayersStalledRequestsLeavePlacesForOthers(t *testing.T) {
	for name, stalled := range map[string]func(token string) string{
		"a tiny body":     func(token string) string { return callHead(token, "g") + "Content-Length: 1\r\n\r\n" },
		"a refused body":  func(token string) string { return callHead(token, "g") + "Content-Length: 9000000\r\n\r\n" },
		"an ignored body": entriesWithABody,
	} {
		t.Run(name, func(t *testing.T) {
			n := apitest.Start(t, "a").Nodes[0]
			alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
			request(t, n, "PUT /v1/players", `{"call_burst":5000}`).want(t, 200)
			for range 2800 { // the node has places for 2,730
				connect(t, n, stalled(alice))
				request(t, n, "GET /healthz", "") // so that the node keeps up, and closes none for want of a token
			}
			serveQuietPlayer(t, n, bob)
		})
	}
}

func entriesWithABody(token string) string {
	return "GET /v1/entries HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\nAuthorization: Bearer " + token + "\r\n\r\n"
}

func TestARefusedRequestKeepsNoHeadWhileItsBodyIsAwaited(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	head := callHead(mint(t, n, "alice"), "g") + "Content-Length: 30000000\r\n" + shortLines(7000) + "\r\n" + strings.Repeat("x", 12*mebibyte)
	before := liveHeap()
	for range 30 {
		connect(t, n, head) // which ends only once the node is reading the body
	}
	if grown := liveHeap() - before; grown > 8*mebibyte {
		t.Errorf("they keep %d MiB", grown/mebibyte)
	}
	runtime.KeepAlive(head)
}
