package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	etcd "go.etcd.io/etcd/client/v3"

	"tagalong/client"
)

// Tagalong adds to a strict counter in the sample kv, with a group for each key.
const adding, counting = `{"key":"n","n":1}`, `{"key":"n"}`

func countIn(result []byte, err error) (uint64, error) {
	var got struct{ Count uint64 }
	if err == nil {
		err = json.Unmarshal(result, &got)
	}
	return got.Count, err
}

// sockets has a Go client for each caller. They share one WebSocket to each node, as the others' callers share a connection.
type sockets []*client.Client

func openSocket(urls []string, token string) (store, error) {
	pool, clients := client.NewPool(client.Config{Token: token}), make(sockets, callers)
	for i := range clients {
		clients[i] = pool.NewClient(client.Options{Entries: []client.Entry{{URL: urls[i%len(urls)]}}})
	}
	return clients, nil
}

func (s sockets) write(ctx context.Context, caller int, key string) (uint64, error) {
	reply, err := s[caller].Call(ctx, client.Request{Function: "kv", Group: key, Method: "add", Argument: []byte(adding)})
	return countIn(reply.Result, err)
}

func (s sockets) read(ctx context.Context, caller int, key string) (uint64, error) {
	reply, err := s[caller].Call(ctx, client.Request{Function: "kv", Group: key, Method: "count", Argument: []byte(counting)})
	return countIn(reply.Result, err)
}

// plainHTTP takes a connection for each caller.
type plainHTTP struct {
	web   http.Client
	urls  []string
	token string
}

func openHTTP(urls []string, token string) (store, error) {
	return &plainHTTP{http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}}, urls, token}, nil
}

func (t *plainHTTP) write(ctx context.Context, caller int, key string) (uint64, error) {
	return countIn(t.post(ctx, caller, key+"/add", adding, http.Header{"Idempotency-Key": {uuid.Must(uuid.NewV7()).String()}}))
}

func (t *plainHTTP) read(ctx context.Context, caller int, key string) (uint64, error) {
	return countIn(t.post(ctx, caller, key+"/count", counting, http.Header{}))
}

func (t *plainHTTP) post(ctx context.Context, caller int, path, argument string, header http.Header) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.urls[caller%len(t.urls)]+"/v1/call/kv/"+path, strings.NewReader(argument))
	if err != nil {
		return nil, err
	}
	request.Header = header
	header.Set("Authorization", "Bearer "+t.token)
	response, err := t.web.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, errors.Join(err, response.Body.Close())
}

// etcdNodes put a constant, and read it linearizably.
type etcdNodes []*etcd.Client

func openEtcd(urls []string, _ string) (store, error) {
	var nodes etcdNodes
	for _, url := range urls {
		node, err := etcd.New(etcd.Config{Endpoints: []string{url}, DialTimeout: 5 * time.Second})
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_, err := nodes.write(ctx, 0, "ready")
	return nodes, err
}

func (n etcdNodes) write(ctx context.Context, caller int, key string) (uint64, error) {
	put, err := n[caller%len(n)].Put(ctx, key, key)
	if err != nil {
		return 0, err
	}
	return uint64(put.Header.Revision), nil
}

func (n etcdNodes) read(ctx context.Context, caller int, key string) (uint64, error) {
	got, err := n[caller%len(n)].Get(ctx, key)
	if err != nil || len(got.Kvs) == 0 {
		return 0, err
	}
	expectValue(key, got.Kvs[0].Value)
	return uint64(got.Kvs[0].ModRevision), nil
}

// natsNodes put a constant in a bucket of three replicas. Their reads may be stale.
type natsNodes []jetstream.KeyValue

func openNATS(urls []string, _ string) (store, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	var nodes natsNodes
	for _, url := range urls {
		connection, err := nats.Connect(url)
		if err != nil {
			return nil, err
		}
		streams, err := jetstream.New(connection)
		if err != nil {
			return nil, err
		}
		bucket, err := streams.CreateOrUpdateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: "keys", Replicas: len(urls)})
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, bucket)
	}
	return nodes, nil
}

func (n natsNodes) write(ctx context.Context, caller int, key string) (uint64, error) {
	return n[caller%len(n)].PutString(ctx, key, key)
}

func (n natsNodes) read(ctx context.Context, caller int, key string) (uint64, error) {
	got, err := n[caller%len(n)].Get(ctx, key)
	if err != nil {
		return 0, err
	}
	expectValue(key, got.Value())
	return got.Revision(), nil
}
