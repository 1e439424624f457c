package api_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
)

// unissuedToken is one that a node must ask the root about.
func unissuedToken() string { return newLoginKey("unknown").token() }

func socketsHeld(n *apitest.Node) int64 {
	_, bytes := n.API.BytesHeld()
	return bytes / (16 << 10)
}

func TestOneMessageWaitsForOneCheckOfAToken(t *testing.T) {
	const auths = 30
	n := apitest.Start(t, "a").Nodes[0]
	var reads atomic.Int64
	n.Turn(func() { n.OnCatchUp = func() error { reads.Add(1); return nil } })
	k := dial(t, n, slices.Repeat([]record.Record{{Type: record.Auth, Token: unissuedToken()}}, auths)...)
	for range auths {
		k.next(record.Error)
	}
	if reads.Load() >= auths {
		t.Errorf("the message waited for %d reads of the root", reads.Load())
	}
}

func TestAStrangerThatHangsUpFreesItsSocket(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	conn, auth := bareSocket(t, n, ""), (&record.Record{Type: record.Auth, Token: unissuedToken()}).Append(nil)
	var reads atomic.Int64
	n.Turn(func() { n.OnCatchUp = func() error { reads.Add(1); return conn.(*net.TCPConn).CloseWrite() } })
	_, _ = conn.Write(slices.Repeat(append(frameHead(true, len(auth)), auth...), 20))
	if apitest.Await(t, "its place is free", func() bool { return socketsHeld(n) == 0 }); reads.Load() >= 10 {
		t.Errorf("it kept its place for %d reads of the root", reads.Load())
	}
}

func TestTheCheckOfATokenEndsWithItsConnection(t *testing.T) {
	const places, more = 455, 100 // for connections with no token
	n := apitest.Start(t, "a").Nodes[0]
	n.Turn(func() { n.OnCatchUp = func() error { <-t.Context().Done(); return nil } })
	stacks := make([]byte, 16*mebibyte)
	waiting := func() int { return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*Server).reconsider(")) }
	for range more {
		connect(t, n, "POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\nTagalong-Timeout-Ms: 60000\r\nContent-Length: 1\r\nAuthorization: Bearer "+unissuedToken()+"\r\n\r\n")
	}
	apitest.Await(t, "all wait", func() bool { return waiting() == more })
	for range places {
		connect(t, n, "G")
	}
	apitest.Await(t, "none waits that has lost its place", func() bool { return waiting() == 0 })
}

func TestARemovedTokensSocketsMakeRoom(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	for range 2048 { // all of the node's places
		bareSocket(t, n, apitest.ServerToken)
	}
	_ = n.Withdraw(t.Context(), schema.ServerCredential, "")
	apitest.Await(t, "most are closed", func() bool { return socketsHeld(n) < 500 })
	serveQuietPlayer(t, n, bob)
}

func TestARemovedTokensKeptConnectionsMakeRoom(t *testing.T) {
	const call = "POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + apitest.ServerToken + "\r\n\r\n"
	n := apitest.Start(t, "a").Nodes[0]
	var conns []net.Conn
	for i := range 600 {
		conns = append(conns, connect(t, n, call))
		answerOn(t, conns[i]).want(t, 200)
	}
	_ = n.Withdraw(t.Context(), schema.ServerCredential, "")
	for _, conn := range conns {
		_, _ = fmt.Fprint(conn, call)
		answerOn(t, conn).want(t, 401)
	}
	awaitEnded(t, conns[:50], 50)
}

func TestStrangersUnreadAnswersTakeNoRoomFromPlayers(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	connect(t, n, strings.Repeat("GET /openapi.yaml HTTP/1.1\r\nHost: x\r\nPadding: "+strings.Repeat("x", 300)+"\r\n\r\n", 200))
	apitest.Await(t, "an answer waits", func() bool { return held(n)+api.HeldByStrangers(n.HTTP.Listener) > 20<<10 })
	if held(n) > 0 {
		t.Errorf("a stranger holds %d bytes of the callers' budgets", held(n))
	}
}

// unfinishedHandshake is most of a message of 256 KiB.
func unfinishedHandshake() (records []byte) {
	for part := range slices.Chunk(append([]byte{11, 4, 0, 0}, make([]byte, 250<<10)...), 16<<10) {
		records = append(append(records, 22, 3, 3, byte(len(part)>>8), byte(len(part))), part...)
	}
	return records
}

// A derailed connection lets its hello through, and sends other bytes in place of its next flight.
type derailed struct {
	net.Conn
	instead []byte
	begun   bool
}

func (c *derailed) Write(data []byte) (int, error) {
	if !c.begun {
		c.begun = true
		return c.Conn.Write(data)
	}
	_, _ = c.Conn.Write(c.instead)
	return 0, net.ErrClosed
}

func TestUnfinishedHandshakesShareOneSmallBudget(t *testing.T) {
	url, _ := apitest.Start(t, "a").Nodes[0].ServeTLS(t)
	var conns []net.Conn
	for range 40 {
		conn := connectTo(t, strings.TrimPrefix(url, "https://"))
		_ = tls.Client(&derailed{Conn: conn, instead: unfinishedHandshake()}, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}).Handshake()
		conns = append(conns, conn)
	}
	awaitEnded(t, conns, len(conns)-16)
}
