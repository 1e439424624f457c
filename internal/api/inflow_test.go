package api_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
)

// A choppyConn writes in pieces, which mostly arrive one by one.
type choppyConn struct {
	net.Conn
	random *rand.Rand
}

func (c choppyConn) Write(data []byte) (written int, err error) {
	for n := 0; written < len(data) && err == nil; written += n {
		n, err = c.Conn.Write(data[written:min(len(data), written+1+c.random.IntN(len(data)))])
		time.Sleep(50 * time.Microsecond)
	}
	return written, err
}

// choppyTLS serves the node with TLS, to a client whose records are cut anywhere.
func choppyTLS(t *testing.T, n *apitest.Node) (url string, _ *http.Client) {
	url, client := n.ServeTLS(t)
	client.Transport.(*http.Transport).DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return choppyConn{conn, rand.New(rand.NewPCG(1, 2))}, err
	}
	return url, client
}

// bothWays runs a test with the loop as the reader, and as on systems where it can't be.
func bothWays(t *testing.T, test func(*testing.T, *apitest.Node)) {
	for _, polled := range []bool{true, false} {
		t.Run(fmt.Sprint("polled=", polled), func(t *testing.T) {
			n := apitest.Start(t, "a").Nodes[0]
			if !polled {
				n.API.DropPoller()
			}
			test(t, n)
			awaitNothingHeld(t, n)
		})
	}
}

func TestMessagesOfAnySizeArriveInOrderHoweverTheyAreCut(t *testing.T) {
	bothWays(t, func(t *testing.T, n *apitest.Node) {
		url, client := choppyTLS(t, n)
		ws, _, err := websocket.Dial(t.Context(), url+record.Path, &websocket.DialOptions{Subprotocols: []string{record.Subprotocol}, HTTPClient: client})
		if err != nil {
			t.Fatal(err)
		}
		ws.SetReadLimit(-1)
		k, random := &socket{TB: t, ws: ws}, rand.New(rand.NewPCG(3, 4))
		var arguments [][]byte
		for tag := range uint64(100) {
			if tag%20 == 0 {
				k.send(record.Record{Type: record.Auth, Token: apitest.AdminToken})
			}
			r := onGroup(record.Call, tag+1, "g", "get")
			r.Request.Argument = bytes.Repeat([]byte{byte(tag)}, 1+random.IntN(1<<random.IntN(18)))
			arguments = append(arguments, r.Request.Argument)
			message := r.Append(nil)
			w, _ := ws.Writer(t.Context(), websocket.MessageBinary)
			for len(message) > 0 { // each write is a fragment
				n, _ := w.Write(message[:1+random.IntN(len(message))])
				message = message[n:]
			}
			_ = w.Close()
		}
		for answered := 0; answered < len(arguments); {
			_, message, err := ws.Read(t.Context())
			for r := (record.Record{}); err == nil && len(message) > 0; {
				if message, err = r.Parse(message); r.Type == record.Welcome {
					continue
				}
				if answered++; r.Tag != uint64(answered) || !bytes.Equal(r.Reply.Result, arguments[answered-1]) {
					t.Fatalf("answer %d has tag %d and %d bytes: %v", answered, r.Tag, len(r.Reply.Result), r.Reply.Err)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if err := ws.Ping(ws.CloseRead(t.Context())); err != nil {
			t.Errorf("ping: %v", err)
		}
		if err := ws.Close(websocket.StatusNormalClosure, ""); err != nil {
			t.Errorf("close: %v", err)
		}
	})
}

func TestASecureConnectionPassesBetweenTheLoopAndNetHTTP(t *testing.T) {
	bothWays(t, func(t *testing.T, n *apitest.Node) {
		url, client := choppyTLS(t, n)
		tokens := []string{apitest.AdminToken, apitest.AdminToken, mint(t, n, "alice")}
		for i := range 60 {
			body := strings.Repeat("x", 1<<(i%18))
			r, _ := http.NewRequest(http.MethodPost, url+"/v1/call/f/alice/mine", strings.NewReader(body))
			r.Header.Set("Authorization", "Bearer "+tokens[i%3])
			response, err := client.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			if a, caller := read(t, response).want(t, 200), n.Received()[i].Caller; a.body != body || (caller.ID == "alice") != (i%3 == 2) {
				t.Fatalf("call %d came from %+v, and gave %d bytes", i, caller, len(a.body))
			}
		}
	})
}

func TestARequestThatStallsIsStillServed(t *testing.T) {
	conn, err := net.Dial("tcp", apitest.Start(t, "a").Nodes[0].HTTP.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	in := bufio.NewReader(conn)
	for _, stall := range []time.Duration{0, 1200 * time.Millisecond, 0} {
		_, _ = io.WriteString(conn, "POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer "+apitest.AdminToken+"\r\nContent-Length: 2\r\n\r\no")
		time.Sleep(stall)
		_, _ = io.WriteString(conn, "k")
		if response, err := http.ReadResponse(in, nil); err != nil || read(t, response).body != "ok" {
			t.Fatalf("after %v: %v, %v", stall, response, err)
		}
	}
}

func TestAMessageOverTheLimitEndsItsSocket(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := login(t, n, apitest.AdminToken)
	_ = k.ws.Write(t.Context(), websocket.MessageBinary, make([]byte, record.MaxMessageBytes+1))
	if _, _, err := k.ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusMessageTooBig {
		t.Errorf("got %v", err)
	}
	awaitNothingHeld(t, n)
}

func TestIdleSocketsHaveNoGoroutines(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("here each has one")
	}
	const sockets = 200
	n, before := apitest.Start(t, "a").Nodes[0], runtime.NumGoroutine()
	for range sockets {
		login(t, n, apitest.AdminToken)
	}
	apitest.Await(t, "the goroutines have ended", func() bool { return runtime.NumGoroutine() < before+sockets/4 })
}
