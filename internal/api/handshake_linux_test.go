package api_test

import (
	"bufio"
	"net"
	"net/http"
	"testing"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
)

func TestAListenerOpensAPlainSocketItself(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	apitest.Await(t, "a handshake is answered without net/http", func() bool {
		conn, err := net.Dial("tcp", n.HTTP.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		_, _ = conn.Write([]byte(api.PlainHandshake))
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.Header.Get("Sec-WebSocket-Accept") != "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" {
			t.Fatalf("got %+v (%v)", answer, err)
		}
		_ = answer.Body.Close()
		return answer.Header.Get("X-Content-Type-Options") == "" // which every handler's answer has
	})
	awaitNothingHeld(t, n)
}

// The answer can't be written then. The race detector tells if that meets the opening of the socket.
func TestClientsMayResetRightAfterTheirHandshakes(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for i := range 2000 {
		conn, err := net.Dial("tcp", n.HTTP.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.(*net.TCPConn).SetLinger(0)
		if _, _ = conn.Write([]byte(api.PlainHandshake)); i%50 == 0 {
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Fatalf("a client that stays gets no answer: %v", err)
			}
		}
		_ = conn.Close()
	}
	awaitNothingHeld(t, n)
}
