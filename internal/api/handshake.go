package api

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/base64"
	"net"
	"slices"
	"strings"

	"tagalong/internal/api/record"
)

// A moving player opens a socket at every cell. net/http wakes three goroutines for each, which costs as much as a call does
// in the whole cluster. So a Listener without TLS answers a plain handshake itself, and leaves all else to net/http.

// Greet has a Listener open this Server's sockets, until the Server is closed.
func (s *Server) Greet(clients net.Listener) {
	l := clients.(*listener)
	l.greeter.Store(s)
	context.AfterFunc(s.alive, func() { l.greeter.CompareAndSwap(s, nil) })
}

// greet makes a socket of a new connection, if it can without waiting. Otherwise what it has read stays unread.
func (s *Server) greet(c *clientConn) bool {
	if s.freshCatalog(catalogLasts) == nil { // the node may be stuck
		return false
	}
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	data := buffer[:c.tcp.ReadReady(buffer[:maxPlainHeadBytes])]
	key := handshakeKey(data)
	if key == "" || !s.idle.take(socketBytes) {
		c.unread = append(c.unread, data...)
		return false
	}
	k := s.newSocket(c, "")
	k.write(appendAcceptance(buffer[:0], key))
	k.start()
	return true
}

const handshakeLine = "GET " + record.Path + " HTTP/1.1\r\n"

// handshakeKey gives the key of a handshake in the strictest form, which no page has sent and nothing follows. Otherwise it gives "".
func handshakeKey(data []byte) string {
	rest, ok := bytes.CutPrefix(data, []byte(handshakeLine))
	if !ok {
		return ""
	}
	names := [...]string{
		"Host", "Connection", "Upgrade", "Sec-WebSocket-Version", "Sec-WebSocket-Protocol", "Sec-WebSocket-Key",
		"Origin", "Content-Length", "Transfer-Encoding", "Expect", // which it must not have
	}
	var values [6]string
	for lines := string(rest); lines != "\r\n"; {
		var name, value string
		if name, value, lines, ok = cutHeader(lines); !ok || value == "" {
			return ""
		}
		switch i := slices.IndexFunc(names[:], func(known string) bool { return strings.EqualFold(known, name) }); {
		case i < 0:
		case i >= len(values) || values[i] != "":
			return ""
		default:
			values[i] = value
		}
	}
	host, connection, upgrade, version, protocol, key := values[0], values[1], values[2], values[3], values[4], values[5]
	if nonce, err := base64.StdEncoding.DecodeString(key); err != nil || len(nonce) != 16 || host == "" || strings.ContainsFunc(host, notInHost) ||
		!strings.EqualFold(connection, "upgrade") || !strings.EqualFold(upgrade, "websocket") || version != "13" || protocol != record.Subprotocol {
		return ""
	}
	return key
}

// appendAcceptance appends the answer that RFC 6455 asks for.
func appendAcceptance(out []byte, key string) []byte {
	proof := sha1.Sum([]byte(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"))
	out = append(out, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Protocol: "+record.Subprotocol+"\r\nSec-WebSocket-Accept: "...)
	return append(base64.StdEncoding.AppendEncode(out, proof[:]), "\r\n\r\n"...)
}
