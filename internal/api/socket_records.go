package api

import (
	"slices"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// handle acts on a message's records: at once for those that need no turn, and in one turn for the rest.
func (k *socket) handle(message []byte) (err error) {
	s := k.server
	var work []func(service.Node)
	who, refusal := k.caller()
	var r record.Record
	arrived := time.Now()
	for len(message) > 0 {
		if message, err = r.Parse(message); err != nil {
			break
		}
		var next func(service.Node)
		switch {
		case r.Type == record.Auth:
			k.authenticate(r.Token)
			who, refusal = k.caller()
		case r.Type == record.Ping:
			k.send(record.Record{Type: record.Pong, Tag: r.Tag, Time: s.now().UnixMilli()})
		case r.Type == record.Cancel:
			k.cancelWatch(r.Tag)
		case r.Type == record.Observe:
			k.observe(r.Node)
		case refusal != nil:
			if r.Type == record.Call || r.Type == record.Watch {
				k.refuse(r.Tag, refusal)
			}
		case r.Type == record.Call:
			next = k.call(&who, r.Tag, &r.Request, arrived)
		case r.Type == record.Watch:
			next = k.watch(who, r.Tag, r.Request)
		case r.Type == record.Approach:
			next = s.approach(who, r.Request, r.Arriving)
		}
		if next != nil {
			work = append(work, next)
		}
	}
	k.flush()
	if len(work) > 0 {
		s.inTurn(func(n service.Node) {
			for _, f := range work {
				f(n)
			}
		})
	}
	return err
}

func (k *socket) refuse(tag uint64, err *call.Error) {
	k.send(record.Answer(tag, call.Reply{Err: err}))
}

// caller checks the socket's token afresh, so that one that has expired or been rotated stops working on open sockets too.
func (k *socket) caller() (identity, *call.Error) {
	k.mu.Lock()
	token, bound := k.token, k.who
	k.mu.Unlock()
	who, err := k.server.identify(token)
	if err == nil && bound == nil {
		// The token couldn't be checked when it came, and can be now.
		err = k.welcome(token, who)
	}
	return who, err
}

func (k *socket) authenticate(token string) {
	who, err := k.server.identify(token)
	if err == nil {
		err = k.welcome(token, who)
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

func (k *socket) welcome(token string, who identity) *call.Error {
	s := k.server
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
		k.who = &who
	} else if k.who.Caller != who.Caller {
		return call.Errorf(call.Forbidden, "a socket serves one caller: open another")
	}
	k.token = token
	welcome := record.Record{Type: record.Welcome, Node: s.cfg.Self.Name, Time: s.now().UnixMilli()}
	if !who.expires.IsZero() {
		welcome.Expires = who.expires.UnixMilli()
	}
	k.sendLocked(&welcome)
	if first {
		for _, node := range append(slices.Clip(k.observed), s.cfg.Self.Name) {
			k.tellIfSilent(node)
		}
	}
	return nil
}

func (k *socket) call(who *identity, tag uint64, req *call.Request, arrived time.Time) func(service.Node) {
	c := k.server.newCall(req, arrived)
	c.client, c.tag = k, tag
	if err := k.server.admit(&c.ticket, who, socketCallBytes); err != nil {
		c.answer(call.Reply{Err: err})
		return nil
	}
	return c.start
}

func (k *socket) answer(tag uint64, reply call.Reply) { k.send(record.Answer(tag, reply)) }
