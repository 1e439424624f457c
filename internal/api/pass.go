package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// atRegional is for an endpoint whose work other nodes take only from a regional. An edge passes the request to one, whole, and that checks its token again.
func (s *Server) atRegional(serve func(*exchange) *call.Error) func(*exchange) *call.Error {
	if s.cfg.DialRegional == nil {
		return serve
	}
	return s.pass
}

// groupAtRegional is atRegional for an endpoint of one group, which keeps to its timeout even if the regional doesn't.
func (s *Server) groupAtRegional(serve func(*exchange) *call.Error) func(*exchange) *call.Error {
	if s.cfg.DialRegional == nil {
		return serve
	}
	return onGroup(func(x *exchange, _ call.Group) *call.Error {
		if x.Method == http.MethodGet { // as before a change, so that it goes to a regional that has the root
			ctx, cancel := context.WithTimeout(x.Context(), time.Second)
			_ = s.cfg.Host.CatchUp(ctx) // the regional reads the root itself, and says if it can't
			cancel()
		}
		return s.pass(x)
	})
}

// atAnyRegional is atRegional for an endpoint that asks all nodes. An edge that reaches no regional serves it, and only its own part is answered.
func (s *Server) atAnyRegional(serve func(*exchange) *call.Error) func(*exchange) *call.Error {
	if s.cfg.DialRegional == nil {
		return serve
	}
	return func(x *exchange) *call.Error {
		status, err := Look(x.Context(), s, service.Node.Status)
		if err == nil && !status.Isolated {
			if err := s.pass(x); x.consumed {
				return err
			}
		}
		return serve(x)
	}
}

func (s *Server) pass(x *exchange) *call.Error {
	ctx, cancel := context.WithCancel(x.Context())
	defer cancel()
	defer context.AfterFunc(s.alive, cancel)()
	conn, err := s.dial(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	return s.proxy(ctx, x, &http.Transport{
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		DisableKeepAlives: true, DisableCompression: true,
	})
}

func (s *Server) dial(ctx context.Context) (net.Conn, *call.Error) {
	conn, err := s.cfg.DialRegional(ctx)
	if err != nil {
		return nil, call.Errorf(call.NoQuorum, "%s can pass the request to no regional, so nothing was changed: %v", s.cfg.Self.Name, err)
	}
	return conn, nil
}

func (s *Server) proxy(ctx context.Context, x *exchange, regional http.RoundTripper) (failure *call.Error) {
	body := &passedBody{ReadCloser: x.Body, x: x}
	defer body.over.Store(true)
	x.consumed = true
	proxy := httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			in := r.In.URL // whose path goes as it was sent
			r.Out.URL = &url.URL{Scheme: "http", Host: "regional", Opaque: cmp.Or(in.RawPath, in.EscapedPath()), RawQuery: in.RawQuery}
			r.Out.Header.Del("Origin") // this node has answered both
			r.Out.Header.Del("Expect")
			if deadline, ok := ctx.Deadline(); ok { // the regional's own answer says more, so it must come first
				r.Out.Header.Set(schema.TimeoutMs, strconv.FormatInt(max(time.Until(deadline).Milliseconds()*9/10, 1), 10))
			}
			if r.Out.Body != nil {
				r.Out.Body = body
			}
		},
		Transport: regional,
		ModifyResponse: func(r *http.Response) error {
			r.Header.Del("X-Content-Type-Options") // it is set already
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			if errors.As(err, &failure) {
				return
			}
			failure = call.Errorf(call.Timeout, "%s passed the request to a regional, and got no answer: %v", s.cfg.Self.Name, err)
			failure.MaybeApplied = x.Method != http.MethodGet && x.Method != http.MethodHead
		},
		ErrorLog: slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelWarn),
	}
	proxy.ServeHTTP(x.w, x.WithContext(ctx))
	return failure
}

// passedBody gives its sender time for each part anew, since an archive may be of any size.
type passedBody struct {
	io.ReadCloser
	x     *exchange
	over  atomic.Bool // the exchange
	ended bool        // the body, which lifts the deadline
}

func (b *passedBody) Read(into []byte) (int, error) {
	if b.over.Load() {
		return 0, io.ErrClosedPipe
	}
	if !b.ended {
		b.x.limitReading(0)
	}
	n, err := b.ReadCloser.Read(into)
	b.ended = err != nil
	return n, err
}

// Close leaves the body to the server, which doesn't wait for the rest of it.
func (*passedBody) Close() error { return nil }

// refuseOwnRevocation comes before the request is passed on, since the regional doesn't know where its token has been.
func (s *Server) refuseOwnRevocation(serve func(*exchange) *call.Error) func(*exchange) *call.Error {
	return func(x *exchange) *call.Error {
		if node := x.names[0]; node == s.cfg.Self.Name && s.cfg.DialRegional != nil {
			return call.Errorf(call.Conflict, "ask another node to revoke %q, and rotate the admin token, which it has now seen", node)
		}
		return serve(x)
	}
}
