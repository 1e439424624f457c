package api_test

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/member"
)

const socketHandshake = "GET /v1/socket HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n" +
	"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: tagalong.v1\r\n\r\n"

const kindsOfMischief = 7

// mischief is all that one connection sends. Group "large" has a large result, and "slow" none until the test ends.
func mischief(r *rand.Rand, token string, kind int) []byte {
	size, group := 1<<(10+r.IntN(11)), []string{"large", "slow"}[r.IntN(2)]
	said := []byte(socketHandshake)
	say := func(times int, rec record.Record) {
		message := slices.Repeat(rec.Append(nil), times)
		said = append(append(said, frameHead(true, len(message))...), message...)
	}
	say(1, record.Record{Type: record.Auth, Token: token})
	switch asked := onGroup([]record.Type{record.Call, record.Watch}[r.IntN(2)], 1, group, "get"); kind {
	case 0:
		said = fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", callHead(token, group), size, make([]byte, r.IntN(size+1)))
	case 1:
		said = []byte(callHead(token, group) + "Connection: close\r\n" + shortLines(r.IntN(7000)) + "\r\n")
	case 2:
		said = []byte(strings.Repeat("GET /openapi.yaml HTTP/1.1\r\nHost: x\r\n\r\n", 90))
	case 3:
		asked.Request.Argument = make([]byte, size)
		say(1, asked)
	case 4:
		asked.Request.ID = strings.Repeat("x", mebibyte)
		say(1, asked)
	case 5:
		say(20, asked)
	case 6:
		say(size/16, record.Record{Type: record.Ping, Tag: 1 << 63})
	}
	if r.IntN(3) == 0 {
		return said[:1+r.IntN(len(said))]
	}
	return said
}

// Strangers and a few players stall, pad, hang up and never read.
func TestMischiefCostsOnlyItsMakers(t *testing.T) {
	for seed := range 2 * kindsOfMischief {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			playMischief(t, rand.New(rand.NewPCG(uint64(seed), 0)), seed/2, seed%2 == 1)
		})
	}
}

func playMischief(t *testing.T, r *rand.Rand, favourite int, secure bool) {
	const connections, connectionShare = 200, 48 << 10
	n := apitest.Start(t, "a").Nodes[0]
	port := n.HTTP
	if secure {
		certified := httptest.NewTLSServer(nil)
		defer certified.Close()
		port = httptest.NewUnstartedServer(n.API)
		port.Listener = api.Listener(port.Listener, member.Profile{MemoryMiB: 128}, certified.TLS)
		api.Guard(port.Config)
		port.Start()
		defer func() { _ = port.Listener.Close() }() // port.Close would wait for the slow calls of a test that has failed
	}
	bob, tokens := mint(t, n, "bob"), []string{"", unissuedToken()}
	for i := range 1 + r.IntN(10) {
		tokens = append(tokens, mint(t, n, fmt.Sprint("player", i)))
	}
	var slow []func(call.Reply)
	large, over := make([]byte, mebibyte/2), false
	n.Script(func(req call.Request, done func(call.Reply)) {
		switch n.Calls = nil; {
		case !over && (req.Group.Name == "slow" || req.Watch):
			slow = append(slow, done)
		case req.Group.Name == "large":
			done(call.Reply{Result: large})
		default:
			done(call.Reply{Result: req.Argument})
		}
	})
	charged := func() int64 { return held(n) + api.HeldByStrangers(port.Listener) }
	before := liveHeap()
	var conns []net.Conn
	for i := range connections {
		conn := connectTo(t, port.Listener.Addr().String())
		if conns = append(conns, conn); secure {
			conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		}
		_ = conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))                  // the node needn't read it all
		kind := []int{favourite, favourite, favourite, r.IntN(kindsOfMischief)}[r.IntN(4)] // an even mix would fill no budget
		_, _ = conn.Write(mischief(r, tokens[r.IntN(len(tokens))], kind))
		if r.IntN(5) == 0 {
			_ = conns[r.IntN(len(conns))].Close()
		}
		if i%20 == 19 {
			serveQuietPlayer(t, n, bob)
			k := login(t, n, bob)
			k.send(onGroup(record.Watch, 1, "bob", "get"))
			k.next(record.Result)
			_ = k.ws.CloseNow()
		}
	}
	apitest.Await(t, "the heap is within the charges", func() bool { return liveHeap()-before < charged()+connections*connectionShare })
	for _, conn := range conns {
		_ = conn.Close()
	}
	n.Turn(func() {
		over = true
		for _, done := range slow {
			done(call.Reply{Err: call.Errorf(call.Timeout, "late")})
		}
	})
	apitest.Await(t, "all is given back", func() bool { return charged() == 0 })
}
