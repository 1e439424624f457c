package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// An operator's request may rightly take minutes, so it has no deadline. But a paused node's kernel keeps its
// connections open for ever. So while a request is slow, the node is asked whether it is there.
const (
	probeEvery   = 2 * time.Second
	probeWithin  = 4 * time.Second
	silentProbes = 2 // in a row: one may run out because this process was itself stopped
	// Probes may queue behind a request's own bytes. An upload shows no progress once it is in the link's buffers,
	// so that much of it gets the time that a node allows.
	bufferedBytes, bufferedByte = 4 << 20, 30 * time.Second / (1 << 20)
)

var errSilent = errors.New("the node has stopped answering")

// vigil is a transport to one node that ends its requests once the node is silent.
type vigil struct {
	*http.Transport
	healthURL string
	probes    singleflight.Group
	stirred   atomic.Pointer[time.Time] // when bytes last moved, either way
	uploading atomic.Int64              // the bytes of requests that have no answer yet
}

func (v *vigil) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	slow := time.AfterFunc(probeEvery, func() { v.keep(ctx, cancel) })
	end := func() {
		slow.Stop()
		cancel(nil)
	}
	if request = request.WithContext(ctx); request.ContentLength > smallArgument { // a paused node's kernel takes any number of small ones
		request.Body = watchedBody{request.Body, v, func() {}}
		v.uploading.Add(request.ContentLength)
		defer v.uploading.Add(-request.ContentLength)
	}
	response, err := v.Transport.RoundTrip(request)
	if err != nil {
		end()
		return nil, err
	}
	v.stir()
	response.Body = watchedBody{response.Body, v, end}
	return response, nil
}

func (v *vigil) keep(ctx context.Context, giveUp context.CancelCauseFunc) {
	for silences := 0; (silences < silentProbes || v.mayBeBusy()) && ctx.Err() == nil; {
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

func (v *vigil) stir() { v.stirred.Store(new(time.Now())) }

// mayBeBusy reports whether the link's own traffic may explain why the probes get no answer.
func (v *vigil) mayBeBusy() bool {
	last := v.stirred.Load()
	return last != nil && time.Since(*last) < silentProbes*probeWithin+time.Duration(min(v.uploading.Load(), bufferedBytes))*bufferedByte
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
	vigil *vigil
	end   func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.vigil.stir()
	}
	return n, err
}

func (b watchedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
