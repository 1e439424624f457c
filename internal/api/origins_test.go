package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
)

func TestACallFromAnUnlistedOriginDoesNotRun(t *testing.T) {
	n := apitest.Start(t, "e1").Nodes[0]
	var minted schema.Token
	if err := json.Unmarshal([]byte(request(t, n, "POST /v1/tokens", `{"player":"ann"}`).want(t, 200).body), &minted); err != nil {
		t.Fatal(err)
	}
	request(t, n, "PUT /v1/players", `{"origins":["https://game.example"]}`).want(t, 200)
	for _, token := range []string{minted.Token, apitest.ServerToken} {
		request(t, n, "POST /v1/call/f/g/put", "", "Authorization", "Bearer "+token, "Origin", "https://old.example").want(t, 403)
	}
	if calls := n.Received(); len(calls) > 0 {
		t.Errorf("the node got %v", calls)
	}
	request(t, n, "POST /v1/call/f/g/put", "", "Authorization", "Bearer "+minted.Token, "Origin", "https://game.example").want(t, 200)
	request(t, n, "POST /v1/call/f/g/put", "", "Origin", n.URL).want(t, 200) // the console
}

func TestASocketEndsWithItsOrigin(t *testing.T) {
	n := apitest.Start(t, "e1").Nodes[0]
	open := func(origin string) *socket {
		options := &websocket.DialOptions{Subprotocols: []string{record.Subprotocol}, HTTPHeader: http.Header{"Origin": {origin}}}
		ws, _, err := websocket.Dial(t.Context(), n.URL+record.Path, options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = ws.CloseNow() })
		k := &socket{TB: t, ws: ws}
		k.send(record.Record{Type: record.Auth, Token: apitest.ServerToken})
		k.next(record.Welcome)
		return k
	}
	listed, unlisted, pageless := open("https://game.example"), open("https://old.example"), login(t, n, apitest.ServerToken)
	request(t, n, "PUT /v1/players", `{"origins":["https://game.example"]}`).want(t, 200)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, _, err := unlisted.ws.Read(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("the socket of the unlisted origin stays open: %v", err)
	}
	for _, k := range []*socket{listed, pageless} {
		k.send(onGroup(record.Call, 1, "g", "get"))
		k.next(record.Result)
	}
}
