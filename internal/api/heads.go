package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net/http"
	"strconv"
	"sync"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	headLineBytes = 128      // what a line costs in net/http's map, beside its text
	freeHeadBytes = 12 << 10 // are part of a connection's share
	readAhead     = 4 << 10  // net/http's buffer
)

var errHeadRefused = errors.New("the request's head was refused")

// A head is the start of a request, while net/http reads it and until its token is known to be good.
// net/http parses it into many times its size, and answers some by itself in plain text.
type head struct {
	mu       sync.Mutex // net/http reads beside its handler
	reading  bool       // no handler has been called yet
	cost     int
	lastRead int // what that would cost, since it may be the start of the next head
	room     holding
	refusal  *call.Error
}

func (h *head) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reading = false
}

// awaitHead counts the connection as a stranger's.
func (c *clientConn) awaitHead() {
	c.listener.noteIdle(c, true)
	h := &c.head
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.reading, h.cost = true, h.lastRead; !c.fitHead() {
		go c.tcp.Abort()
	}
}

// vouch stops counting the connection as a stranger's, and says what its head costs.
func (c *clientConn) vouch() (bytes int) {
	c.listener.noteIdle(c, false)
	h := &c.head
	h.mu.Lock()
	defer h.mu.Unlock()
	bytes, h.reading = h.room.bytes, false
	h.room.release()
	return bytes
}

func (c *clientConn) fitHead() bool {
	return c.head.room.resize(c.asStranger(), max(c.head.cost-freeHeadBytes, 0))
}

// Read is for net/http.
func (c *clientConn) Read(buffer []byte) (n int, err error) {
	if c.secure != nil {
		c.secure.wire.shake(c.secure.Conn)
	}
	if len(c.unread) > 0 {
		n = copy(buffer, c.unread)
		c.unread = c.unread[n:]
	} else {
		n, err = c.Conn.Read(buffer)
	}
	if notTLS, ok := err.(tls.RecordHeaderError); ok && notTLS.Conn != nil {
		_, _ = notTLS.Conn.Write(lastResponse(call.Errorf(call.BadRequest, "this port takes HTTPS, not HTTP")))
	}
	if n == 0 {
		return 0, err
	}
	h, last := &c.head, buffer[max(n-readAhead, 0):n]
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lastRead = len(last) + headLineBytes*bytes.Count(last, []byte("\n")); h.reading {
		if h.cost += h.lastRead; h.refusal != nil || !c.fitHead() {
			h.refusal = c.listener.strangers.errFull()
			return 0, errHeadRefused
		}
	}
	return n, err
}

// Write is for net/http. Whatever that writes before it has called a handler is a refusal of its own, and its last word.
func (c *clientConn) Write(data []byte) (int, error) {
	c.head.mu.Lock()
	own, refusal := c.head.reading, c.head.refusal
	c.head.mu.Unlock()
	if !own {
		return c.Conn.Write(data)
	}
	if refusal == nil {
		line, _, _ := bytes.Cut(data, []byte("\r\n"))
		_, line, _ = bytes.Cut(line, []byte(" "))
		code, reason, _ := bytes.Cut(line, []byte(" "))
		status, _ := strconv.Atoi(string(code))
		refusal = libraryRefusal(status, "the request's line or headers are malformed or not supported: "+string(reason))
	}
	_, err := c.Conn.Write(lastResponse(refusal))
	return len(data), err
}

// lastResponse answers a request whose head is unread, and which may therefore be a repeat.
func lastResponse(err *call.Error) []byte {
	r := problemResponse(schema.ProblemOf(call.Reply{Err: err}))
	r.last = true
	return r.appendTo(nil)
}

// libraryRefusal puts a library's HTTP error in the API's terms.
func libraryRefusal(status int, detail string) *call.Error {
	switch status {
	case http.StatusRequestHeaderFieldsTooLarge:
		return errTooLarge("request's head", maxHeadBytes)
	case http.StatusNotFound:
		return call.Errorf(call.NotFound, "%.200s", detail)
	}
	return call.Errorf(call.BadRequest, "%.200s", detail)
}

// A libraryWriter turns the plain-text errors of a library's handler into problems. No such handler changes state.
type libraryWriter struct {
	http.ResponseWriter
	refused int // the status, until its text comes
}

func (w *libraryWriter) WriteHeader(status int) {
	if status < http.StatusBadRequest {
		w.ResponseWriter.WriteHeader(status)
	} else {
		w.refused = status
	}
}

func (w *libraryWriter) Write(data []byte) (int, error) {
	if w.refused == 0 {
		return w.ResponseWriter.Write(data)
	}
	refusal := call.Reply{Err: libraryRefusal(w.refused, string(bytes.TrimSpace(data))), Sole: true}
	problemResponse(schema.ProblemOf(refusal)).writeTo(w.ResponseWriter)
	return len(data), nil
}

// Unwrap is for http.ResponseController.
func (w *libraryWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
