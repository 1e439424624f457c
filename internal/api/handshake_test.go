package api

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
)

// PlainHandshake has the key of RFC 6455's example.
const PlainHandshake = handshakeLine + "Host: a\r\nUser-Agent: b\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n" +
	"Sec-WebSocket-Protocol: tagalong.v1\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"

func unusualHandshakes() (all []string) {
	for _, edit := range [][2]string{
		{"User-Agent", "Origin"}, {"User-Agent", "Content-Length"}, {"User-Agent", "Host"}, {"User-Agent", "Origin "}, {"Host: a\r\n", ""},
		{"13", "8"}, {"v1\r", "v2\r"}, {"Q==", "Q"}, {": Upgrade", ": close"}, {"\r\n\r\n", "\r\n"}, {"\r\n\r\n", "\r\n\r\n\x82"},
	} {
		all = append(all, strings.Replace(PlainHandshake, edit[0], edit[1], 1))
	}
	return all
}

func TestOnlyAPlainHandshakeIsKeptFromNetHTTP(t *testing.T) {
	if handshakeKey([]byte(PlainHandshake)) == "" {
		t.Error("the plain one is not")
	}
	for _, text := range unusualHandshakes() {
		if handshakeKey([]byte(text)) != "" {
			t.Errorf("%q is", text)
		}
	}
}

type hijackableRecorder struct{ *httptest.ResponseRecorder }

func (hijackableRecorder) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, _ := net.Pipe()
	return conn, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)), nil
}

func FuzzHandshakesAreAnsweredAsTheLibraryWould(f *testing.F) {
	for _, text := range append(unusualHandshakes(), PlainHandshake) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		key := handshakeKey(data)
		if key == "" {
			return
		}
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(data)))
		if err != nil || request.Header["Origin"] != nil {
			t.Fatalf("net/http reads %+v (%v)", request, err)
		}
		want := hijackableRecorder{httptest.NewRecorder()}
		ws, err := websocket.Accept(want, request, &websocket.AcceptOptions{Subprotocols: []string{record.Subprotocol}})
		if err != nil {
			t.Fatal(err)
		}
		_ = ws.CloseNow()
		got, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(appendAcceptance(nil, key))), request)
		if err != nil || got.StatusCode != want.Code {
			t.Fatalf("the answer is %+v (%v)", got, err)
		}
		_ = got.Body.Close()
		for name := range want.Header() {
			if got.Header.Get(name) != want.Header().Get(name) {
				t.Errorf("%s is %q, want %q", name, got.Header.Get(name), want.Header().Get(name))
			}
		}
	})
}
