package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestEachCallGetsItsOwnAnswerWhoeverReadsAndWritesIt(t *testing.T) {
	const connections, rounds, callsAtOnce = 40, 30, 3
	n := apitest.Start(t, "a").Nodes[0]
	n.Crew.SetCores(3)
	calls := 0
	n.Script(func(req call.Request, done func(call.Reply)) {
		calls++
		n.Crew.SetBusy(calls/50%3 > 0)
		done(call.Reply{Result: req.Argument})
	})
	var sockets []*socket
	for range connections {
		sockets = append(sockets, login(t, n, apitest.AdminToken))
	}
	var callers sync.WaitGroup
	for caller := range connections {
		callers.Go(func() {
			own := &http.Client{Transport: new(http.Transport)}
			defer own.CloseIdleConnections()
			for round := range rounds {
				want := fmt.Sprint(caller, "-", round)
				request, _ := http.NewRequest(http.MethodPost, n.URL+"/v1/call/f/g/get", strings.NewReader(want))
				request.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
				response, err := own.Do(request)
				if err != nil {
					t.Error(err)
					return
				}
				if got, _ := io.ReadAll(response.Body); response.Body.Close() != nil || string(got) != want {
					t.Errorf("got %q over HTTP, want %q", got, want)
				}
			}
		})
	}
	for round := range rounds {
		for i, k := range sockets {
			for tag := range uint64(callsAtOnce) {
				k.send(onGroup(record.Call, tag+1, fmt.Sprint(i, round, tag+1), "get"))
			}
		}
		for i, k := range sockets {
			answered := map[uint64]bool{}
			for range callsAtOnce {
				r := k.next(record.Result)
				if answered[r.Tag] || string(r.Reply.Result) != fmt.Sprint(i, round, r.Tag) {
					t.Fatalf("socket %d, round %d: got %+v", i, round, r)
				}
				answered[r.Tag] = true
			}
		}
	}
	callers.Wait()
	for _, k := range sockets {
		k.settle()
		_ = k.ws.CloseNow()
	}
	awaitNothingHeld(t, n)
}
