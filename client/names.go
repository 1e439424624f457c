package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	spareNames  = 2
	spareLasts  = 10 * time.Minute // after a quarter of an hour, a name's first call goes by the directory
	restockAway = 30 * time.Second // at most, and half of it at least, after leaving their entry: many soon step back
	restockRest = 30 * time.Second // after a failure
)

// Names are spare names for new groups, minted by a Client's entry. A group with such a name is born near that entry,
// and its first call is as fast as any other. Names are safe for concurrent use.
type Names struct {
	client           *Client
	function, prefix string

	// Under the Client's lock:
	spare    []string
	from     string        // the URL of the entry that it last asked first
	settled  bool          // no restock is under way, or about to be
	away     bool          // from that entry
	mintedAt time.Duration // on the Pool's monotonic clock
	due      time.Duration // when they must be renewed even there
	timer    *time.Timer
}

// Names keeps spare names for a function's groups, from now until the Client closes, and renews them as it moves.
// Each begins with the prefix: a player's own groups need one that begins with its ID and a slash.
func (c *Client) Names(function, prefix string) *Names {
	c.mu.Lock()
	defer c.unlock()
	for _, n := range c.names {
		if n.function == function && n.prefix == prefix {
			return n
		}
	}
	n := &Names{client: c, function: function, prefix: prefix}
	n.timer = time.AfterFunc(0, n.restock)
	c.names = append(c.names, n)
	return n
}

// Spare gives an unused name if one is at hand.
func (n *Names) Spare() (name string, ok bool) {
	n.client.mu.Lock()
	defer n.client.unlock()
	if len(n.spare) == 0 || n.client.elapsed()-n.mintedAt > spareLasts {
		return "", false
	}
	if name, n.spare = n.spare[0], n.spare[1:]; len(n.spare) == 0 {
		n.restockAfter(0)
	}
	return name, true
}

// Next gives an unused name, and asks for one if none is spare. Keep it for retries: it always names the same group.
func (n *Names) Next(ctx context.Context) (string, error) {
	if name, ok := n.Spare(); ok {
		return name, nil
	}
	names, err := n.mint(ctx, 1)
	if err != nil {
		return "", err
	}
	return names[0], nil
}

// mint asks the Client's entry, and then the others.
func (n *Names) mint(ctx context.Context, count int) (names []string, err error) {
	c := n.client
	c.mu.Lock()
	urls, closed := c.knownURLs(), c.closed
	c.unlock()
	if err = call.Errorf(Unavailable, "the client is closed, or has no entry"); closed {
		return nil, err
	}
	for _, url := range urls {
		attempt, cancel := context.WithTimeout(ctx, call.DefaultTimeout)
		names, err = c.pool.web.mint(attempt, url, n.function, n.prefix, count)
		cancel()
		if code := CodeOf(err); code != Unavailable && code != Timeout && code != NoQuorum {
			break
		}
	}
	return names, err
}

func (n *Names) restock() {
	c := n.client
	c.mu.Lock()
	if n.settled = false; c.home != nil {
		n.from = c.home.url
	}
	c.unlock()
	names, err := n.mint(c.pool.alive, spareNames)
	c.mu.Lock()
	defer c.unlock()
	switch {
	case c.closed:
	case err != nil:
		n.restockAfter(restockRest)
	default:
		n.spare, n.mintedAt, n.settled, n.away = names, c.elapsed(), true, false
		n.restockAfter(spareLasts - rand.N(spareLasts/2))
		n.follow()
	}
}

func (n *Names) restockAfter(wait time.Duration) {
	n.due = n.client.elapsed() + wait
	n.timer.Reset(wait)
}

// follow renews the spare names once their entry has been out, or not among the Client's, for a while.
// A neighbour's names are nearly as good as home's, and a phone between two cells changes entries every few seconds.
func (n *Names) follow() {
	c := n.client
	away := !slices.ContainsFunc(c.routes, func(r *route) bool { return r.url == n.from && (r == c.home || !r.leaving && r.outSince == 0) })
	if c.home == nil || !n.settled || away == n.away {
		return
	}
	wait := n.due - c.elapsed()
	if n.away = away; away {
		wait = min(wait, restockAway-rand.N(restockAway/2))
	}
	n.timer.Reset(wait)
}

func (c *Client) renewNames() {
	for _, n := range c.names {
		n.follow()
	}
}

// Mint gives names for new groups of a function, which will be born near this node. Each begins with the prefix.
func (a *Admin) Mint(ctx context.Context, function, prefix string, count int) ([]string, error) {
	return a.web.mint(ctx, a.url, function, prefix, count)
}

func (w *web) mint(ctx context.Context, base, function, prefix string, count int) ([]string, error) {
	got, err := exchange[schema.Names](repeatable(ctx), w, http.MethodPost, join(base+"/v1/names", function), schema.NamesWanted{Prefix: prefix, Count: count})
	if err == nil && len(got.Names) == 0 {
		return nil, lost(errNoNode, false)
	}
	return got.Names, err
}
