package players

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tagalong/internal/api/schema"
)

const (
	fetchEvery = 5 * time.Minute // how long a withdrawn key's tokens may still pass
	keysLast   = 24 * time.Hour  // and how long if every fetch fails
	saveEvery  = time.Hour       // keys that haven't changed, for their date

	// However many tokens name unknown keys, fetches are spaced out: a little at first, and further after a burst.
	fetchSpacing      = time.Second
	fetchBurst        = 20
	spacingAfterBurst = 10 * time.Second
)

// Keys holds the login service's keys as they were last read. A fetch that fails leaves them as they are, for a day.
type Keys struct {
	// Refresh waits until the keys have been read again, or until a deadline.
	Refresh func(context.Context, time.Time) error
	// Close stops the regular fetches.
	Close func()

	current atomic.Pointer[keySet]             // nil while there are none
	failure atomic.Pointer[schema.KeysFailure] // nil unless the last fetch failed
	// fetchBegan is the Unix second at which the last good fetch began. It is stored after current.
	fetchBegan atomic.Int64
	file       File
	log        *slog.Logger
	changed    func()
	now        func() time.Time // the time that tokens go by, which dates the file

	fetchedAt, savedAt time.Time // the fetch that is running owns these
}

// NewKeys doesn't block. Changed is called after each change of the keys. The file may be nil.
func NewKeys(ctx context.Context, settings schema.Players, file File, log *slog.Logger, now func() time.Time, changed func()) *Keys {
	ctx, stop := context.WithCancel(ctx)
	k := &Keys{Close: stop, Refresh: func(context.Context, time.Time) error { return nil }, file: file, log: log, now: now, changed: changed}
	if settings.JWKSURL != "" {
		k.Refresh = paced(func() error { return k.fetch(ctx, settings.JWKSURL) }).Refresh
		go k.follow(ctx)
	} else if len(settings.JWKS) > 0 {
		if _, err := k.use(fetched{Keys: settings.JWKS}, time.Time{}); err != nil {
			log.Warn("can't read the login keys", "error", err)
		}
	}
	return k
}

func (k *Keys) use(f fetched, seenAt time.Time) (news bool, _ error) {
	set, err := parseKeySet(f.Keys)
	if err != nil {
		return false, err
	}
	old := k.current.Load()
	if k.fetchedAt, news = f.At, old == nil || !reflect.DeepEqual(set.keys, old.keys); news {
		set.seenAt = seenAt
		k.current.Store(set)
		k.changed()
	}
	return news, nil
}

func (k *Keys) fetch(ctx context.Context, url string) (err error) {
	f, news, began := fetched{URL: url, At: time.Now()}, false, k.now()
	if f.Keys, err = fetch(ctx, url); err == nil {
		news, err = k.use(f, k.now())
	}
	if err == nil {
		k.failure.Store(nil)
		k.fetchBegan.Store(began.Unix())
	}
	switch {
	case ctx.Err() != nil:
	case err != nil:
		k.failure.Store(&schema.KeysFailure{Since: cmp.Or(k.Failure().Since, k.now()), Cause: fmt.Sprintf("%.300v", err)})
		k.log.Warn("can't read the login keys", "url", url, "error", err)
		k.fallBack(url)
	case news || f.At.Sub(k.savedAt) > saveEvery:
		k.savedAt, f.At = f.At, k.now()
		if err := f.save(k.file); err != nil {
			k.log.Warn("can't save the login keys", "error", err)
			k.savedAt = time.Time{}
		}
	}
	return err
}

// Failure is zero unless the last fetch has failed.
func (k *Keys) Failure() schema.KeysFailure {
	return *cmp.Or(k.failure.Load(), new(schema.KeysFailure))
}

// fallBack goes by the last keys, while those last. The saved ones come only after a fetch has failed, since one may have been withdrawn.
func (k *Keys) fallBack(url string) {
	if k.fetchedAt.IsZero() {
		f, ok := lastFetched(k.file, url)
		// A file from the future shows that the time is behind, by any amount.
		if age := k.now().Sub(f.At); ok && age > -time.Minute && age < keysLast {
			seenAt := f.At
			f.At = time.Now().Add(-max(age, 0)) // by the monotonic clock from here on
			_, _ = k.use(f, seenAt)             // a damaged file is as good as none
		}
	} else if time.Since(k.fetchedAt) > keysLast && k.current.Swap(nil) != nil {
		k.changed()
	}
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
