package api_test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// Each of these tests fills one of a 128 MiB node's budgets, and then has a quiet player served.

const mebibyte = 1 << 20

func connectTo(t *testing.T, address string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(25 * time.Second))
	return conn
}

func connect(t *testing.T, n *apitest.Node, says string) net.Conn {
	t.Helper()
	conn := connectTo(t, n.HTTP.Listener.Addr().String())
	_, _ = io.WriteString(conn, says)
	return conn
}

func answerOn(t *testing.T, conn net.Conn) answer {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	return read(t, response)
}

// bareSocket opens a WebSocket whose frames the test writes itself.
func bareSocket(t *testing.T, n *apitest.Node, token string) net.Conn {
	t.Helper()
	conn := connect(t, n, socketHandshake)
	if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response, err)
	}
	if token != "" {
		auth := (&record.Record{Type: record.Auth, Token: token}).Append(nil)
		_, _ = conn.Write(append(frameHead(true, len(auth)), auth...))
		_, _ = conn.Read(make([]byte, 512))
	}
	return conn
}

func frameHead(final bool, length int) []byte {
	head := []byte{0x02, 0x80 | 127}
	if final {
		head[0] |= 0x80
	}
	if length < 126 {
		return []byte{head[0], 0x80 | byte(length), 0, 0, 0, 0}
	} else if length < 1<<16 {
		return append(binary.BigEndian.AppendUint16([]byte{head[0], 0x80 | 126}, uint16(length)), 0, 0, 0, 0)
	}
	return append(binary.BigEndian.AppendUint64(head, uint64(length)), 0, 0, 0, 0)
}

// awaitEnded waits until the node has said its last on so many of the connections.
func awaitEnded(t *testing.T, conns []net.Conn, count int) {
	t.Helper()
	ended := make(chan bool, len(conns))
	for _, conn := range conns {
		go func() {
			_, err := io.Copy(io.Discard, conn)
			timeout, _ := err.(net.Error)
			ended <- timeout == nil || !timeout.Timeout()
		}()
	}
	for i := range count {
		if !<-ended {
			t.Fatalf("the node ended %d of %d connections, and has room for only %d", i, len(conns), len(conns)-count)
		}
	}
}

func serveQuietPlayer(t *testing.T, n *apitest.Node, token string) {
	t.Helper()
	request(t, n, "POST /v1/call/f/bob/get", strings.Repeat("x", 10<<10), "Authorization", "Bearer "+token).want(t, 200)
	k, small := login(t, n, token), onGroup(record.Call, 1, "bob", "get")
	small.Request.Argument = make([]byte, 10<<10)
	k.send(small)
	k.next(record.Result)
}

func held(n *apitest.Node) int64 {
	requests, _ := n.API.BytesHeld()
	return requests
}

func TestUnreadPongsAreHeldToThePlayersShare(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	pings := slices.Repeat((&record.Record{Type: record.Ping, Tag: 1 << 63}).Append(nil), 40_000)
	var conns []net.Conn
	for range 3 {
		conns = append(conns, bareSocket(t, n, alice))
	}
	for _, conn := range conns {
		for range 40 {
			_, _ = conn.Write(append(frameHead(true, len(pings)), pings...)) // she may be dropped
			if held(n) > 11*mebibyte {
				t.Fatalf("one player holds %d MiB", held(n)/mebibyte)
			}
		}
	}
	serveQuietPlayer(t, n, bob)
}

func TestUnreadResultsAreHeldToThePlayersShare(t *testing.T) {
	for _, header := range []string{"", "Origin: https://game.example\r\n"} { // a kept connection, and one of net/http's
		n := apitest.Start(t, "a").Nodes[0]
		alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
		var answers []func()
		n.Script(func(_ call.Request, done func(call.Reply)) {
			answers = append(answers, func() { done(call.Reply{Result: make([]byte, call.MaxResultBytes), Saved: call.SavedYes}) })
		})
		var conns []net.Conn
		for range 6 {
			conns = append(conns, connect(t, n, "POST /v1/call/f/alice/put HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+alice+"\r\n"+header+"\r\n"))
		}
		n.Await(t, "all are in flight", func() bool { return len(answers) == len(conns) })
		n.Turn(func() {
			for _, answer := range answers {
				answer()
			}
			n.OnCall = nil
		})
		refused := 0
		for _, conn := range conns {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			if response.StatusCode != http.StatusOK {
				if refused++; read(t, response).want(t, 429).problem.Applied != "unknown" {
					t.Error("a write whose result found no room is said not to be applied")
				}
			}
		}
		if refused == 0 || refused == len(conns) || held(n) > 17*mebibyte {
			t.Errorf("%d of %d were refused, and one player holds %d MiB", refused, len(conns), held(n)/mebibyte)
		}
		serveQuietPlayer(t, n, bob)
	}
}

func TestASocketThatStopsReadingIsRefusedFurtherResults(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	large := make([]byte, call.MaxResultBytes)
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.Kind == call.Admin {
			req.Argument = large
		}
		done(call.Reply{Result: req.Argument})
	})
	k := login(t, n, apitest.AdminToken)
	k.send(slices.Repeat([]record.Record{onGroup(record.Call, 1, "g", "get")}, 20)...)
	n.Await(t, "all have been answered", func() bool { return len(n.Calls) == 20 })
	serveQuietPlayer(t, n, bob)
	if held(n) > 16*mebibyte {
		t.Errorf("one socket holds %d MiB", held(n)/mebibyte)
	}
	k.next(record.Result)
	if err := k.next(record.Error).Reply.Err; err.Code != call.Overloaded || err.MaybeApplied {
		t.Errorf("got %+v", err)
	}
	_ = k.ws.CloseNow()
	apitest.Await(t, "its memory is given back", func() bool { return held(n) == 0 })
}

func TestWatchersTakeTurnsAtTheRoomForAnswers(t *testing.T) {
	const watchers = 40
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	var waiting []func(call.Reply)
	var version uint64
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.ID == "bob" {
			done(call.Reply{Result: req.Argument})
			return
		}
		if waiting = append(waiting, done); len(waiting) < watchers {
			return
		}
		version++ // so that those who were served last time have news again
		result := binary.AppendUvarint(make([]byte, mebibyte), version)
		for _, done := range waiting {
			done(call.Reply{Result: result, Version: version})
		}
		if waiting = nil; held(n) > 17*mebibyte {
			t.Errorf("one change took %d MiB", held(n)/mebibyte)
		}
	})
	var served sync.WaitGroup
	for i := range watchers {
		k := login(t, n, mint(t, n, fmt.Sprint("player", i)))
		k.send(onGroup(record.Watch, 1, "g", "get"))
		served.Go(func() {
			var first record.Record
			_, message, err := k.ws.Read(t.Context())
			if _, _ = first.Parse(message); err != nil || first.Type != record.Result {
				t.Errorf("got %v, %v", first.Reply.Err, err)
			}
			go func() { _, _ = io.Copy(io.Discard, websocket.NetConn(t.Context(), k.ws, websocket.MessageBinary)) }()
		})
	}
	served.Wait()
	serveQuietPlayer(t, n, bob)
}

func TestLargeMessagesThatFindNoRoomEndTheirSockets(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var conns []net.Conn
	for i := range 30 {
		conn := bareSocket(t, n, mint(t, n, fmt.Sprint("player", i)))
		_, _ = conn.Write(append(frameHead(true, mebibyte), make([]byte, mebibyte/2)...))
		conns = append(conns, conn)
	}
	awaitEnded(t, conns, len(conns)-8)
	serveQuietPlayer(t, n, mint(t, n, "bob"))
}

func TestSocketsWithNoTokenShareOneSmallBudget(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var conns []net.Conn
	for range 150 {
		conn := bareSocket(t, n, "")
		_ = conn.SetDeadline(time.Now().Add(9 * time.Second)) // before it would be closed for want of a token
		_, _ = conn.Write(append(frameHead(false, 65_000), make([]byte, 65_000)...))
		conns = append(conns, conn)
	}
	awaitEnded(t, conns, len(conns)-70)
	serveQuietPlayer(t, n, mint(t, n, "bob"))
}

func TestUnfinishedHeadsShareOneSmallBudget(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var lines strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&lines, "%x:\n", i)
	}
	var conns []net.Conn
	for range 30 {
		conns = append(conns, connect(t, n, "POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\n"+lines.String()))
	}
	awaitEnded(t, conns, len(conns)-4)
	serveQuietPlayer(t, n, mint(t, n, "bob"))
}

func TestTheLongestIdleConnectionMakesRoom(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var conns []net.Conn
	for range 600 {
		conn := connect(t, n, "POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\nOrigin: https://game.example\r\nAuthorization: Bearer "+apitest.AdminToken+"\r\n\r\n")
		answerOn(t, conn).want(t, 200)
		conns = append(conns, conn)
	}
	awaitEnded(t, conns[:50], 50)
	serveQuietPlayer(t, n, mint(t, n, "bob"))
}

func TestExportsReserveTheirParts(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/groups/f/g", `{"consistency":"strict"}`).want(t, 200)
	begun := 0
	n.Turn(func() { n.OnContinueExport = func(func([]byte, *call.Error)) { begun++ } })
	const export = "GET /v1/groups/f/g/archive HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + apitest.AdminToken + "\r\n\r\n"
	for i := range 2 { // which leave half of the budget to calls
		connect(t, n, export)
		n.Await(t, "the export has begun", func() bool { return begun > i })
	}
	answerOn(t, connect(t, n, export)).want(t, 429)
	serveQuietPlayer(t, n, mint(t, n, "bob"))
}

func TestAnUnreadAnswerDoesNotEndAnUpload(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice := mint(t, n, "alice")
	k, upload := login(t, n, alice), onGroup(record.Call, 1, "alice", "put")
	defer n.API.Hold("alice", 9*mebibyte)()
	upload.Request.Argument = make([]byte, mebibyte/2)
	k.send(upload)
	if r := k.next(record.Error); r.Tag != 1 || r.Reply.Err.Code != call.Overloaded {
		t.Errorf("got %+v", r.Reply.Err)
	}
	k.settle()
}

func TestAWatchThatFindsNoRoomSeldomReadsAgain(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := login(t, n, mint(t, n, "alice"))
	var free func()
	var readAt []time.Time
	n.Script(func(_ call.Request, done func(call.Reply)) {
		switch readAt = append(readAt, time.Now()); len(readAt) {
		case 1:
			free = n.API.Hold("alice", 9*mebibyte)
		case 2:
			defer free()
		case 4:
			return
		}
		done(call.Reply{Result: make([]byte, mebibyte)})
	})
	k.send(onGroup(record.Watch, 1, "alice", "get"))
	k.next(record.Result)
	n.Turn(func() {
		if rested := readAt[1].Sub(readAt[0]); rested < time.Second {
			t.Errorf("it read again after %v, with no more room", rested)
		}
	})
}

func TestASocketThatNeverPausesMustStillShowAToken(t *testing.T) {
	t.Parallel()
	conn := bareSocket(t, apitest.Start(t, "a").Nodes[0], "")
	messages := slices.Repeat(frameHead(true, 0), 100_000)
	for {
		if _, err := conn.Write(messages); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("it is still open")
		} else if err != nil {
			return
		}
	}
}

func TestSocketsWithNoTokenLeavePlacesForPlayers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	early := login(t, n, bob)
	for range 2100 { // the node has places for 2,048
		bareSocket(t, n, "")
	}
	serveQuietPlayer(t, n, bob)
	early.settle()
}

func TestOnePlayersSocketsLeavePlacesForOthers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	for range 2100 {
		bareSocket(t, n, alice)
	}
	serveQuietPlayer(t, n, bob)
}

func TestOnePlayersIdleConnectionsLeavePlacesForOthers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	request(t, n, "PUT /v1/players", `{"call_burst":5000}`).want(t, 200)
	for range 2800 { // the node has places for 2,730
		answerOn(t, connect(t, n, "POST /v1/call/f/alice/get HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+alice+"\r\n\r\n")).want(t, 200)
	}
	serveQuietPlayer(t, n, bob)
}

func TestOnePlayersCallsInFlightLeaveRoomForOthers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.ID == "bob" {
			done(call.Reply{Result: req.Argument})
		}
	})
	k, large := login(t, n, alice), onGroup(record.Call, 1, "alice", "put")
	large.Request.Argument = make([]byte, mebibyte/4)
	for large.Tag = 1; large.Tag <= 80; large.Tag++ { // the node has 16 MiB for them
		k.send(large)
	}
	if err := k.next(record.Error).Reply.Err; err.Code != call.Overloaded || err.MaybeApplied {
		t.Errorf("a call past her share got %+v", err)
	}
	serveQuietPlayer(t, n, bob)
}
