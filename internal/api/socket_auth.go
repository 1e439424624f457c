package api

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// renewalWait is how long the check of a renewal may hold up records that the last token is still good for.
const renewalWait = 2 * time.Second

// caller checks the socket's token again, so that one that has expired or been rotated stops working on open sockets too.
func (k *socket) caller(patience time.Duration) (identity, *call.Error) {
	k.mu.Lock()
	err := k.server.lapsed(&k.grant)
	k.setStanding(k.who != nil && err == nil)
	token, g, had := k.token, k.grant, k.payer(nil).player
	k.mu.Unlock()
	if g.role != 0 && (err == nil || g.renewal == "") {
		return k.server.identityOf(k.clientConn, g, had), err
	}
	return k.present(cmp.Or(g.renewal, token), patience) // it couldn't be checked when it came, and perhaps can be now
}

func (k *socket) authenticate(token string, wait time.Duration) *call.Error {
	k.mu.Lock()
	if k.server.stands(&k.grant) {
		wait = min(wait, renewalWait)
	}
	k.mu.Unlock()
	_, err := k.present(token, wait)
	if err != nil {
		k.refuse(0, err)
	}
	return err
}

// present has the socket go by a token, or keeps the token for another try.
func (k *socket) present(token string, wait time.Duration) (identity, *call.Error) {
	who, err := k.server.identify(k.clientConn, token, time.Now().Add(wait))
	if err == nil {
		err = k.welcome(who)
	}
	if err != nil && !k.review() { // what it has sent may hold many more tokens, and nothing that could be served
		k.stopped = k.stopped || k.tcp.HungUp() || time.Since(k.server.started) > k.deadline
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case err == nil:
	case k.who == nil:
		k.token = token // so that its calls are told the same cause
	case err.Code == call.NoQuorum && len(token) <= strangerMessageBytes:
		k.grant.renewal = token
	case token == k.grant.renewal:
		k.grant.renewal = ""
	}
	return who, err
}

func (k *socket) welcome(who identity) *call.Error {
	s := k.server
	if err := who.mayEnter(callers); err != nil {
		return err
	}
	if _, err := s.catalog(time.Minute); err != nil && s.known.Load() == nil { // for the clock
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	first := k.who == nil
	if first {
		if err := k.takeShare(who.account); err != nil {
			return err
		}
		k.who, k.token = &who, ""
	} else if k.who.Caller != who.Caller {
		return call.Errorf(call.Forbidden, "a socket serves one caller: open another")
	}
	k.grant = who.grant
	k.setStanding(true)
	welcome := record.Record{Type: record.Welcome, Node: s.cfg.Self.Name, Time: s.now().UnixMilli()}
	if !who.expires.IsZero() {
		welcome.Expires = who.expires.Add(-time.Duration(s.lag.Load())).UnixMilli() // by the time that it tells
	}
	k.sendLocked(&welcome)
	for _, node := range append(slices.Clip(k.observed), s.cfg.Self.Name) {
		if k.unnotified {
			k.tell(node)
		} else if first {
			k.tellIfSilent(node)
		}
	}
	if first || k.unnotified {
		k.tellDiversion()
	}
	k.unnotified = false
	return nil
}

// review reports whether the socket's token is still good.
func (k *socket) review() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.setStanding(k.server.stands(&k.grant) || k.standing && k.server.lapsed(&k.grant) == nil)
	return k.standing
}

// setStanding has a socket with no good token make room as any stranger does. It needs the socket's lock.
func (k *socket) setStanding(standing bool) {
	if standing != k.standing && !k.closed {
		k.standing = standing
		k.listener.noteIdle(k.clientConn, !standing)
	}
}

// reviewSockets doesn't wait for the sockets of an ended credential to speak. Those of players, who have few each, are dearer to check.
func (s *Server) reviewSockets() {
	for _, k := range s.sockets.list() {
		k.mu.Lock()
		credential := k.grant.role&(admin|gameServer) != 0
		k.mu.Unlock()
		if credential {
			k.review()
		}
	}
}

// screen leaves of a record what the socket's latest token may see, and reports whether anything is left. It needs the socket's lock.
func (k *socket) screen(r *record.Record) bool {
	switch {
	case r.Type == record.Result || r.Type == record.Delta || r.Type == record.Error && r.Tag != 0:
		if k.server.screen(&k.grant, &r.Reply) {
			r.Type = record.Error
			k.dropWatch(r.Tag)
		}
	case (r.Type == record.Health || r.Type == record.Divert) && k.server.lapsed(&k.grant) != nil:
		k.unnotified = true
		return false
	case r.Type == record.Divert:
		k.diverted = r.Diverted
	}
	return true
}

func (k *socket) takeShare(who account) *call.Error {
	if who.player != nil {
		if held := who.player.Held.Load() / playerSocketBytes; !k.server.idle.spares(held) || !k.listener.open.spares(held) {
			return call.Errorf(call.Overloaded, "node %s keeps its last sockets for players that have none", k.server.cfg.Self.Name)
		}
	}
	return who.takeShare(playerSocketBytes)
}
