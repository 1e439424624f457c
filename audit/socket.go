package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// The records of docs/internals/websocket.md that a call needs.
const (
	authRecord, callRecord    = 1, 2
	resultRecord, errorRecord = 130, 131
)

// A socket is one entry's WebSocket. Many clients share it, so an answer under the wrong tag goes to another of them.
type socket struct {
	conn    *websocket.Conn
	closed  chan struct{}
	tags    atomic.Uint64
	waiting sync.Map // of chan reply, by tag
}

// socketTo gives the entry's socket, and dials if there is none.
func (c *cluster) socketTo(ctx context.Context, entry string) (*socket, error) {
	if known, ok := c.sockets.Load(entry); ok {
		return known.(*socket), nil
	}
	r := c.running.Load()
	if r == nil {
		return nil, errors.New("the cluster is stopped")
	}
	conn, _, err := websocket.Dial(ctx, r.node(entry).URL+"/v1/socket", &websocket.DialOptions{Subprotocols: []string{"tagalong.v1"}}) //nolint:bodyclose // Dial does
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(-1)
	if err := conn.Write(ctx, websocket.MessageBinary, appendTexts([]byte{authRecord}, string(appendTexts(nil, r.Token)))); err != nil {
		return nil, err
	}
	s := &socket{conn: conn, closed: make(chan struct{})}
	if other, lost := c.sockets.LoadOrStore(entry, s); lost {
		_ = conn.CloseNow()
		return other.(*socket), nil
	}
	go func() {
		s.read()
		c.sockets.Delete(entry)
		close(s.closed)
	}()
	return s, nil
}

// sendBySocket makes a call, and gives its answer in the form that HTTP would.
func (c *cluster) sendBySocket(timeout time.Duration, request *call, session, body string) reply {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	s, err := c.socketTo(ctx, request.Entry)
	if err != nil {
		return reply{body: err.Error(), hung: ctx.Err() != nil}
	}
	tag, answer := s.tags.Add(1), make(chan reply, 1)
	s.waiting.Store(tag, answer)
	defer s.waiting.Delete(tag)
	function, name, _ := strings.Cut(request.Group, "/")
	record := binary.AppendUvarint(binary.AppendUvarint(nil, tag), uint64(request.Timeout.Milliseconds()))
	if record = appendTexts(record, function, name, request.Method, request.ID, session, body); request.Fresh {
		record = append(record, 1)
	}
	if err := s.conn.Write(ctx, websocket.MessageBinary, appendTexts([]byte{callRecord}, string(record))); err != nil {
		return reply{body: err.Error(), hung: ctx.Err() != nil}
	}
	select {
	case got := <-answer:
		return got
	case <-s.closed:
		return reply{body: "the socket was closed"}
	case <-ctx.Done():
		return reply{hung: true}
	}
}

func (s *socket) read() {
	for {
		_, message, err := s.conn.Read(context.Background())
		if err != nil {
			return
		}
		for rest := fields(message); len(rest) > 0; {
			kind := rest[0]
			rest = rest[1:]
			if record := fields(rest.text()); kind == resultRecord || kind == errorRecord {
				if answer, ok := s.waiting.LoadAndDelete(record.number()); ok {
					answer.(chan reply) <- record.reply(kind)
				}
			}
		}
	}
}

func appendTexts(to []byte, texts ...string) []byte {
	for _, text := range texts {
		to = append(binary.AppendUvarint(to, uint64(len(text))), text...)
	}
	return to
}

// fields is the unread part of a record. What is missing reads as zero, and so makes a malformed reply.
type fields []byte

func (f *fields) number() uint64 {
	n, size := binary.Uvarint(*f)
	*f = (*f)[max(size, 0):]
	return n
}

func (f *fields) text() string {
	size := f.number()
	text := (*f)[:min(size, uint64(len(*f)))]
	*f = (*f)[len(text):]
	return string(text)
}

func (f *fields) reply(kind byte) reply {
	got := reply{status: 200, header: http.Header{}}
	if kind == errorRecord {
		p := problem{Applied: map[uint64]string{0: "no", 1: "unknown"}[f.number()], Code: f.text(), Detail: f.text()}
		got.header.Set("Tagalong-Session", f.text())
		got.header.Set("Content-Type", "application/problem+json")
		got.status = 500
		for status, names := range codes {
			if slices.Contains(names, p.Code) && status != 405 {
				got.status = status
			}
		}
		body, _ := json.Marshal(p)
		got.body = string(body)
		return got
	}
	_, saved, _, _, epoch, version, _ := f.number(), f.number(), f.number(), f.number(), f.number(), f.number(), f.number()
	got.header.Set("Tagalong-Saved", map[uint64]string{1: "yes", 2: "local"}[saved])
	got.header.Set("Tagalong-Epoch", strconv.FormatUint(epoch, 10))
	got.header.Set("Tagalong-Version", strconv.FormatUint(version, 10))
	got.header.Set("Tagalong-Node", f.text())
	got.header.Set("Tagalong-Session", f.text())
	got.body = f.text()
	return got
}
