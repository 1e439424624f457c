package bench

import (
	"context"
	"runtime"
	"sync"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/tools/local"
)

// overSocket lets all callers share one WebSocket. A call's tag is its caller's number.
func overSocket(ctx context.Context, entry local.Node, token string, n int) (callers []caller, _ error) {
	replies := make([]chan call.Reply, n+1)
	for tag := range replies {
		replies[tag] = make(chan call.Reply, 1)
	}
	s, err := dial(ctx, entry, token)
	if err != nil {
		return nil, err
	}
	var failure error
	go func() {
		failure = s.read(func(r *record.Record) { replies[r.Tag] <- r.Reply })
		for _, reply := range replies {
			close(reply)
		}
	}()
	for tag := 1; tag <= n; tag++ {
		callers = append(callers, func(req *call.Request) ([]byte, error) {
			s.send(&record.Record{Type: record.Call, Tag: uint64(tag), Request: *req})
			reply, open := <-replies[tag]
			if !open {
				return nil, failure
			} else if reply.Err != nil {
				return nil, reply.Err
			}
			return reply.Result, nil
		})
	}
	return callers, nil
}

// overOwnSockets gives each caller a WebSocket, as each phone has.
func overOwnSockets(ctx context.Context, entry local.Node, token string, n int) (callers []caller, _ error) {
	for range n {
		one, err := overSocket(ctx, entry, token, 1)
		if err != nil {
			return nil, err
		}
		callers = append(callers, one...)
	}
	return callers, nil
}

type socket struct {
	ws *websocket.Conn

	mu      sync.Mutex
	unsent  []byte
	writing bool
}

// dial opens a socket, which lasts as long as ctx.
func dial(ctx context.Context, entry local.Node, token string) (*socket, error) {
	ws, _, err := websocket.Dial(ctx, entry.URL+record.Path, &websocket.DialOptions{Subprotocols: []string{record.Subprotocol}})
	if err != nil {
		return nil, err
	}
	ws.SetReadLimit(-1)
	context.AfterFunc(ctx, func() { _ = ws.CloseNow() })
	s := &socket{ws: ws}
	s.send(&record.Record{Type: record.Auth, Token: token})
	return s, nil
}

// write leaves a failure for read to report.
func (s *socket) write(message []byte) {
	if s.ws.Write(context.Background(), websocket.MessageBinary, message) != nil {
		_ = s.ws.CloseNow()
	}
}

// send adds a record to the next message. The first to find no writer becomes one, after letting those who are ready join it.
func (s *socket) send(r *record.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent = r.Append(s.unsent); s.writing {
		return
	}
	s.writing = true
	s.mu.Unlock()
	runtime.Gosched()
	for s.mu.Lock(); len(s.unsent) > 0; s.mu.Lock() {
		message := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		s.write(message)
	}
	s.writing = false
}

// read passes on each answer, until the socket fails.
func (s *socket) read(answered func(*record.Record)) (err error) {
	var message []byte
	var r record.Record
	for err == nil {
		if len(message) == 0 {
			_, message, err = s.ws.Read(context.Background())
		} else if message, err = r.Parse(message); err == nil && (r.Type == record.Result || r.Type == record.Error) {
			answered(&r)
		}
	}
	return err
}
