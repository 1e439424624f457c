package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// Only a regional may ask other nodes for what an operator wants, so an edge passes such a request to one, with its token.

const (
	regionalsDialed = 5
	dialRegionalFor = 2 * time.Second

	askRegionalEvery = 2 * time.Second
	silentAnswers    = 3 // in a row
)

// dialRegional prefers the regional that has just answered for the root, since another may be cut off from it.
// Failing that, it spreads requests over those that are up, those of this metro first.
func (l *life) dialRegional(ctx context.Context) (net.Conn, error) {
	var down []string
	var rootOwner member.ID
	regionals, failure := api.Look(ctx, l.api, func(n service.Node) []member.Member {
		down, rootOwner = n.Status().Down, l.node.RootOwner()
		return slices.DeleteFunc(slices.Clone(n.Members()), func(m member.Member) bool { return m.Kind != member.Regional || m.Standing == member.Removed })
	})
	if failure != nil {
		return nil, failure
	}
	rank := func(m member.Member) int {
		switch {
		case slices.Contains(down, m.Name):
			return 2
		case member.IDOf(m.Name) == rootOwner:
			return -1
		case m.Metro != l.cfg.Self.Metro:
			return 1
		}
		return 0
	}
	rand.Shuffle(len(regionals), func(i, j int) { regionals[i], regionals[j] = regionals[j], regionals[i] })
	slices.SortStableFunc(regionals, func(a, b member.Member) int { return cmp.Compare(rank(a), rank(b)) })
	last := errors.New("it knows of none")
	for _, m := range regionals[:min(len(regionals), regionalsDialed)] {
		dialing, cancel := context.WithTimeout(ctx, dialRegionalFor)
		conn, err := l.network.DialRegional(dialing, m.Name, m.Address)
		if cancel(); err == nil {
			go l.closeIfSilent(ctx, m.Name, conn)
			return conn, nil
		}
		if last = fmt.Errorf("%s: %w", m.Name, err); ctx.Err() != nil {
			break // or the next would be blamed
		}
	}
	return nil, last
}

// closeIfSilent keeps a request from waiting for ever. It may rightly take minutes, a paused node's kernel keeps its connections open,
// and the operator's client sees only that this edge is well.
func (l *life) closeIfSilent(ctx context.Context, regional string, conn net.Conn) {
	for silences := 0; silences < silentAnswers; {
		if !sleep(ctx, askRegionalEvery) {
			return
		}
		silences++
		if _, failure := l.ask(ctx, regional, question{Serial: true}); failure == nil {
			silences = 0
		}
	}
	l.cfg.Log.Warn("giving up a request that was passed to a regional, which has fallen silent", "regional", regional)
	_ = conn.Close()
}

// passedRequests is a net.Listener for the connections on which edges pass requests to this regional.
type passedRequests struct {
	net.Listener // the peers', for its address
	conns        chan net.Conn
	open         context.Context
	close        context.CancelFunc
}

func newPassedRequests(peers net.Listener) *passedRequests {
	open, cancel := context.WithCancel(context.Background())
	return &passedRequests{peers, make(chan net.Conn), open, cancel}
}

func (p *passedRequests) add(conn net.Conn) {
	select {
	case p.conns <- conn:
	case <-p.open.Done():
		_ = conn.Close()
	}
}

func (p *passedRequests) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *passedRequests) Close() error {
	p.close()
	return nil
}
