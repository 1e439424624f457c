package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"
)

// An operator's request may rightly take minutes, so it has no deadline. But a paused node's kernel keeps its
// connections open for ever. So while a request is slow, the node is asked whether it is there.
const (
	probeEvery   = 2 * time.Second
	probeWithin  = 4 * time.Second
	silentProbes = 2 // in a row: one may run out because this process was itself stopped
)

var errSilent = errors.New("the node has stopped answering")

// vigil is a transport to one node that ends its requests once the node is silent.
type vigil struct {
	*http.Transport
	healthURL string
	probes    singleflight.Group
}

func (v *vigil) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	slow := time.AfterFunc(probeEvery, func() { v.keep(ctx, cancel) })
	end := func() {
		slow.Stop()
		cancel(nil)
	}
	response, err := v.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		end()
		return nil, err
	}
	response.Body = watchedBody{response.Body, end}
	return response, nil
}

func (v *vigil) keep(ctx context.Context, giveUp context.CancelCauseFunc) {
	for silences := 0; silences < silentProbes && ctx.Err() == nil; {
		if _, err, _ := v.probes.Do("", v.probe); errors.Is(err, context.DeadlineExceeded) {
			silences++
			continue
		}
		silences = 0
		select {
		case <-ctx.Done():
		case <-time.After(probeEvery):
		}
	}
	giveUp(errSilent)
}

// probe takes any answer, even a refusal, for a sign of life.
func (v *vigil) probe() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.healthURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := v.Transport.RoundTrip(request)
	if err != nil {
		return nil, ctx.Err()
	}
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // so that the connection is kept
	return nil, response.Body.Close()
}

type watchedBody struct {
	io.ReadCloser
	end func()
}

func (b watchedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
