package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// web makes authenticated HTTP requests.
type web struct {
	http      *http.Client
	transport *http.Transport
	tokens    tokens
	clock     clock
	doubted   atomic.Int64 // when its idle connections were last closed, on the clock's own time
}

func newWeb(cfg Config) *web {
	// net/http goes on dialling after its request has ended, which at a paused node's full queue is for minutes.
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectWithin)
		defer cancel()
		if cfg.DialContext != nil {
			return cfg.DialContext(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: dial, TLSClientConfig: cfg.TLS, DisableCompression: true,
		MaxIdleConnsPerHost: maxPosts, IdleConnTimeout: 30 * time.Second, TLSHandshakeTimeout: connectWithin,
	}
	// To follow a redirect would hand the token to another host, and could turn a write into a GET that succeeds.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	w := &web{http: &http.Client{Transport: transport, CheckRedirect: stay}, transport: transport}
	w.tokens.source, w.tokens.current = cfg.TokenSource, cfg.Token
	w.clock.start, w.clock.uptime = time.Now(), uptime
	w.clock.startMs.Store(w.clock.start.UnixMilli() - w.clock.uptime().Milliseconds())
	return w
}

// doubtConnections closes the idle connections, since all die together when an address changes. It does so once a second at most.
func (w *web) doubtConnections() {
	last, now := w.doubted.Load(), time.Since(w.clock.start)
	if now-time.Duration(last) >= time.Second && w.doubted.CompareAndSwap(last, int64(now)) {
		w.http.CloseIdleConnections()
	}
}

// join adds names to a path, each as one segment whatever it holds.
func join(path string, names ...string) string {
	for _, name := range names {
		if name == "." || name == ".." {
			path += "/" + strings.Repeat("%2E", len(name))
		} else {
			path += "/" + url.PathEscape(name)
		}
	}
	return path
}

// open sends a request. It gives the response if there was one, and an error unless that was a success, whose body the caller must close.
func (w *web) open(ctx context.Context, method, address string, header http.Header, body []byte) (*http.Response, *Error) {
	token, failure := w.tokens.get(ctx)
	if failure != nil {
		return nil, failure
	}
	// net/http sends a request again by itself when a kept connection breaks, so count them.
	var connections atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connections.Add(1) }})
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, call.Errorf(BadRequest, "%v", err)
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := w.http.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		w.doubtConnections()
	}
	if err != nil {
		return nil, lost(err, connections.Load() > 0)
	}
	if ms, err := strconv.ParseInt(response.Header.Get(schema.TimeMs), 10, 64); err == nil {
		w.clock.set(ms)
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	failure = problemIn(response)
	failure.MaybeApplied = failure.MaybeApplied || connections.Load() > 1
	if failure.Code == Unauthenticated {
		w.tokens.refused()
	}
	return response, failure
}

func problemIn(response *http.Response) *Error {
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode/100 == 3 {
		return call.Errorf(Unavailable, "%s redirects to %.200q, and redirects are not followed: use that address if it is the cluster's",
			response.Request.URL.Host, response.Header.Get("Location"))
	}
	var problem schema.Problem
	data, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if json.Unmarshal(data, &problem) != nil || problem.Code == "" { // from a proxy, say
		return &Error{Code: Unavailable, Detail: response.Status + ": " + strconv.Quote(string(data[:min(len(data), 200)])), MaybeApplied: true}
	}
	return problem.Err()
}

var errNoNode = errors.New("the answer is not a node's: it may be a captive portal's or a proxy's")

// lost describes a request that got no answer.
func lost(err error, sent bool) *Error {
	code := Unavailable
	if errors.Is(err, context.DeadlineExceeded) {
		code = Timeout
	}
	return &Error{Code: code, Detail: err.Error(), MaybeApplied: sent}
}

func readAll(response *http.Response, failure *Error) ([]byte, *Error) {
	if failure != nil {
		return nil, failure
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, lost(err, true)
	}
	return data, nil
}

// grace is how long after a call's time is up the entry's own account of it is still awaited.
const grace = 250 * time.Millisecond

// call makes one attempt.
func (w *web) call(ctx context.Context, base string, req *call.Request) (reply call.Reply) {
	timeout := cmp.Or(req.Timeout, call.DefaultTimeout)
	header := http.Header{"Content-Type": {"application/octet-stream"}, schema.TimeoutMs: {strconv.FormatInt(timeout.Milliseconds(), 10)}}
	if !fitsHeader(req.ID) {
		return call.Reply{Err: call.Errorf(BadRequest, "plain HTTP can't carry a request ID with a control character, or a space at either end")}
	}
	if req.ID != "" {
		header.Set(schema.RequestID, req.ID)
	}
	if req.FreshID {
		header.Set(schema.FreshID, "1")
	}
	if req.Bulk {
		header.Set(schema.Bulk, "1")
	}
	if req.Raise {
		header.Set(schema.Raise, "1")
	}
	if req.Session != "" {
		header.Set(schema.Session, req.Session)
	}
	header.Set(schema.SentMs, strconv.FormatInt(w.clock.sentAlone().UnixMilli(), 10))
	if req.Order.Nonce != 0 || req.Order.Read {
		header.Set(schema.Order, record.FormatOrder(req.Order))
	}
	if req.Watch {
		header.Set(schema.After, strconv.FormatUint(req.After, 10))
		timeout += call.WatchWindow
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+grace)
	defer cancel()
	response, failure := w.open(ctx, http.MethodPost, join(base+"/v1/call", req.Group.Function, req.Group.Name, req.Method), header, req.Argument)
	if response != nil {
		reply = schema.ReadReply(response.Header)
	}
	if reply.Result, reply.Err = readAll(response, failure); reply.Err == nil && response.Header.Get(schema.TimeMs) == "" {
		return call.Reply{Err: lost(errNoNode, true)}
	}
	return reply
}

// fitsHeader reports whether text would arrive as it is.
func fitsHeader(text string) bool {
	return textproto.TrimString(text) == text && !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f })
}

type repeatableKey struct{}

// repeatable marks a request that may be made again although it has run, as when its token ended before the answer.
func repeatable(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatableKey{}, true)
}

// fetch makes a request, and again with a new token if its own is refused.
func (w *web) fetch(ctx context.Context, method, address string, header http.Header, body []byte) (data []byte, failure *Error) {
	refused := func() bool {
		data, failure = readAll(w.open(ctx, method, address, header.Clone(), body)) // which waits for a renewal
		harmless := failure != nil && (!failure.MaybeApplied || ctx.Value(repeatableKey{}) != nil)
		return harmless && failure.Code == Unauthenticated && w.tokens.source != nil
	}
	if !refused() {
		return data, failure
	}
	// A source that had only just been asked isn't asked again before its pause is over.
	if refused() && !closedWithin(ctx.Done(), renewPause) {
		w.tokens.refused()
		refused()
	}
	return data, failure
}

// exchange sends bytes as they are and anything else as JSON, and reads the answer likewise.
func exchange[T any](ctx context.Context, w *web, method, address string, in any) (out T, _ error) {
	body, raw := in.([]byte)
	header := http.Header{"Content-Type": {"application/octet-stream"}}
	if barrier := schema.BarrierIn(ctx); barrier != 0 {
		header.Set(schema.Barrier, strconv.FormatUint(barrier, 10))
	}
	if !raw && in != nil {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return out, call.Errorf(BadRequest, "%v", err)
		}
		header.Set("Content-Type", "application/json")
	}
	data, failure := w.fetch(ctx, method, address, header, body)
	if failure != nil {
		return out, failure
	}
	if raw, ok := any(&out).(*[]byte); ok {
		*raw = data
	} else if err := json.Unmarshal(data, &out); err != nil {
		return out, lost(err, true)
	}
	return out, nil
}
