package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// Dial makes a Client with sockets of its own. It starts at the first of the nodes to answer; [Client.MoveTo] finds the nearest.
func Dial(ctx context.Context, cfg Config, urls ...string) (*Client, error) {
	pool := NewPool(cfg)
	entries, err := pool.discover(ctx, urls, "")
	if err != nil {
		pool.Close()
		return nil, err
	}
	c := pool.NewClient(Options{Entries: entries})
	c.ownsPool = true
	return c, nil
}

// MoveTo attaches the Client to the entries nearest a position. Each use is one HTTP request, so call it every hundred metres or so.
func (c *Client) MoveTo(ctx context.Context, lat, lon float64) error {
	c.mu.Lock()
	var urls []string
	if c.home != nil {
		urls = append(urls, c.home.url)
	}
	for _, r := range c.routes {
		if r != c.home {
			urls = append(urls, r.url)
		}
	}
	c.unlock()
	entries, err := c.pool.discover(ctx, urls, fmt.Sprintf("?lat=%f&lon=%f", lat, lon))
	if err == nil {
		c.SetEntries(entries...)
	}
	return err
}

// discover asks one node after another for entries, without waiting long for any.
func (p *Pool) discover(ctx context.Context, urls []string, query string) ([]Entry, error) {
	const headStart = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, 2*connectWithin)
	defer cancel()
	type outcome struct {
		schema.Entries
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
				outcomes <- outcome{found, err}
			}(urls[asked])
			asked, impatient = asked+1, time.After(headStart)
		}
		select {
		case <-impatient:
		case o := <-outcomes:
			if o.err == nil {
				p.web.clock.set(o.Time)
				return o.Entries.Entries, nil
			}
			failed, failure = failed+1, o.err
		}
	}
	return nil, failure
}
