package api_test

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// One connection passes back and forth between net/http and the path for plain calls,
// with requests pipelined and cut at random, and must answer each as a fresh connection would.
func TestOneConnectionServesAnyMix(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	large := strings.Repeat("x", 4<<20)
	n.Script(func(req call.Request, done func(call.Reply)) {
		reply := call.Reply{Result: req.Argument}
		if req.Group.Name == "large" {
			reply.Result = []byte(large)
		}
		go n.Turn(func() { done(reply) })
	})
	const auth = "Host: x\r\nAuthorization: Bearer " + apitest.AdminToken + "\r\n"
	post := func(path, header, body string) string {
		return fmt.Sprintf("POST /v1/call/%s HTTP/1.1\r\n%s%sContent-Length: %d\r\n\r\n%s", path, auth, header, len(body), body)
	}
	kinds := []struct {
		request string
		status  int
		body    string
	}{
		{post("f/g/get", "", "one"), 200, "one"},
		{post("f/g/get", "", ""), 200, ""},
		{post("f/g/get", "", "\r\n\r\nGET /metrics"), 200, "\r\n\r\nGET /metrics"},
		{strings.ReplaceAll(post("f/g/get", "", "lf"), "\r", ""), 200, "lf"},
		{post("f/large/get", "", ""), 200, large},
		{post("f/g/put", "", large[:100<<10]), 200, large[:100<<10]},
		{post("f/g/get", "Cookie: "+large[:5000]+"\r\n", "long"), 200, "long"},
		{post("f/g/get", "Origin: https://game.example\r\n", "page"), 200, "page"},
		{"POST /v1/call/f/g/get HTTP/1.1\r\n" + auth + "Transfer-Encoding: chunked\r\n\r\n2\r\nch\r\n0\r\n\r\n", 200, "ch"},
		{"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", 200, "ok\n"},
		{"POST /v1/call/f/g/get HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nno", 401, ""},
		{post("$f/g/get", "", "no"), 404, ""},
		{post("f/g", "", "no"), 404, ""},
		{post("f/g/get", "Tagalong-Timeout-Ms: soon\r\n", "no"), 400, ""},
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		conn, err := net.Dial("tcp", n.HTTP.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		var order []int
		var stream string
		for range 40 {
			order = append(order, random.IntN(len(kinds))*random.IntN(2))
			stream += kinds[order[len(order)-1]].request
		}
		go func() {
			for len(stream) > 0 {
				cut := min(len(stream), 1+random.IntN(300))
				_, _ = io.WriteString(conn, stream[:cut])
				stream = stream[cut:]
			}
		}()
		in := bufio.NewReader(conn)
		for i, kind := range order {
			response, err := http.ReadResponse(in, nil)
			if err != nil {
				t.Fatalf("seed %d, request %d: %v", seed, i, err)
			}
			if a, want := read(t, response), kinds[kind]; a.StatusCode != want.status || want.status == 200 && a.body != want.body {
				t.Fatalf("seed %d: %.80q gave %s %.80q", seed, want.request, a.Status, a.body)
			}
		}
		_ = conn.Close()
	}
	awaitNothingHeld(t, n)
}

func TestSocketOpensOnAConnectionThatMadeCalls(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for range 2 {
		r, _ := http.NewRequest(http.MethodPost, n.URL+"/v1/call/f/g/get", nil)
		r.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		read(t, response).want(t, 200)
	}
	login(t, n, apitest.AdminToken).settle()
}

// Where a kept connection takes a request to end, net/http must agree.
func FuzzPlainCall(f *testing.F) {
	f.Add([]byte("POST /v1/call/f/g/m HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}GET /"))
	f.Add([]byte("POST /v1/call/f/g/m HTTP/1.1\nHost: x\n \r\nTransfer-Encoding: chunked\n\n0\r\n\r\n"))
	f.Add([]byte("POST /v1/call/f/a%2Fb/m HTTP/1.1\r\nhost:x\r\nConnection: Keep-Alive\r\nidempotency-key:  k \r\nAccept: */*\r\n\r\n"))
	f.Add([]byte("POST /v1/call/f/g/m HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\nContent-Length: 3\r\n\r\n{}"))
	f.Add([]byte("POST /v1/call/f/%zz/m HTTP/1.1\r\nHost: x\r\n\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		got, names, head := api.NextPlainCall(stream)
		if got == nil {
			return
		}
		in := bufio.NewReaderSize(bytes.NewReader(stream), len(stream))
		want, err := http.ReadRequest(in)
		if err != nil || head != len(stream)-in.Buffered() || got.ContentLength != want.ContentLength || len(want.TransferEncoding) > 0 {
			t.Fatalf("a head of %d bytes gave %+v, but net/http has %+v, %v", head, got, want, err)
		}
		want.Header.Set("Host", want.Host)
		for _, name := range api.KnownHeaders {
			if !slices.Equal(got.Header[name], want.Header[name]) {
				t.Errorf("%s is %q, but net/http has %q", name, got.Header[name], want.Header[name])
			}
		}
		if path := "/v1/call/" + strings.Join(names, "/"); want.Close || path != cmp.Or(want.URL.RawPath, want.URL.EscapedPath()) {
			t.Errorf("the path is %q, but net/http has %+v", path, want)
		}
	})
}
