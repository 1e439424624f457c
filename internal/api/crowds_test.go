package api_test

import (
	"context"
	"crypto/tls"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestNoHandshakeIsSignedForAClientThatHasGone(t *testing.T) {
	const impatient = 20
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	var signed atomic.Int64
	secure := httptest.NewUnstartedServer(apitest.Start(t, "a").Nodes[0].API)
	secure.Listener = api.Listener(secure.Listener, member.Profile{MemoryMiB: 1024}, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signed.Add(1)
		return &certified.TLS.Certificates[0], nil
	}})
	api.Guard(secure.Config)
	secure.Start()
	defer secure.Close()

	free, address := api.FillTurnstile(), secure.Listener.Addr().String()
	defer free()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var dials sync.WaitGroup
	for range impatient {
		dials.Go(func() { _, _ = new(tls.Dialer).DialContext(ctx, "tcp", address) })
	}
	apitest.Await(t, "the handshakes wait", func() bool { return api.AtTurnstile() >= impatient })
	giveUp()
	dials.Wait()
	free()
	response, err := certified.Client().Get("https://" + address + "/healthz")
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	if apitest.Await(t, "none waits", func() bool { return api.AtTurnstile() == 0 }); signed.Load() != 1 {
		t.Errorf("%d handshakes were signed for one client", signed.Load())
	}
}

func TestClosesWaitAtTheTurnstileAndCallsDoNot(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{}) })
	leaving, staying := login(t, n, apitest.AdminToken), login(t, n, apitest.AdminToken)
	_, both := n.API.BytesHeld()
	free := api.FillTurnstile()
	defer free()

	_ = leaving.ws.CloseNow()
	apitest.Await(t, "the close waits", func() bool { return api.AtTurnstile() > 0 })
	staying.send(onGroup(record.Call, 1, "g", "get"))
	staying.next(record.Result)
	free()
	apitest.Await(t, "the socket has ended", func() bool { _, left := n.API.BytesHeld(); return left == both/2 })
}

func TestRestedWatchesReadAgainInSeveralTurns(t *testing.T) {
	const watches = 3 * api.WatchesPerTurn
	n := apitest.Start(t, "a").Nodes[0]
	var first []func(call.Reply)
	var held, inFirstTurn int
	n.Script(func(req call.Request, done func(call.Reply)) {
		if !req.Watch {
			first = append(first, done)
		} else if held++; held == 1 {
			n.Bind(func(service.Node) { inFirstTurn = held })()
			n.Wake()
		}
	})
	k := login(t, n, apitest.AdminToken)
	for tag := range uint64(watches) {
		k.send(onGroup(record.Watch, tag+1, "g", "get"))
	}
	n.Await(t, "all have begun", func() bool { return len(first) == watches })
	n.Turn(func() {
		for _, done := range first {
			done(call.Reply{})
		}
	})
	if n.Await(t, "all are held", func() bool { return held == watches && inFirstTurn > 0 }); inFirstTurn != api.WatchesPerTurn {
		t.Errorf("%d read again in one turn", inFirstTurn)
	}
}
