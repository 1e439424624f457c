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
	ws, _, err := websocket.Dial(ctx, entry.URL+record.Path, &websocket.DialOptions{Subprotocols: []string{record.Subprotocol}})
	if err != nil {
		return nil, err
	}
	ws.SetReadLimit(-1)
	ctx, fail := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = ws.CloseNow() })
	s := &socket{ws: ws, fail: fail, replies: make([]chan call.Reply, n+1)}
	for tag := range s.replies {
		s.replies[tag] = make(chan call.Reply, 1)
	}
	go s.read()
	s.send(&record.Record{Type: record.Auth, Token: token})
	for tag := 1; tag <= n; tag++ {
		callers = append(callers, func(req *call.Request) ([]byte, error) {
			s.send(&record.Record{Type: record.Call, Tag: uint64(tag), Request: *req})
			reply, open := <-s.replies[tag]
			if !open {
				return nil, context.Cause(ctx)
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
	ws      *websocket.Conn
	fail    func(error)
	replies []chan call.Reply // by tag

	mu      sync.Mutex
	unsent  []byte
	writing bool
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
		if err := s.ws.Write(context.Background(), websocket.MessageBinary, message); err != nil {
			s.fail(err)
		}
	}
	s.writing = false
}

func (s *socket) read() {
	var message []byte
	var r record.Record
	var err error
	for err == nil {
		if len(message) == 0 {
			_, message, err = s.ws.Read(context.Background())
		} else if message, err = r.Parse(message); err == nil && (r.Type == record.Result || r.Type == record.Error) {
			s.replies[r.Tag] <- r.Reply
		}
	}
	s.fail(err)
	for _, replies := range s.replies {
		close(replies)
	}
}
