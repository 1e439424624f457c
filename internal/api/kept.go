package api

import (
	"bytes"
	"context"
	"crypto/subtle"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/eager"
)

const (
	idleAllowed   = 5 * time.Minute // as the node's http.Server has it
	wholeWithin   = time.Second
	maxStrayBytes = 4 // of line ends after a body, which old clients send
	// maxKept is for each player. Its further connections stay with net/http, where the longest idle makes room.
	maxKept = 64
)

// A keptConn is an HTTP/1.1 connection, taken from net/http for as long as it brings only plain calls.
//
// net/http starts a goroutine for each request and has the handler wait for its answer, and those wake-ups cost more than
// the call. Here the loop reads the request, and the turn that has the answer writes it. At the first request
// of any other kind, the connection goes back, with that request unread.
type keptConn struct {
	inflow
	home      *http.Server
	opener    account
	abandoned chan struct{}
	forget    func() bool // stops waiting for the node to stop
	// free holds a token while no request is being served. Whoever has taken it owns the last three fields.
	free chan struct{}
	// atNode is set while the node has the call. Whoever clears it answers, and returns the token.
	atNode atomic.Bool

	// The inflow's reader owns these.
	strayBytes int
	partial    bool // a request has begun to come
	handsBack  bool

	payer account
	grant grant // of the last call
	reply call.Reply
}

// keep takes over the connection of a call whose body has been read, if it can. The node must then answer through it.
func (s *Server) keep(x *exchange) *keptConn {
	if k := x.kept; k != nil {
		if x.checking > 0 {
			k.listener.noteIdle(k.clientConn, false)
		}
		k.payer, k.grant = x.who.account, x.who.grant
		k.atNode.Store(true)
		return k
	}
	home, _ := x.Context().Value(http.ServerContextKey).(*http.Server)
	if home == nil || !plain(x.Request) {
		return nil
	}
	k := &keptConn{inflow: inflow{server: s}, home: home, opener: x.who.account, payer: x.who.account, grant: x.who.grant}
	if kept, conn := k.count(1), connOf(x.Request); kept <= maxKept && conn != nil && conn.listener.open.spares(max(kept-1, 0)) {
		k.clientConn, _ = takeConn(x.w)
	}
	if k.clientConn == nil {
		k.count(-1)
		return nil
	}
	x.vouched = nil
	k.free, k.abandoned = make(chan struct{}, 1), make(chan struct{})
	k.outgoing.payer = k.opener.in(&s.answers)
	k.tcp.Open(eager.Options{Direct: true, Unsent: k.outgoing.unsent})
	k.atNode.Store(true)
	k.open(k, idleAllowed)
	k.forget = context.AfterFunc(s.alive, k.abandon)
	k.begin()
	return k
}

// count changes how many kept connections the opener has, and gives that.
func (k *keptConn) count(by int64) int64 {
	if k.opener.player == nil {
		return 0
	}
	return k.opener.player.Kept.Add(by)
}

// consume takes one request, once it is whole and the last has been answered.
func (k *keptConn) consume(data []byte) (used int, slowly func()) {
	if len(k.free) == 0 || k.tcp.Waiting() > 0 {
		return 0, func() { k.stopped = !k.awaitAnswer() }
	}
	if (data[0] == '\r' || data[0] == '\n') && k.strayBytes < maxStrayBytes {
		k.strayBytes++
		return 1, nil
	}
	head := headOf(data)
	if head == nil {
		k.awaitRest(len(data) < maxPlainHeadBytes)
		return 0, nil
	}
	p := plainCalls.Get().(*plainCall)
	isPlain := p.parse(head)
	if used = len(head) + int(p.request.ContentLength); !isPlain || used > len(data) {
		p.recycle()
		k.awaitRest(isPlain)
		return 0, nil
	}
	<-k.free
	k.strayBytes, k.partial = 0, false
	arrived := k.arrival()
	k.allow(arrived, idleAllowed)
	s, x, body := k.server, &p.exchange, data[len(head):used]
	k.payer = k.asStranger()
	*x = exchange{server: s, Request: &p.request, kept: k, arrived: arrived, who: identity{account: k.payer}}
	if subtle.ConstantTimeCompare([]byte(x.token()), []byte(k.grant.token)) == 0 || !s.stands(&k.grant) {
		kept := slices.Clone(body)
		return used, func() { k.check(p, kept) }
	}
	x.who = s.identityOf(k.clientConn, k.grant, nil)
	k.serve(p, body)
	return used, nil
}

// awaitRest gives a request that may be plain a moment to come whole. Any other, or a slow one, is for net/http and its limits.
func (k *keptConn) awaitRest(mayBePlain bool) {
	if k.handsBack = !mayBePlain; k.handsBack {
		k.stopped = true
	} else if !k.partial {
		k.partial = true
		k.allow(time.Now(), wholeWithin)
	}
}

// check serves a request whose token is new to the connection. That is a stranger's until a call is admitted.
func (k *keptConn) check(p *plainCall, body []byte) {
	k.listener.noteIdle(k.clientConn, true)
	var room holding
	defer room.release()
	p.exchange.hurried = !room.resize(k.asStranger(), max(len(body)-freeBufferBytes, 0))
	k.serve(p, body)
}

func (k *keptConn) serve(p *plainCall, body []byte) {
	defer p.recycle()
	s, x := k.server, &p.exchange
	p.body.Reset(body)
	p.request.Body = &p.body
	if err := s.enter(x, &s.routes[callRoute], p.names[:]); err != nil {
		x.refuse(err)
	}
	x.release()
}

func (*keptConn) caughtUp() {}

func (k *keptConn) buffers(unread int) (account, int) { return k.opener.in(&k.server.incoming), unread }

func (k *keptConn) ended() {
	answered := k.awaitAnswer()
	k.count(-1)
	k.listener.noteIdle(k.clientConn, false)
	if k.forget() && answered && (k.handsBack || k.partial) {
		k.giveBack(k.home)
	} else {
		defer k.listener.turnstile().Enter().Leave()
		_ = k.Close()
	}
}

// awaitAnswer waits until the kernel has all of the last answer, and reports false if the node stops first.
func (k *keptConn) awaitAnswer() bool {
	select {
	case token := <-k.free:
		k.free <- token
	case <-k.abandoned:
		return false
	}
	for k.tcp.Waiting() > 0 {
		time.Sleep(time.Millisecond)
	}
	return true
}

// answer queues the node's reply.
func (k *keptConn) answer(_ uint64, reply call.Reply) {
	if k.atNode.Swap(false) {
		k.reply = reply
		k.server.outbox.add(k, len(reply.Result))
	}
}

// abandon ends the connection of a node that has stopped.
func (k *keptConn) abandon() {
	if k.atNode.Swap(false) {
		k.reply = call.Reply{Err: errStopping()}
		k.turnEnded()
	}
	k.tcp.Abort()
	close(k.abandoned)
}

func (k *keptConn) turnEnded() { k.respond(k.server.responseTo(&k.grant, &k.reply)) }

// respond answers the current request, and returns the token.
func (k *keptConn) respond(r response) {
	r, reserved := k.outgoing.fit(r, k.payer.in(&k.server.answers))
	out := buffers.Get().(*bytes.Buffer)
	defer recycle(out)
	out.Grow(512 + len(r.body))
	k.write(r.appendTo(out.AvailableBuffer()))
	k.outgoing.written(reserved)
	k.reply = call.Reply{}
	k.free <- struct{}{}
}
