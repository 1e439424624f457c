package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
	"tagalong/internal/member"
)

func TestConnectionsPastTheLimitAreClosedUntilThereIsRoom(t *testing.T) {
	const memoryMiB, limit = 9, 192
	server := httptest.NewUnstartedServer(apitest.Start(t, "a").Nodes[0].API)
	server.Listener = api.Listener(server.Listener, member.Profile{MemoryMiB: memoryMiB}, nil)
	api.Guard(server.Config)
	server.Start()
	defer server.Close()
	// Calls take their connections from net/http, and those must be counted too.
	connect := func() (net.Conn, bool) {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			return nil, false
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = fmt.Fprintf(conn, "POST /v1/call/f/g/get HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", apitest.AdminToken)
		_, err = http.ReadResponse(bufio.NewReader(conn), nil)
		return conn, err == nil
	}
	var last net.Conn
	for i := range limit + 1 {
		conn, served := connect()
		if served != (i < limit) {
			t.Fatalf("connection %d: served is %v", i, served)
		}
		if served {
			last = conn
		}
	}
	_ = last.Close()
	apitest.Await(t, "there is room again", func() bool { _, served := connect(); return served })
}

type deadlineSpy struct {
	http.ResponseWriter
	deadline time.Time
}

func (s *deadlineSpy) SetReadDeadline(at time.Time) error {
	s.deadline = at
	return nil
}

func TestABodyThatIsIgnoredHasADeadlineToo(t *testing.T) {
	w := &deadlineSpy{ResponseWriter: httptest.NewRecorder()}
	apitest.Start(t, "a").Nodes[0].API.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/healthz", strings.NewReader("never sent")))
	if w.deadline.IsZero() {
		t.Error("a client without a token could hold the connection for ever")
	}
}

func TestAnArchiveThatNoNodeWouldTakeIsNotRead(t *testing.T) {
	request(t, apitest.Start(t, "a").Nodes[0], "PUT /v1/groups/f/g/archive", strings.Repeat("x", call.MaxArchiveBytes+1)).want(t, 413)
}
