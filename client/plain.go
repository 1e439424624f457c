package client

import (
	"cmp"
	"context"
	"time"

	"tagalong/internal/call"
)

// sendPlain starts an attempt over plain HTTP. It needs the link's lock.
func (l *link) sendPlain(a *attempt) {
	var ctx context.Context
	if ctx, a.abort = context.WithCancel(l.alive); a.watching {
		go l.poll(ctx, a, a.request)
		if !l.guarded {
			l.guarded = true
			go l.standSentinel()
		}
		return
	}
	ahead, started := l.lastPost, make(chan struct{})
	l.lastPost = started
	go l.post(ctx, a, a.request, ahead, started)
}

// post is a call's attempt over plain HTTP. Calls get their connections in the order sent.
func (l *link) post(ctx context.Context, a *attempt, req call.Request, ahead <-chan struct{}, started chan<- struct{}) {
	defer a.abort()
	patient, cancel := context.WithTimeout(ctx, req.Timeout)
	defer cancel()
	if ahead != nil {
		select {
		case <-ahead:
		case <-patient.Done():
		}
	}
	select {
	case l.posts <- struct{}{}:
		defer func() { <-l.posts }()
		close(started)
	case <-patient.Done():
		close(started)
		l.deliver(a.tag, call.Reply{Err: call.Errorf(Unavailable, "%s has yet to answer %d earlier calls", l.label(), maxPosts)}, nil)
		return
	}
	deadline, _ := patient.Deadline()
	req.Timeout = max(time.Until(deadline), time.Millisecond)
	l.deliver(a.tag, l.pool.web.call(ctx, l.url, &req), nil)
}

// poll is a watch's attempt over plain HTTP: a chain of reads.
func (l *link) poll(ctx context.Context, a *attempt, req call.Request) {
	defer a.abort()
	if req.Resumed { // a read under an ID that may have been used goes to the owner
		req.ID = tickAt(l.pool.web.clock.now()).id()
	}
	for {
		reply := l.pool.web.call(ctx, l.url, &req)
		if !l.deliver(a.tag, reply, nil) {
			return
		}
		req.ID, req.Watch, req.After, req.Session = "", true, reply.Version, cmp.Or(reply.Session, req.Session)
	}
}
