package players

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tagalong/internal/api/schema"
)

const (
	fetchEvery = 5 * time.Minute // how long a withdrawn key's tokens may still pass

	// However many tokens name unknown keys, fetches are spaced out: a little at first, and further after a burst.
	fetchSpacing      = time.Second
	fetchBurst        = 20
	spacingAfterBurst = 10 * time.Second
)

// Keys holds the login service's keys as they were last read. A fetch that fails leaves them as they are.
type Keys struct {
	// Refresh waits until the keys have been read again, or until a deadline.
	Refresh func(context.Context, time.Time) error
	// Close stops the regular fetches.
	Close func()

	current atomic.Pointer[keySet] // nil until first read
}

// NewKeys doesn't block. Changed is called after each change of the keys.
func NewKeys(ctx context.Context, settings schema.Players, log *slog.Logger, changed func()) *Keys {
	ctx, stop := context.WithCancel(ctx)
	k := &Keys{Close: stop, Refresh: func(context.Context, time.Time) error { return nil }}
	read := func() error {
		set, err := readKeys(ctx, settings)
		if err != nil && ctx.Err() == nil {
			log.Warn("can't read the login keys", "url", settings.JWKSURL, "error", err)
		} else if err == nil && !reflect.DeepEqual(set, k.current.Load()) {
			k.current.Store(set)
			changed()
		}
		return err
	}
	if settings.JWKSURL != "" {
		k.Refresh = paced(read).Refresh
		go k.follow(ctx)
	} else if len(settings.JWKS) > 0 {
		_ = read() // logged
	}
	return k
}

// paced spares the login service, which every node asks, and anyone can make them ask.
func paced(fetch func() error) *Refresher {
	r, allowance := &Refresher{Spacing: fetchSpacing}, rate.NewLimiter(rate.Every(spacingAfterBurst), fetchBurst)
	r.Update = func() error {
		err := fetch()
		refused, _ := errors.AsType[badStatus](err)
		r.Hold(max(allowance.Reserve().Delay(), min(refused.retryAfter, fetchEvery)))
		return err
	}
	return r
}

func (k *Keys) follow(ctx context.Context) {
	for {
		wait := fetchEvery
		if k.Refresh(ctx, time.Now().Add(fetchEvery)) != nil {
			wait /= 10
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}
