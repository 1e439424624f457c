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
func (k *socket) caller() (identity, *call.Error) {
	k.mu.Lock()
	err := k.server.lapsed(&k.grant)
	token, g, had := k.token, k.grant, k.payer(nil).player
	k.mu.Unlock()
	if g.role != 0 && (err == nil || g.renewal == "") {
		return k.server.identityOf(g, had), err
	}
	return k.present(cmp.Or(g.renewal, token), call.DefaultTimeout) // it couldn't be checked when it came, and perhaps can be now
}

func (k *socket) authenticate(token string) {
	wait := call.DefaultTimeout
	k.mu.Lock()
	if k.server.stands(&k.grant) {
		wait = renewalWait
	}
	k.mu.Unlock()
	if _, err := k.present(token, wait); err != nil {
		k.refuse(0, err)
	}
}

// present has the socket go by a token, or keeps the token for another try.
func (k *socket) present(token string, wait time.Duration) (identity, *call.Error) {
	who, err := k.server.identify(token, time.Now().Add(wait))
	if err == nil {
		err = k.welcome(who)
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
		if err := who.takeShare(playerSocketBytes); err != nil {
			return err
		}
		k.who, k.token = &who, ""
		k.listener.noteIdle(k.clientConn, false)
	} else if k.who.Caller != who.Caller {
		return call.Errorf(call.Forbidden, "a socket serves one caller: open another")
	}
	k.grant = who.grant
	welcome := record.Record{Type: record.Welcome, Node: s.cfg.Self.Name, Time: s.now().UnixMilli()}
	if !who.expires.IsZero() {
		welcome.Expires = who.expires.UnixMilli()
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

// screen leaves of a record what the socket's latest token may see, and reports whether anything is left. It needs the socket's lock.
func (k *socket) screen(r *record.Record) bool {
	switch {
	case r.Type == record.Result || r.Type == record.Error && r.Tag != 0:
		if k.server.screen(&k.grant, &r.Reply) {
			r.Type = record.Error
			k.dropWatch(r.Tag)
		}
	case (r.Type == record.Health || r.Type == record.Divert) && k.server.lapsed(&k.grant) != nil:
		k.unnotified = true
		return false
	}
	return true
}
