package api_test

import (
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"maps"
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

// A plan is all that one connection means to send, under a token that may be bad.
// Group "large" has a large result, and "slow" none until the test ends.
type plan func(r *rand.Rand, token string) []byte

func someSize(r *rand.Rand) int { return mebibyte >> max(r.IntN(14)-4, 0) }

// onSocket gives a handshake, a token, and a message that has a record so many times.
func onSocket(token string, times int, rec record.Record) []byte {
	var records []byte
	for range times {
		records = rec.Append(records)
		rec.Tag++
	}
	auth := (&record.Record{Type: record.Auth, Token: token}).Append(nil)
	return slices.Concat([]byte(socketHandshake), frameHead(true, len(auth)), auth, frameHead(true, len(records)), records)
}

func withArgument(kind record.Type, group string) plan {
	return func(r *rand.Rand, token string) []byte {
		rec := onGroup(kind, 1, group, "get")
		rec.Request.Argument = make([]byte, someSize(r))
		return onSocket(token, min(mebibyte/len(rec.Request.Argument), 16), rec)
	}
}

var plans = map[string]plan{
	"stalled bodies": func(r *rand.Rand, token string) []byte {
		size := someSize(r)
		return fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", callHead(token, "slow"), size, make([]byte, r.IntN(size)))
	},
	"padded heads": func(r *rand.Rand, token string) []byte {
		return []byte(callHead(token, "slow") + []string{"", "Tagalong-After: 1\r\n"}[r.IntN(2)] + "Connection: close\r\n" + shortLines(r.IntN(7000)) + "\r\n")
	},
	"unread pages": func(*rand.Rand, string) []byte {
		return []byte(strings.Repeat("GET /openapi.yaml HTTP/1.1\r\nHost: x\r\n\r\n", 90))
	},
	"unread responses": func(_ *rand.Rand, token string) []byte {
		return []byte(strings.Repeat(callHead(token, "large")+"\r\n", 12))
	},
	"unread results": func(_ *rand.Rand, token string) []byte {
		return onSocket(token, 20, onGroup(record.Call, 1, "large", "get"))
	},
	"unread pongs": func(r *rand.Rand, token string) []byte {
		return onSocket(token, someSize(r)/128, record.Record{Type: record.Ping, Tag: 1 << 63})
	},
	"waiting calls": withArgument(record.Call, "slow"),
	"held watches":  withArgument(record.Watch, "slow"),
	"unfinished messages": func(r *rand.Rand, token string) []byte {
		whole := withArgument(record.Call, "slow")(r, token)
		return whole[:len(whole)-1]
	},
	"padded watches": func(r *rand.Rand, token string) []byte {
		watch := onGroup(record.Watch, 1, "slow", "get")
		watch.Request.ID = strings.Repeat("x", someSize(r))
		return onSocket(token, 1, watch)
	},
}

// Strangers, ended tokens and a few players stall, pad, hang up and stop reading, each at random steps.
func TestMischiefCostsOnlyItsMakers(t *testing.T) {
	for i, favourite := range slices.Sorted(maps.Keys(plans)) {
		for j, scheme := range []string{"http", "https"} {
			t.Run(favourite+" by "+scheme, func(t *testing.T) {
				m := newMischief(t, rand.New(rand.NewPCG(uint64(2*i+j), *mischiefSeed)), scheme == "https")
				m.play(favourite)
			})
		}
	}
}

var mischiefSeed = flag.Uint64("mischief.seed", 0, "the seed of TestMischiefCostsOnlyItsMakers")

type mischief struct {
	*testing.T
	rand         *rand.Rand
	node         *apitest.Node
	port         net.Listener
	secure       bool
	modest       string   // a token
	bad, players []string // tokens
	makers       []*maker

	// Turns own these.
	room     waitingRoom
	over     bool
	modestly waitingRoom // the modest player's held reads
}

// A maker is one connection, and what it has yet to send.
type maker struct {
	tcp    *net.TCPConn
	conn   net.Conn
	unsent []byte
}

const mostPlayers = 8

func newMischief(t *testing.T, r *rand.Rand, secure bool) *mischief {
	n := apitest.Start(t, "a").Nodes[0]
	m := &mischief{T: t, rand: r, node: n, port: n.HTTP.Listener, secure: secure}
	if secure {
		certified, port := httptest.NewTLSServer(nil), httptest.NewUnstartedServer(n.API)
		port.Listener = api.Listener(port.Listener, member.Profile{MemoryMiB: 128}, certified.TLS)
		api.Guard(port.Config)
		port.Start()
		t.Cleanup(func() { certified.Close(); _ = port.Listener.Close() }) // port.Close would wait for the slow calls of a test that has failed
		m.port, n.URL, n.HTTP.Client().Transport = port.Listener, "https://"+port.Listener.Addr().String(), certified.Client().Transport
	}
	request(t, n, "PUT /v1/players", `{"calls_per_s":1e6,"call_burst":5000}`).want(t, 200) // so that only memory refuses
	request(t, n, "DELETE /v1/credentials/server", "").want(t, 200)
	m.modest, m.bad = mint(t, n, "bob"), []string{"", unissuedToken(), apitest.ServerToken}
	for i := range mostPlayers {
		m.players = append(m.players, mint(t, n, fmt.Sprint("player", i)))
	}
	large := make([]byte, mebibyte/2)
	n.Script(func(req call.Request, done func(call.Reply)) {
		switch n.Calls = nil; {
		case m.over:
			done(call.Reply{Err: call.Errorf(call.Timeout, "late")})
		case req.Group.Name == "slow":
			m.room = append(m.room, waitingCall{req, done})
		case req.Group.Name == "large":
			done(call.Reply{Result: large})
		case req.Watch:
			m.modestly = append(m.modestly, waitingCall{req, done})
		default:
			done(call.Reply{Result: req.Argument[:min(len(req.Argument), 10<<10)]})
		}
	})
	t.Cleanup(func() { n.Turn(func() { m.over = true }); m.tick() })
	return m
}

func (m *mischief) play(favourite string) {
	const rounds, arrivals = 4, 40
	names, before := slices.Sorted(maps.Keys(plans)), liveHeap()
	for range rounds {
		for range arrivals {
			name := favourite // an even mix would fill no budget
			if m.rand.IntN(4) == 0 {
				name = names[m.rand.IntN(len(names))]
			}
			token := m.players[len(m.makers)*mostPlayers/(rounds*arrivals)] // in turn they get further than side by side
			if m.rand.IntN(4) == 0 {
				token = m.bad[m.rand.IntN(len(m.bad))]
			}
			m.arrive(plans[name](m.rand, token))
			m.step(m.makers[m.rand.IntN(len(m.makers))])
			m.tick()
		}
		m.serveModestPlayer()
		if over := m.node.API.Overdrawn(m.port); over != "" {
			m.Errorf("%s hold more than can be lent", over)
		}
	}
	m.weighAndLeave(before)
}

func (m *mischief) tick() { m.node.Turn(func() { m.room.end(m.over) }) }

func (m *mischief) arrive(plan []byte) {
	k := &maker{tcp: connectTo(m.T, m.port.Addr().String()).(*net.TCPConn), unsent: plan}
	_ = k.tcp.SetReadBuffer(4 << 10) // or the kernel would hold much of what is unread
	switch m.makers, k.conn = append(m.makers, k), k.tcp; {
	case m.secure && m.rand.IntN(8) == 0:
		k.unsent = slices.Repeat(append([]byte{22, 3, 3, 64, 0, 1, 0, 255, 0}, make([]byte, 16<<10-4)...), 3) // of the four records of a hello
	case m.secure:
		k.conn = tls.Client(k.tcp, &tls.Config{InsecureSkipVerify: true})
	}
	k.send(min(1+m.rand.IntN(4*len(k.unsent)), len(k.unsent)))
}

// step draws the same numbers whatever the node has done.
func (m *mischief) step(k *maker) {
	switch bytes := someSize(m.rand); m.rand.IntN(10) {
	case 0:
		_ = k.tcp.Close()
	case 1:
		_ = k.tcp.CloseWrite()
	case 2, 3:
		_ = k.tcp.SetDeadline(time.Now().Add(5 * time.Millisecond))
		_, _ = io.CopyN(io.Discard, k.conn, int64(bytes))
	default:
		k.send(min(bytes, len(k.unsent)))
	}
}

func (k *maker) send(bytes int) {
	_ = k.tcp.SetDeadline(time.Now().Add(time.Second)) // the node needn't read it all
	_, _ = k.conn.Write(k.unsent[:bytes])
	k.unsent = k.unsent[bytes:]
}

// serveModestPlayer wants small calls and a watch served at once, and large ones once the stallers' grace has passed.
func (m *mischief) serveModestPlayer() {
	serveQuietPlayer(m.T, m.node, m.modest)
	k := login(m, m.node, m.modest)
	k.send(onGroup(record.Watch, 1, "bob", "get"))
	k.next(record.Result)
	for _, reply := range []call.Reply{{Result: []byte("news"), Version: 2}, {Err: call.Errorf(call.NotFound, "deleted")}} {
		m.node.Await(m, "the watch is held", func() bool { return len(m.modestly) > 0 })
		m.node.Turn(func() { m.modestly[0].done(reply); m.modestly = nil })
		k.next(record.Answer(1, reply).Type)
	}
	for group, argument := range map[string]string{"quiet": strings.Repeat("x", mebibyte), "large": ""} {
		for tries := 1; request(m, m.node, "POST /v1/call/f/"+group+"/get", argument, "Authorization", "Bearer "+m.modest).StatusCode != 200; tries++ {
			if tries == 50 { // many graces have passed, and no staller has yet timed out
				m.Fatalf("a large call to %q is still refused", group)
			}
			m.tick()
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// weighAndLeave wants the charges to cover all the heap that the callers' leaving frees. A connection is charged its place in the node's memory.
func (m *mischief) weighAndLeave(before int64) {
	const connectionShare = 48 << 10
	const ownBytes = 2 * mebibyte // the test's lists and its ends of the connections, and the runtime's ended goroutines
	for _, k := range m.makers {  // so that the heap is the node's
		k.conn, k.unsent = nil, nil
	}
	beyondCharges := func() int64 {
		return liveHeap() - held(m.node) - api.HeldByStrangers(m.port) - api.Connections(m.port)*connectionShare
	}
	apitest.Await(m, "the heap is within the charges", func() bool { return beyondCharges() <= before+ownBytes })
	nobodys := min(beyondCharges(), beyondCharges(), beyondCharges()) // the node may be in the midst of a copy
	m.leave()
	var after int64
	apitest.Await(m, "the heap is given back", func() bool { after = liveHeap(); return after <= before+ownBytes })
	spare := max(before, after) - nobodys // what earlier tests left may have been freed meanwhile
	if m.Logf("the charges had %d KiB to spare", spare>>10); spare < 0 {
		m.Error("the callers held more than they were charged for")
	}
}

func (m *mischief) leave() {
	for _, k := range m.makers {
		_ = k.tcp.Close()
	}
	m.node.Turn(func() { m.over = true })
	apitest.Await(m, "all is given back", func() bool {
		m.tick()
		return held(m.node) == 0 && api.HeldByStrangers(m.port) == 0 && m.node.API.Lent() == 0
	})
	for i := range mostPlayers {
		apitest.Await(m, "each share is whole", func() bool { return m.node.API.ShareOf(fmt.Sprint("player", i)) == 0 })
	}
	api.HangUp(m.port) // on the modest player
	apitest.Await(m, "every place is free", func() bool { return api.Connections(m.port) == 0 && socketsHeld(m.node) == 0 })
}
