package api_test

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/frame"
	"tagalong/internal/api/record"
)

// A rawSocket sends frames that a library wouldn't.
type rawSocket struct {
	testing.TB
	conn net.Conn
	in   *bufio.Reader
}

func dialRaw(t testing.TB, n *apitest.Node, subprotocols string) (_ *rawSocket, status int) {
	t.Helper()
	conn, err := net.Dial("tcp", n.HTTP.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(conn, "GET "+record.Path+" HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"+
		"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: "+subprotocols+"\r\n\r\n")
	k := &rawSocket{t, conn, bufio.NewReader(conn)}
	response, err := http.ReadResponse(k.in, nil)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	return k, response.StatusCode
}

func loginRaw(t testing.TB, n *apitest.Node) *rawSocket {
	t.Helper()
	k, _ := dialRaw(t, n, record.Subprotocol)
	k.send(frame.Binary, true, (&record.Record{Type: record.Auth, Token: apitest.AdminToken}).Append(nil))
	k.next(frame.Binary)
	return k
}

func (k *rawSocket) send(kind frame.Kind, final bool, payload []byte) {
	sealed := frame.Seal(kind, append(make([]byte, frame.HeadRoom), payload...))
	if sealed[1] |= 0x80; !final {
		sealed[0] &^= 0x80
	}
	_, _ = k.conn.Write(slices.Insert(sealed, len(sealed)-len(payload), 0, 0, 0, 0)) // a mask that changes nothing
}

// next reads a short frame.
func (k *rawSocket) next(want frame.Kind) []byte {
	k.Helper()
	head := make([]byte, 2)
	if _, err := io.ReadFull(k.in, head); err != nil || frame.Kind(head[0]&0xf) != want {
		k.Fatalf("got % x, %v; want a frame of kind %d", head, err, want)
	}
	payload := make([]byte, head[1])
	_, _ = io.ReadFull(k.in, payload)
	return payload
}

func closing(status uint16, reason string) []byte {
	return append(binary.BigEndian.AppendUint16(nil, status), reason...)
}

func TestASocketEndsWithTheStatusOfItsCause(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for why, c := range map[string]struct {
		kind    frame.Kind
		payload []byte
		want    uint16
	}{
		"a goodbye":                   {frame.Close, closing(1000, "tschüss"), 1000},
		"an app's own status":         {frame.Close, closing(4999, ""), 4999},
		"half a status":               {frame.Close, []byte{3}, 1002},
		"a status below all":          {frame.Close, closing(999, ""), 1002},
		"a status for programs only":  {frame.Close, closing(1005, ""), 1002},
		"a reserved status":           {frame.Close, closing(2999, ""), 1002},
		"a status above all":          {frame.Close, closing(5000, ""), 1002},
		"a reason in bad UTF-8":       {frame.Close, closing(1000, "\xff"), 1007},
		"text":                        {frame.Text, (&record.Record{Type: record.Ping, Tag: 200}).Append(nil), 1003},
		"a large message of nobody's": {frame.Binary, make([]byte, 64<<10+1), 1009},
	} {
		t.Run(why, func(t *testing.T) {
			k, _ := dialRaw(t, n, record.Subprotocol)
			k.send(c.kind, true, c.payload)
			if got := k.next(frame.Close); len(got) < 2 || binary.BigEndian.Uint16(got) != c.want {
				t.Errorf("got %q, want %d", got, c.want)
			}
		})
	}
	k, _ := dialRaw(t, n, record.Subprotocol)
	if k.send(frame.Close, true, nil); len(k.next(frame.Close)) > 0 {
		t.Error("a Close with no status got one")
	}
}

func TestSubprotocolsMayHaveTabsBetweenThem(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for offered, want := range map[string]int{"chat,\ttagalong.v1\t, other": 101, "tagalong .v1": 400} {
		if _, status := dialRaw(t, n, offered); status != want {
			t.Errorf("%q got %d", offered, status)
		}
	}
}

func TestAPongKeepsASocketOpen(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := loginRaw(t, n)
	before := n.API.SocketDeadline()
	k.send(frame.Pong, true, nil)
	apitest.Await(t, "the socket's end is put off", func() bool { return n.API.SocketDeadline().After(before) })
}

func TestHeartbeatsGiveALargeMessageNoMoreTime(t *testing.T) {
	const limit = 90 * time.Second
	n := apitest.Start(t, "a").Nodes[0]
	k, large := loginRaw(t, n), onGroup(record.Call, 1, "g", "absent")
	large.Request.Argument = make([]byte, 128<<10)
	message := large.Append(nil)
	deadline := func() time.Time {
		k.send(frame.Pong, true, nil)
		k.send(frame.Ping, true, nil)
		k.next(frame.Pong)
		return n.API.SocketDeadline()
	}
	k.send(frame.Binary, false, message[:100<<10])
	due := deadline()
	k.send(frame.Continuation, false, message[100<<10:])
	if later := deadline(); time.Until(due) > limit || !later.Equal(due) {
		t.Errorf("the message was due in %v, and then in %v", time.Until(due), time.Until(later))
	}
	k.send(frame.Continuation, true, nil)
	if k.next(frame.Binary); !n.API.SocketDeadline().After(due) {
		t.Error("the limit outlasts its message")
	}
}
