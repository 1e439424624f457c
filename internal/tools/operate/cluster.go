// Package operate does an operator's jobs that take more than one request: finding a node that answers, saying what
// is wrong, draining, backing up and restoring. It uses only the public API.
package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tagalong/client"
)

const (
	maxAttempts = 4
	probeWait   = time.Second
	pollEvery   = 200 * time.Millisecond
)

// Cluster reaches a cluster through whichever of its entries works. It is safe for concurrent use.
type Cluster struct {
	// OnWait, unless nil, is told why a job has to wait for long.
	OnWait func(why string)

	entries []*client.Admin
	current atomic.Int64 // the entry that worked last
	fetched atomic.Int64 // archives
}

// Connect prefers the URLs in their order. There must be at least one.
func Connect(urls []string, token string) *Cluster {
	return ConnectWith(urls, client.Config{Token: token})
}

// ConnectWith is Connect for those who need more than a token.
func ConnectWith(urls []string, access client.Config) *Cluster {
	c := &Cluster{}
	for _, url := range urls {
		c.entries = append(c.entries, client.NewAdmin(url, access))
	}
	return c
}

// Entry gives a node that is ready or, if none is, the preferred one.
func (c *Cluster) Entry(ctx context.Context) *client.Admin {
	if len(c.entries) > 1 {
		for range c.entries {
			i := c.current.Load()
			probe, cancel := context.WithTimeout(ctx, probeWait)
			err := c.at(i).Ready(probe)
			cancel()
			if err == nil {
				break
			}
			c.current.CompareAndSwap(i, i+1)
		}
	}
	return c.at(c.current.Load())
}

func (c *Cluster) at(i int64) *client.Admin { return c.entries[i%int64(len(c.entries))] }

// Do makes a request that is safe to repeat, and repeats it through other entries if a fault gets in its way.
func (c *Cluster) Do(ctx context.Context, request func(*client.Admin) error) error {
	return c.repeat(ctx, request, transient)
}

func (c *Cluster) repeat(ctx context.Context, request func(*client.Admin) error, mayRepeat func(error) bool) error {
	var earlier []string
	for attempt := 1; ; attempt++ {
		i := c.current.Load()
		err := request(c.at(i))
		if !mayRepeat(err) {
			return err
		}
		if earlier = slices.DeleteFunc(earlier, func(text string) bool { return text == err.Error() }); attempt == maxAttempts || !pause(ctx) {
			return withEarlier(err, earlier)
		}
		earlier = append(earlier, err.Error())
		if c.current.CompareAndSwap(i, i+1) {
			c.Entry(ctx)
		}
	}
}

// withEarlier adds what other attempts were told, since the last entry may itself be the node that they named.
func withEarlier(err error, earlier []string) error {
	if len(earlier) == 0 {
		return err
	}
	return fmt.Errorf("%w; before that: %s", err, earlier[len(earlier)-1])
}

// Change is Do for a request that changes the cluster. Its error says so if any attempt may have taken effect.
func (c *Cluster) Change(ctx context.Context, request func(*client.Admin) error) error {
	unknown := false
	err := c.Do(ctx, func(a *client.Admin) error {
		err := request(a)
		unknown = unknown || maybeApplied(err)
		return err
	})
	return withOutcome(err, unknown)
}

// ChangeOnce is Change for a request that is not safe to repeat. It goes on only past attempts that have applied nothing, and never will.
func (c *Cluster) ChangeOnce(ctx context.Context, request func(*client.Admin) error) error {
	c.Entry(ctx)
	err := c.repeat(ctx, request, func(err error) bool { return transient(err) && !maybeApplied(err) })
	return withOutcome(err, maybeApplied(err))
}

// GetOnce is ChangeOnce for a request with a result.
func GetOnce[T any](ctx context.Context, c *Cluster, request func(*client.Admin) (T, error)) (result T, err error) {
	err = c.ChangeOnce(ctx, func(a *client.Admin) error {
		result, err = request(a)
		return err
	})
	return result, err
}

// ErrUnknownOutcome is part of the error of a change that may count after all.
var ErrUnknownOutcome = errors.New("the outcome is unknown: it may have taken effect, or may yet")

func maybeApplied(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.MaybeApplied
}

func withOutcome(err error, unknown bool) error {
	if err != nil && unknown {
		return fmt.Errorf("%w; %w", err, ErrUnknownOutcome)
	}
	return err
}

// Get is Do for a request with a result.
func Get[T any](ctx context.Context, c *Cluster, request func(*client.Admin) (T, error)) (result T, err error) {
	err = c.Do(ctx, func(a *client.Admin) error {
		result, err = request(a)
		return err
	})
	return result, err
}

func transient(err error) bool {
	switch client.CodeOf(err) {
	case client.Unavailable, client.Timeout, client.NoQuorum, client.Stale, client.SessionBehind, client.Overloaded:
		return true
	}
	return false
}

// pause waits before the next try, and reports whether there may be one.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pollEvery):
		return true
	}
}

// Functions lists every version of every function, by name and version.
func (c *Cluster) Functions(ctx context.Context) ([]client.Deployment, error) {
	return Get(ctx, c, func(a *client.Admin) ([]client.Deployment, error) { return a.Functions(ctx) })
}

// Latest keeps each function's current version.
func Latest(all []client.Deployment) []client.Deployment {
	latest := []client.Deployment{}
	for i, d := range all {
		if i+1 == len(all) || all[i+1].Name != d.Name {
			latest = append(latest, d)
		}
	}
	return latest
}

// Groups visits a function's groups, in no useful order, until visit fails.
func (c *Cluster) Groups(ctx context.Context, function string, visit func(name string) error) error {
	return c.eachListed(ctx, (*client.Admin).List, function, visit)
}

type lister func(a *client.Admin, ctx context.Context, function, cursor string) (names []string, next string, err error)

func (c *Cluster) eachListed(ctx context.Context, list lister, function string, visit func(name string) error) error {
	for cursor := ""; ; {
		var next string
		names, err := Get(ctx, c, func(a *client.Admin) (names []string, err error) {
			names, next, err = list(a, ctx, function, cursor)
			return names, err
		})
		if err != nil {
			return err
		}
		for _, name := range names {
			if err := visit(name); err != nil {
				return err
			}
		}
		if cursor = next; cursor == "" {
			return nil
		}
	}
}
