package api_test

import (
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
)

func TestWhatLibrariesRefuseIsAProblemToo(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	const handshake = "Sec-WebSocket-Protocol: tagalong.v1\r\n"
	for _, c := range []struct {
		line, headers string
		status        int
	}{
		{"POST /v1/call/f/g/get", "Tagalong-Session: " + strings.Repeat("A", 70_000) + "\r\n", 413},
		{"POST /v1/call/f/100%/get", "", 400},
		{"POST /v1/call/f/g/get", "Expect: miracles\r\n", 400},
		{"POST /v1/call/f/g/get", "Transfer-Encoding: morse\r\n", 400},
		{"OPTIONS *", "", 404},
		{"GET /v1/socket", handshake, 400},
		{"GET /v1/socket", handshake + "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 7\r\n", 400},
		{"GET /debug/pprof/nothing", "", 404},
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
				if got := answerOn(t, conn).want(t, c.status); got.problem.Applied != "no" {
					t.Errorf("got %+v", got.problem)
				}
			})
		}
	}
}
