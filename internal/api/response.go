package api

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// A response is a whole answer over HTTP, which either net/http or a kept connection writes.
type response struct {
	status      int
	contentType string
	body        []byte
	reply       *call.Reply // if it answers a call
	at          time.Time   // of the reply, on the cluster's clock

	maybeApplied bool // what a refusal must say, if it takes this one's place
	last         bool // of its connection
}

// kernelBytes of an answer fit the kernel's buffer.
const kernelBytes = 4 << 10

func problemResponse(p schema.Problem) response {
	return response{status: p.Status, contentType: schema.ProblemType, body: append(mustJSON(p), '\n'), maybeApplied: p.Err().MaybeApplied}
}

func (s *Server) responseTo(g *grant, reply *call.Reply) response {
	s.screen(g, reply)
	r := response{status: http.StatusOK, contentType: "application/octet-stream", body: reply.Result}
	if reply.Err != nil {
		r = problemResponse(schema.ProblemOf(*reply))
	} else if json.Valid(reply.Result) {
		r.contentType = "application/json"
	}
	r.reply, r.at, r.maybeApplied = reply, s.now(), reply.MaybeApplied()
	return r
}

// Refuse answers a request with an error.
func Refuse(w http.ResponseWriter, r *http.Request, err *call.Error) {
	problemResponse(schema.ProblemOf(refusalTo(r, err))).writeTo(w)
}

// headers leaves out any whose value is empty or would break its line.
func (r response) headers(visit func(name, value string)) {
	visit("Content-Type", r.contentType)
	visit("Content-Length", strconv.Itoa(len(r.body)))
	if r.last {
		visit("Connection", "close")
	}
	switch r.status {
	case http.StatusUnauthorized:
		visit("Www-Authenticate", "Bearer")
	case http.StatusTooManyRequests:
		visit("Retry-After", "1")
	}
	if r.reply != nil {
		schema.WriteReply(r.reply, r.at, func(name, value string) {
			if value != "" && strings.IndexByte(value, '\n') < 0 && strings.IndexByte(value, '\r') < 0 {
				visit(name, value)
			}
		})
	}
}

func (r response) writeTo(w http.ResponseWriter) {
	r.headers(func(name, value string) { w.Header()[name] = []string{value} })
	if len(r.body) > kernelBytes {
		_ = http.NewResponseController(w).SetWriteDeadline(transferDeadline(len(r.body)))
	}
	w.WriteHeader(r.status)
	_, _ = w.Write(r.body) // fails only if the client has gone
}

// appendTo appends the response as HTTP/1.1.
func (r response) appendTo(out []byte) []byte {
	out = strconv.AppendInt(append(out, "HTTP/1.1 "...), int64(r.status), 10)
	out = append(append(append(out, ' '), http.StatusText(r.status)...), "\r\nX-Content-Type-Options: nosniff\r\nDate: "...)
	out = append(append(out, dateNow()...), "\r\n"...)
	r.headers(func(name, value string) {
		out = append(append(append(append(out, name...), ": "...), value...), "\r\n"...)
	})
	return append(append(out, "\r\n"...), r.body...)
}

type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func dateNow() string {
	d, now := lastDate.Load(), time.Now()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(d)
	}
	return d.text
}
