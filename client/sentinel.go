package client

import (
	"context"
	"io"
	"net/http"
	"time"

	"tagalong/internal/call"
)

const sentinelEvery = time.Second

// standSentinel is the lifeline of watches over plain HTTP, whose held reads can't be pinged. For as long as the link has any,
// it asks for a sign of life on a connection of its own, which dies with theirs when an address changes.
func (l *link) standSentinel() {
	own := *l.pool.web.http
	own.Transport = l.pool.web.transport.Clone()
	defer own.CloseIdleConnections()
	for l.needsSentinel() {
		ctx, cancel := context.WithTimeout(l.alive, call.WatchWindow+call.DefaultTimeout) // as long as a held read may take
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			_ = l.checkHealth(ctx, &own)
		}()
		for !closedWithin(answered, sentinelEvery) {
			if l.answersAfresh() && !closedWithin(answered, pongWithin) { // an entry that has just resumed answers both at once
				l.abortWatches()
				cancel()
			}
		}
		cancel()
		if closedWithin(l.alive.Done(), sentinelEvery) {
			return
		}
	}
}

// needsSentinel retires the sentinel if there is no watch.
func (l *link) needsSentinel() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guarded = false
	for _, a := range l.pending {
		if l.guarded = a.watching; l.guarded {
			break
		}
	}
	return l.guarded
}

func (l *link) abortWatches() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range l.pending {
		if a.watching {
			a.abort()
		}
	}
}

func (l *link) checkHealth(ctx context.Context, over *http.Client) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := over.Do(request)
	if err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, 4<<10)) // so that the connection is kept
	return response.Body.Close()
}

func closedWithin(c <-chan struct{}, d time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(d):
		return false
	}
}
