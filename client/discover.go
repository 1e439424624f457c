package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// searchEvery is the least time between two searches of a Client that has lost all its entries.
const searchEvery = time.Second

// A finder is what a dialled Client needs to find entries again, in a cluster whose nodes may all have changed.
type finder struct {
	seeds     []string
	query     string // of its last move
	nextTime  time.Time
	overruled bool // the program has named the entries itself
}

// Dial makes a Client with sockets of its own. It starts near the first of the nodes to answer; [Client.MoveTo] finds the nearest.
// With the admin token, which a stolen edge must never see, it uses only the nodes at the given URLs.
func Dial(ctx context.Context, cfg Config, urls ...string) (*Client, error) {
	pool := NewPool(cfg)
	entries, err := pool.discover(ctx, urls, "")
	if err != nil {
		pool.Close()
		return nil, err
	}
	c := pool.NewClient(Options{Entries: entries})
	c.mu.Lock()
	defer c.unlock()
	c.ownsPool, c.finder = true, &finder{seeds: slices.Clone(urls)}
	return c, nil
}

// MoveTo attaches the Client to the entries nearest a position. Each use is one HTTP request, so call it every hundred metres or so.
// With the admin token it chooses only among the nodes that the Client was given.
func (c *Client) MoveTo(ctx context.Context, lat, lon float64) error {
	query := fmt.Sprintf("?lat=%f&lon=%f", lat, lon)
	c.mu.Lock()
	if c.finder != nil {
		c.finder.query = query
	}
	urls := c.knownURLs()
	c.unlock()
	return c.search(ctx, urls, query)
}

func (c *Client) search(ctx context.Context, urls []string, query string) error {
	entries, err := c.pool.discover(ctx, urls, query)
	if err == nil {
		c.setEntries(entries, false)
	}
	return err
}

func (c *Client) knownURLs() []string {
	if c.finder == nil {
		return c.entryURLs()
	}
	return append(c.entryURLs(), c.finder.seeds...)
}

// entryURLs puts home first.
func (c *Client) entryURLs() (urls []string) {
	if c.home != nil {
		urls = append(urls, c.home.url)
	}
	for _, r := range c.routes {
		if r != c.home {
			urls = append(urls, r.url)
		}
	}
	return urls
}

// searchIfLost asks for other entries if none can be reached. Each failure to reconnect leads here again.
func (c *Client) searchIfLost() {
	f := c.finder
	if f == nil || f.overruled || time.Now().Before(f.nextTime) || slices.ContainsFunc(c.routes, func(r *route) bool { return c.condition(r) != unreached }) {
		return
	}
	f.nextTime = time.Now().Add(searchEvery)
	go c.search(c.pool.alive, f.seeds, f.query) //nolint:errcheck // calls report that no entry is in reach
}

// among keeps the entries that are at the given URLs, and adds the other URLs behind them, first the one that has answered.
func among(found []Entry, answered string, urls []string) (entries []Entry) {
	for _, url := range slices.Concat([]string{answered}, urls) {
		found = append(found, Entry{URL: url})
	}
	for _, e := range found {
		same := func(url string) bool { return strings.TrimSuffix(url, "/") == strings.TrimSuffix(e.URL, "/") }
		if slices.ContainsFunc(urls, same) && !slices.ContainsFunc(entries, func(kept Entry) bool { return same(kept.URL) }) {
			entries = append(entries, e)
		}
	}
	return entries
}

// discover asks one node after another for entries, without waiting long for any.
func (p *Pool) discover(ctx context.Context, urls []string, query string) ([]Entry, error) {
	const headStart = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, 2*connectWithin)
	defer cancel()
	type outcome struct {
		schema.Entries
		url string
		err error
	}
	outcomes := make(chan outcome, len(urls))
	var failure error = call.Errorf(BadRequest, "no node's URL was given")
	for asked, failed := 0, 0; failed < len(urls); {
		var impatient <-chan time.Time
		if asked < len(urls) {
			go func(url string) {
				found, err := exchange[schema.Entries](ctx, p.web, http.MethodGet, strings.TrimSuffix(url, "/")+"/v1/entries"+query, nil)
				if err == nil && len(found.Entries) == 0 {
					err = call.Errorf(NoQuorum, "%s knows no entries yet", url)
				}
				outcomes <- outcome{found, url, err}
			}(urls[asked])
			asked, impatient = asked+1, time.After(headStart)
		}
		select {
		case <-impatient:
		case o := <-outcomes:
			if o.err == nil {
				p.web.clock.set(o.Time)
				if token, _ := p.web.tokens.get(ctx); !roams(token) {
					return among(o.Entries.Entries, o.url, urls), nil
				}
				return o.Entries.Entries, nil
			}
			failed, failure = failed+1, o.err
		}
	}
	return nil, failure
}
