package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/eager"
)

// A keptConn is an HTTP/1.1 connection, taken from net/http for as long as it brings only plain calls.
//
// net/http starts a goroutine for each request and has the handler wait for its answer, and those wake-ups cost more than
// the call. Here the reader goes straight back to reading, and the turn that has the answer writes it. Requests are still
// parsed by net/http and pass through dispatch. At the first of any other kind, the connection goes back, with that request unread.
type keptConn struct {
	server    *Server
	home      *http.Server
	conn      *takenConn
	in        *bufio.Reader
	abandoned chan struct{}
	// free holds a token while no request is being served. Whoever has taken it owns the fields below.
	free chan struct{}
	// atNode is set while the node has the call. Whoever clears it answers, and returns the token.
	atNode atomic.Bool

	payer  account
	reply  call.Reply
	header http.Header
	status int
	body   []byte

	handedOn bool // the reader's: the node will answer the current request
}

const (
	callPrefix        = "POST /v1/call/"
	maxPlainBodyBytes = 64 << 10
)

// plain reports whether a call needs nothing of HTTP but a head and a body of known length each way.
func plain(r *http.Request) bool {
	for name := range r.Header {
		if name == "Expect" || name == "Origin" || name == "Upgrade" || strings.Contains(name, " ") {
			return false
		}
	}
	return r.Proto == "HTTP/1.1" && !r.Close && r.Host != "" && r.ContentLength >= 0 && r.ContentLength <= maxPlainBodyBytes
}

// keep takes over the connection of a call whose body has been read, if it can. The node must then answer through it.
func (s *Server) keep(x *exchange) *keptConn {
	if k, ok := x.w.(*keptConn); ok {
		k.handedOn, k.payer = true, x.who.account
		k.atNode.Store(true)
		return k
	}
	home, _ := x.Context().Value(http.ServerContextKey).(*http.Server)
	if home == nil || !plain(x.Request) {
		return nil
	}
	header := x.w.Header().Clone()
	conn, err := takeConn(x.w)
	if err != nil {
		return nil
	}
	k := &keptConn{server: s, home: home, conn: conn, in: bufio.NewReader(conn), payer: x.who.account, header: header}
	k.free, k.abandoned = make(chan struct{}, 1), make(chan struct{})
	conn.tcp.Open(eager.Options{Direct: true, Unsent: func(bytes int64) { k.payer.force(int(bytes)) }})
	k.atNode.Store(true)
	go k.read()
	return k
}

func (k *keptConn) read() {
	stop := context.AfterFunc(k.server.alive, k.abandon)
	defer stop()
	for {
		_ = k.conn.SetReadDeadline(time.Now().Add(silenceAllowed))
		head, err := peekHead(k.in)
		if !k.awaitAnswer() || err != nil && err != bufio.ErrBufferFull {
			_ = k.conn.Close()
			return
		}
		r := parseCall(head)
		if r == nil {
			k.conn.giveBack(k.in, k.home)
			return
		}
		_, _ = k.in.Discard(len(head))
		body := &io.LimitedReader{R: k.in, N: r.ContentLength}
		r.Body, k.handedOn, k.payer = io.NopCloser(body), false, k.server.nodeAccount()
		if k.server.dispatch(k, r); !k.handedOn {
			k.write()
		}
		if body.N > 0 { // it broke off
			k.awaitAnswer()
			_ = k.conn.Close()
			return
		}
	}
}

// awaitAnswer waits until the kernel has all of the last answer. Only a client that pipelines requests makes it wait.
func (k *keptConn) awaitAnswer() bool {
	select {
	case <-k.free:
	case <-k.abandoned:
		return false
	}
	for k.conn.tcp.Waiting() > 0 {
		time.Sleep(time.Millisecond)
	}
	return true
}

// peekHead gives the next request up to its empty line, and leaves it unread.
func peekHead(in *bufio.Reader) ([]byte, error) {
	for end := 0; ; {
		data, _ := in.Peek(in.Buffered())
		for {
			n := bytes.IndexByte(data[end:], '\n') + 1
			if n == 0 {
				break
			}
			if end += n; n == 1 || n == 2 && data[end-2] == '\r' {
				return data[:end], nil
			}
		}
		if _, err := in.Peek(len(data) + 1); err != nil {
			return nil, err
		}
	}
}

var headReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// parseCall gives nil for anything but a plain call.
func parseCall(head []byte) *http.Request {
	if !bytes.HasPrefix(head, []byte(callPrefix)) {
		return nil
	}
	reader := headReaders.Get().(*bufio.Reader)
	defer headReaders.Put(reader)
	reader.Reset(bytes.NewReader(head))
	if r, err := http.ReadRequest(reader); err == nil && reader.Buffered() == 0 && plain(r) {
		return r
	}
	return nil
}

// answer queues the node's reply, within a turn.
func (k *keptConn) answer(reply call.Reply) {
	if k.atNode.Swap(false) {
		k.reply = reply
		k.server.outbox.add(k, len(reply.Result))
	}
}

// abandon ends the connection of a node that has stopped.
func (k *keptConn) abandon() {
	if k.atNode.Swap(false) {
		k.reply = call.Reply{Err: errStopping()}
		k.turnEnded()
	}
	k.conn.tcp.Abort()
	close(k.abandoned)
}

func (k *keptConn) turnEnded() {
	x := exchange{w: k, who: identity{account: k.payer}}
	k.server.writeReply(&x, &k.reply)
	x.release()
	k.write()
}

func (k *keptConn) write() {
	out := buffers.Get().(*bytes.Buffer)
	defer recycle(out)
	status := max(k.status, http.StatusOK)
	line := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	line = append(append(append(line, ' '), http.StatusText(status)...), "\r\nContent-Length: "...)
	line = append(strconv.AppendInt(line, int64(len(k.body)), 10), "\r\nDate: "...)
	out.Write(append(time.Now().UTC().AppendFormat(line, http.TimeFormat), "\r\n"...))
	delete(k.header, "Content-Length")
	_ = k.header.Write(out) // a Buffer takes everything
	out.WriteString("\r\n")
	out.Write(k.body)
	if _, err := k.conn.Write(out.Bytes()); err != nil {
		k.conn.tcp.Abort()
	}
	if clear(k.header); cap(k.body) > 4<<10 {
		k.body = nil
	}
	k.reply, k.status, k.body = call.Reply{}, 0, k.body[:0]
	k.free <- struct{}{}
}

// A keptConn is the http.ResponseWriter of its current request. Its deadlines are the connection's own.

func (k *keptConn) Header() http.Header              { return k.header }
func (k *keptConn) WriteHeader(status int)           { k.status = status }
func (k *keptConn) SetReadDeadline(time.Time) error  { return nil }
func (k *keptConn) SetWriteDeadline(time.Time) error { return nil }

func (k *keptConn) Write(data []byte) (int, error) {
	k.body = append(k.body, data...)
	return len(data), nil
}
