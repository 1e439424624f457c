package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/strictjson"
)

const (
	maxJSONBytes = 64 << 10
	// A client that stalls this long, per MiB, loses its connection and the memory that it held.
	transferTime = 30 * time.Second
	// Up to this much of a refused body is read and dropped, or a client that sends before it listens would see only a reset.
	maxDiscardBytes = 64 << 20
)

// An exchange is one HTTP request and its answer.
type exchange struct {
	*http.Request
	server    *Server
	w         http.ResponseWriter
	kept      *keptConn     // in place of w, if it came on one
	arrived   time.Time     // a call, whole
	checking  time.Duration // what its token's check took
	names     []string      // from the path, in order
	who       identity
	held      int         // bytes of the request budget
	consumed  bool        // the body
	vouched   *clientConn // while net/http serves it, and it is not among the idle
	largeHead bool
	hurried   bool // there is no room for it to wait for its token's check
}

// conn is nil for a request that came through no Listener.
func (x *exchange) conn() *clientConn {
	if x.kept != nil {
		return x.kept.clientConn
	}
	return connOf(x.Request)
}

func (x *exchange) release() {
	x.who.lasting().give(x.held)
	x.held = 0
}

// take holds bytes of the request budget until the exchange ends.
func (x *exchange) take(n int) *call.Error {
	err := x.who.lasting().take(n)
	if err == nil {
		x.held += n
	}
	return err
}

// takeSpare is take for work that can wait, which leaves half of the budget to calls.
func (x *exchange) takeSpare(n int) *call.Error {
	if requests := &x.server.requests; !x.who.lasting().overdraw(n, requests.limit/2) {
		return call.Errorf(call.Overloaded, "requests in flight fill half of the %d MiB that this node has for them", requests.limit>>20)
	}
	x.held += n
	return nil
}

// payForHead makes the connection and its head the caller's, once its token is known to be good.
func (x *exchange) payForHead() *call.Error {
	if x.vouched = connOf(x.Request); x.vouched == nil {
		return nil
	}
	bytes := x.vouched.vouch()
	if x.largeHead = bytes > 0; x.largeHead || x.who.player != nil {
		return x.take(httpCallBytes + bytes)
	}
	return nil
}

// forgetHead drops a large head that has been used. net/http would keep it while the client sends the rest, or reads the answer.
func (x *exchange) forgetHead() {
	if r := x.Request; x.largeHead {
		r.Header, r.Trailer, r.URL, r.RequestURI, r.Host = nil, nil, new(url.URL), "", ""
		r.Method, r.Proto = strings.Clone(r.Method), strings.Clone(r.Proto) // which were parts of the request's line
	}
}

// dismiss has the connection make room again, since nothing pays for what is left of its exchange.
func (x *exchange) dismiss() {
	if x.release(); x.vouched != nil {
		x.forgetHead()
		x.vouched.listener.noteIdle(x.vouched, true)
		x.vouched = nil
	}
}

// header is Header.Get for a name that is already canonical.
func (x *exchange) header(name string) string {
	if values := x.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (x *exchange) token() string {
	scheme, token, _ := strings.Cut(x.header("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func timeToTransfer(bytes int) time.Duration { return transferTime * time.Duration(1+bytes>>20) }

func transferDeadline(bytes int) time.Time { return time.Now().Add(timeToTransfer(bytes)) }

// limitReading sets a deadline, which net/http lifts at the body's end. On a kept connection the body has come already.
func (x *exchange) limitReading(bytes int) {
	if x.kept == nil {
		_ = http.NewResponseController(x.w).SetReadDeadline(transferDeadline(bytes))
	}
}

// body reads the body, once there is room for it.
func (x *exchange) body(what string, limit int) ([]byte, *call.Error) {
	if x.ContentLength == 0 {
		return nil, nil
	}
	size := limit
	if x.ContentLength > 0 {
		size = int(min(x.ContentLength, int64(limit)))
	}
	x.limitReading(size)
	if x.ContentLength <= int64(limit) {
		if err := x.take(allocated(size)); err != nil {
			return nil, err
		}
		var data []byte
		var err error
		if x.ContentLength > 0 {
			data = make([]byte, size)
			_, err = io.ReadFull(x.Body, data)
		} else {
			data, err = io.ReadAll(io.LimitReader(x.Body, int64(limit)+1))
		}
		x.consumed = len(data) <= limit
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, call.Errorf(call.Timeout, "the %s did not arrive in time", what)
		} else if err != nil {
			return nil, call.Errorf(call.BadRequest, "the %s did not arrive whole: %v", what, err)
		}
		if x.consumed {
			return data, x.server.lapsed(&x.who.grant) // the body may have been slow to come
		}
	}
	return nil, errTooLarge(what, limit)
}

// decode reads a JSON body. An empty one counts as {}.
func (x *exchange) decode(into ...any) *call.Error { return x.decodeUpTo(maxJSONBytes, into...) }

func (x *exchange) decodeUpTo(limit int, into ...any) *call.Error {
	data, err := x.body("body", limit)
	if err != nil || len(bytes.TrimSpace(data)) == 0 {
		return err
	}
	for _, value := range into {
		if err := strictjson.Decode(data, value); err != nil {
			return call.Errorf(call.BadRequest, "bad JSON body: %v", err)
		}
	}
	return nil
}

// query reads optional parameters, given as pairs of a name and a pointer to a number or bool.
func (x *exchange) query(pairs ...any) *call.Error {
	values := x.URL.Query()
	for i := 0; i < len(pairs); i += 2 {
		name := pairs[i].(string)
		if text := values.Get(name); text != "" && json.Unmarshal([]byte(text), pairs[i+1]) != nil {
			return call.Errorf(call.BadRequest, "parameter %s can't be %.40q", name, text)
		}
	}
	return nil
}

// send answers with JSON, unless there is an error to pass on.
func (x *exchange) send(value any, err *call.Error) *call.Error {
	if err != nil {
		return err
	}
	return x.sendBytes("application/json", append(mustJSON(value), '\n'))
}

func (x *exchange) sendBytes(contentType string, data []byte) *call.Error {
	changes := x.Method != http.MethodGet && x.Method != http.MethodHead
	if err := x.server.lapsed(&x.who.grant); err != nil {
		err.MaybeApplied = changes
		return err
	}
	x.respond(response{status: http.StatusOK, contentType: contentType, body: data, maybeApplied: changes})
	return nil
}

func (x *exchange) respond(r response) {
	if x.kept != nil {
		x.kept.respond(r)
		return
	}
	var outgoing outflow
	r, reserved := outgoing.fit(r, x.who.in(&x.server.answers))
	defer outgoing.written(reserved)
	if x.forgetHead(); reserved == 0 {
		x.dismiss()
	}
	r.writeTo(x.w)
}

func (x *exchange) refuse(err *call.Error) {
	unasked := x.Header.Get("Expect") == ""
	reply := refusalTo(x.Request, err)
	x.dismiss()
	x.server.screen(&x.who.grant, &reply)
	if !x.consumed && x.ContentLength != 0 && unasked {
		x.limitReading(0)
		_, _ = io.CopyN(io.Discard, x.Body, maxDiscardBytes)
	}
	x.respond(problemResponse(schema.ProblemOf(reply)))
}

// A stream is an answer that is written bit by bit, for as long as its token is good.
type stream struct {
	http.ResponseWriter
	x *exchange
}

func (w *stream) Write(data []byte) (int, error) {
	if err := w.x.server.lapsed(&w.x.who.grant); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (w *stream) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// mustJSON encodes a value whose type always can be.
func mustJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

// orEmpty makes a nil slice encode as [], not null.
func orEmpty[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
