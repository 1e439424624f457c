package api_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func TestWhatLibrariesRefuseIsAProblemToo(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	const handshake = "Sec-WebSocket-Protocol: tagalong.v1\r\n"
	for _, c := range []struct {
		line, headers string
		status        int
		applied       string // a head that is unread may be a repeat's
	}{
		{"POST /v1/call/f/g/get", "Tagalong-Session: " + strings.Repeat("A", 100_000) + "\r\n", 413, "unknown"},
		{"POST /v1/call/f/100%/get", "", 400, "unknown"},
		{"POST /v1/call/f/g/get", "Expect: miracles\r\n", 400, "unknown"},
		{"POST /v1/call/f/g/get", "Transfer-Encoding: morse\r\n", 400, "unknown"},
		{"OPTIONS *", "", 404, "no"},
		{"GET /v1/socket", handshake, 400, "no"},
		{"GET /v1/socket", handshake + "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 7\r\n", 400, "no"},
		{"GET /debug/pprof/nothing", "", 404, "no"},
	} {
		rest := " HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + apitest.AdminToken + "\r\n"
		for _, before := range []string{"", "GET /healthz", "POST /v1/call/f/g/get"} {
			t.Run(c.line+" after "+before, func(t *testing.T) {
				conn := connect(t, n, "")
				if before != "" {
					_, _ = conn.Write([]byte(before + rest + "\r\n"))
					answerOn(t, conn).want(t, 200)
				}
				_, _ = conn.Write([]byte(c.line + rest + c.headers + "\r\n"))
				if got := answerOn(t, conn).want(t, c.status); got.problem.Applied != c.applied {
					t.Errorf("got %+v", got.problem)
				}
			})
		}
	}
}

func TestOnlyASoleAttemptIsToldThatNothingWasApplied(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"calls_per_s":0.001,"call_burst":1}`).want(t, 200)
	spent, id := mint(t, n, "alice"), uuid.Must(uuid.NewV7()).String()
	callAs(t, n, spent).want(t, 200)
	var refusal atomic.Pointer[call.Error]
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Err: refusal.Load()}) })
	ordered := call.Order{Nonce: 1}
	for _, attempt := range []struct {
		req     call.Request
		headers []string
		applied string
	}{
		{call.Request{}, nil, "no"},
		{call.Request{ID: id}, []string{schema.RequestID, id}, "unknown"},
		{call.Request{ID: id, FreshID: true}, []string{schema.RequestID, id, schema.FreshID, "1"}, "no"},
		{call.Request{ID: id, Order: ordered}, []string{schema.RequestID, id, schema.Order, record.FormatOrder(ordered)}, "no"},
	} {
		for _, c := range []struct {
			token string
			code  call.Code
		}{
			{apitest.AdminToken, call.FunctionError}, {apitest.AdminToken, call.NoQuorum}, {apitest.AdminToken, call.Conflict},
			{spent, call.Overloaded}, {"wrong", call.Unauthenticated},
		} {
			refusal.Store(call.Errorf(c.code, "not now"))
			want := attempt.applied
			if c.code == call.Conflict {
				want = "no"
			}
			if got := callAs(t, n, c.token, attempt.headers...).want(t, schema.Statuses[c.code]).problem; got.Applied != want {
				t.Errorf("with %q, HTTP gives %+v", attempt.headers, got)
			}
			if c.code == call.Unauthenticated { // which has no socket
				continue
			}
			k, r := login(t, n, c.token), record.Record{Type: record.Call, Tag: 1, Request: attempt.req}
			r.Request.Group, r.Request.Method = call.Group{Function: "f", Name: "g"}, "put"
			k.send(r)
			if got := k.next(record.Error).Reply.Err; got.Code != c.code || got.MaybeApplied != (want != "no") {
				t.Errorf("with %q, a socket gives %+v", attempt.headers, *got)
			}
		}
	}
}
