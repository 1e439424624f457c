package api

import (
	"slices"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// caller checks the socket's token again, so that one that has expired or been rotated stops working on open sockets too.
func (k *socket) caller() (identity, *call.Error) {
	k.mu.Lock()
	err := k.server.lapsed(&k.grant)
	token, g := k.token, k.grant
	k.mu.Unlock()
	if g.role != 0 {
		return k.server.identityOf(g), err
	}
	who, err := k.server.identify(token)
	if err == nil { // the token couldn't be checked when it came, and can be now
		err = k.welcome(who)
	}
	return who, err
}

func (k *socket) authenticate(token string) {
	who, err := k.server.identify(token)
	if err == nil {
		err = k.welcome(who)
	}
	if err != nil {
		k.mu.Lock()
		if k.who == nil {
			k.token = token // so that its calls are told the same cause
		}
		k.mu.Unlock()
		k.refuse(0, err)
	}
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
			delete(k.watches, r.Tag)
		}
	case r.Type == record.Health && k.server.lapsed(&k.grant) != nil:
		k.unnotified = true
		return false
	}
	return true
}
