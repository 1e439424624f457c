package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// A watchAdapter gives a watcher's results through one of the public interfaces.
type watchAdapter func(context.Context, *rig, onlooker) iter.Seq2[[]byte, error]

func overWatch(ctx context.Context, r *rig, w onlooker) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for reply, err := range r.player(ctx, w.entry, w.token).Watch(ctx, w.read) {
			if !yield(reply.Result, err) {
				return
			}
		}
	}
}

func overHeldReads(ctx context.Context, _ *rig, w onlooker) iter.Seq2[[]byte, error] {
	web, version := &http.Client{Transport: new(http.Transport)}, "0"
	read := func() ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.entry.URL+"/v1/call/"+w.read.Function+"/"+w.read.Group+"/"+w.read.Method, nil)
		if err != nil {
			return nil, err
		}
		request.Header = http.Header{"Authorization": {"Bearer " + w.token}, schema.After: {version}}
		response, err := web.Do(request)
		if err != nil {
			return nil, err
		}
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(response.Body)
		if version = response.Header.Get(schema.Version); response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, body)
		}
		return body, err
	}
	return func(yield func([]byte, error) bool) {
		defer web.CloseIdleConnections()
		for yield(read()) {
		}
	}
}

// A quietSocket watches a group that doesn't change.
type quietSocket struct {
	*websocket.Conn
	heard atomic.Int64 // Unix nanoseconds
	rest  atomic.Int64 // that the last Pong asked for
}

// quietSockets measures what an edge spends on such sockets: at first silent, and then pinging after 400 ms of silence, or the rest that it asks for,
// as the clients do to learn that their address has changed.
func quietSockets(ctx context.Context, r *rig) (figures []Figure, _ error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	sockets := make([]quietSocket, r.Groups/5)
	var dialling errgroup.Group
	dialling.SetLimit(32)
	for i := range sockets {
		dialling.Go(func() error { return sockets[i].open(ctx, r) })
	}
	if err := dialling.Wait(); err != nil {
		return nil, err
	}
	for _, phase := range []struct {
		name    string
		timeout time.Duration
	}{{"silent", time.Hour}, {"listening", 400 * time.Millisecond}} {
		_, err1 := sound(ctx, sockets, phase.timeout, 3*time.Second) // settles
		before, err2 := r.usage(ctx)
		began := time.Now()
		pings, err3 := sound(ctx, sockets, phase.timeout, r.Duration)
		after, err4 := r.usage(ctx)
		if err := cmp.Or(err1, err2, err3, err4); err != nil {
			return nil, err
		}
		seconds := time.Since(began).Seconds()
		figures = append(figures, Figure{(after.cpu - before.cpu).Seconds() / seconds, "cores " + phase.name}, Figure{float64(pings) / seconds, "pings/s"})
	}
	return figures, nil
}

// sound looks at each socket ten times a second, and pings it if it has been silent too long.
func sound(ctx context.Context, sockets []quietSocket, timeout, duration time.Duration) (pings int, err error) {
	ping := new(record.Record{Type: record.Ping}).Append(nil)
	for i, began := 0, time.Now(); time.Since(began) < duration && err == nil; i++ {
		sleepUntil(began.Add(time.Duration(i) * time.Second / 10 / time.Duration(len(sockets))))
		if k, now := &sockets[i%len(sockets)], time.Now().UnixNano(); now-k.heard.Load() >= max(int64(timeout), k.rest.Load()) {
			k.heard.Store(now)
			pings, err = pings+1, k.Write(ctx, websocket.MessageBinary, ping)
		}
	}
	return pings, err
}

func (k *quietSocket) open(ctx context.Context, r *rig) (err error) {
	if k.Conn, _, err = websocket.Dial(ctx, r.entries[0].URL+record.Path, &websocket.DialOptions{Subprotocols: []string{record.Subprotocol}}); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = k.CloseNow() })
	go func() {
		for _, message, err := k.Read(context.Background()); err == nil; _, message, err = k.Read(context.Background()) {
			k.heard.Store(time.Now().UnixNano())
			var r record.Record
			if _, err := r.Parse(message); err == nil && r.Type == record.Pong {
				k.rest.Store(r.RestMs * int64(time.Millisecond))
			}
		}
	}()
	watch := record.Record{Type: record.Watch, Tag: 1, Request: call.Request{Group: call.Group{Function: "kv", Name: "quiet"}, Method: "dump"}}
	return k.Write(ctx, websocket.MessageBinary, watch.Append(new(record.Record{Type: record.Auth, Token: r.token}).Append(nil)))
}
