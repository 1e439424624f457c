package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/local"
)

// A caller makes one call at a time, and tries each once.
type caller func(*call.Request) ([]byte, error)

// An adapter is one of the public interfaces. It connects some callers to an entry, until ctx ends.
type adapter func(ctx context.Context, entry local.Node, token string, callers int) ([]caller, error)

// overHTTP gives each caller a connection. It writes requests itself, since net/http's client would cost more than the nodes do.
func overHTTP(ctx context.Context, entry local.Node, token string, n int) (callers []caller, _ error) {
	host := strings.TrimPrefix(entry.URL, "http://")
	for range n {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		in, out := bufio.NewReader(conn), []byte(nil)
		callers = append(callers, func(req *call.Request) ([]byte, error) {
			out = fmt.Appendf(out[:0], "POST /v1/call/%s/%s/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n",
				req.Group.Function, req.Group.Name, req.Method, host, token, len(req.Argument))
			if req.ID != "" {
				out = fmt.Appendf(out, "Idempotency-Key: %s\r\n", req.ID)
			}
			_ = conn.SetDeadline(time.Now().Add(2 * call.DefaultTimeout)) // fails only if Write will
			if _, err := conn.Write(append(append(out, "\r\n"...), req.Argument...)); err != nil {
				return nil, err
			}
			response, err := http.ReadResponse(in, nil)
			if err != nil {
				return nil, err
			}
			body, err := io.ReadAll(response.Body)
			if err == nil && response.StatusCode != http.StatusOK {
				err = fmt.Errorf("%s: %s", response.Status, body)
			}
			return body, err
		})
	}
	return callers, nil
}

// overClient makes each caller a player of the Go client.
func overClient(ctx context.Context, entry local.Node, token string, n int) (callers []caller, _ error) {
	pool := client.NewPool(client.Config{Token: token})
	context.AfterFunc(ctx, pool.Close)
	for range n {
		player := pool.NewClient(client.Options{Entries: []client.Entry{{Name: entry.Name, URL: entry.URL}}})
		callers = append(callers, func(req *call.Request) ([]byte, error) {
			reply, err := player.Call(ctx, client.Request{Function: req.Group.Function, Group: req.Group.Name, Method: req.Method, Argument: req.Argument, ID: req.ID})
			return reply.Result, err
		})
	}
	return callers, nil
}
