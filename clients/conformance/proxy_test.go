package conformance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
)

// wholeMessageProxy gives a URL that leads to a node, and passes on no part of a WebSocket message until it has all of it.
func wholeMessageProxy(t testing.TB, node string) string {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	protocols, routes := []string{record.Subprotocol}, http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.HandleFunc(record.Path, func(w http.ResponseWriter, r *http.Request) {
		far, _, err := websocket.Dial(t.Context(), node+record.Path, &websocket.DialOptions{Subprotocols: protocols})
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer func() { _ = far.CloseNow() }()
		if near, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: protocols}); err == nil {
			go passMessages(t.Context(), far, near)
			passMessages(t.Context(), near, far)
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func passMessages(ctx context.Context, from, to *websocket.Conn) {
	defer func() { _ = to.CloseNow() }()
	from.SetReadLimit(-1)
	for {
		kind, message, err := from.Read(ctx)
		if err != nil || to.Write(ctx, kind, message) != nil {
			return
		}
	}
}
