package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	remindEvery = time.Minute // a Client tells its entry which groups it uses
	idleSocket  = 15 * time.Second
)

// A Pool holds one socket to each entry in use, for any number of Clients with the same credentials.
// Its one timer does all their housekeeping, so an idle Client costs only memory.
//
// Locks are taken in this order: Client, Pool, link.
type Pool struct {
	web   *web
	plain bool
	alive context.Context
	stop  context.CancelFunc

	methods   methods
	allowance allowance

	mu      sync.Mutex
	links   map[string]*link // by URL
	clients []*Client
	cursor  int // of the next Client to remind
	grown   chan struct{}
}

// NewPool opens no socket until a Client needs it.
func NewPool(cfg Config) *Pool {
	p := &Pool{web: newWeb(cfg), plain: cfg.HTTP, links: map[string]*link{}, grown: make(chan struct{}, 1)}
	p.alive, p.stop = context.WithCancel(context.Background())
	p.web.tokens.renewed = func(token string) {
		for _, l := range p.allLinks() {
			l.authenticate(token)
		}
	}
	go p.keepHouse()
	return p
}

func (p *Pool) allLinks() []*link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.links))
}

// attach gives the link to an entry, and has it tell the Client its news.
func (p *Pool) attach(c *Client, entry *address, lookout bool) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	l, known := p.links[entry.url]
	if !known {
		l = newLink(p, *entry)
		p.links[entry.url] = l
	}
	if l.hold(c, lookout); !known && !p.plain {
		go l.stayConnected()
	}
	return l
}

func (p *Pool) add(c *Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.index = len(p.clients)
	p.clients = append(p.clients, c)
	if c.index&(c.index-1) == 0 { // doubled
		select {
		case p.grown <- struct{}{}:
		default:
		}
	}
}

func (p *Pool) remove(c *Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.clients[len(p.clients)-1]
	p.clients[c.index], last.index = last, c.index
	p.clients = slices.Delete(p.clients, len(p.clients)-1, len(p.clients))
}

// keepHouse takes the Clients in turn, so that their reminders are spread evenly over the minute.
func (p *Pool) keepHouse() {
	last, swept, owed := time.Now(), time.Now(), 0.0
	for pause := time.Second; ; {
		select {
		case <-p.alive.Done():
			return
		case <-p.grown:
		case <-time.After(pause):
		}
		now := time.Now()
		p.mu.Lock()
		count := len(p.clients)
		owed += float64(count) * min(1, float64(now.Sub(last))/float64(remindEvery))
		var due []*Client
		for ; owed >= 1 && count > 0; owed-- {
			p.cursor = (p.cursor + 1) % count
			due = append(due, p.clients[p.cursor])
		}
		if now.Sub(swept) >= time.Second {
			maps.DeleteFunc(p.links, func(_ string, l *link) bool { return !l.tend(now) })
			p.web.tokens.renewIfDue(p.web.clock.now())
			swept = now
		}
		p.mu.Unlock()
		for _, c := range due {
			c.remind()
		}
		last, pause = now, min(max(remindEvery/time.Duration(count+1), 20*time.Millisecond), 3*time.Second)
	}
}
