package api

import (
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// handle acts on a message's records: at once for those that need no turn, and in the next turn for the rest.
// No check of a token may wait for longer than the patience, nor any after the first Auth.
func (k *socket) handle(message []byte, arrived time.Time, patience time.Duration) (err error) {
	s := k.server
	who, refusal := k.caller(patience)
	var r record.Record
	for len(message) > 0 && !k.stopped {
		if message, err = r.Parse(message); err != nil {
			break
		}
		var next func(service.Node)
		switch {
		case r.Type == record.Auth:
			k.agree(&r)
			if refusal = k.authenticate(r.Token, patience); k.who != nil {
				who, refusal = k.caller(0)
			}
			patience = 0
		case r.Type == record.Ping:
			k.send(s.pong(r.Tag))
		case r.Type == record.Cancel:
			k.cancelWatch(r.Tag)
		case r.Type == record.Observe:
			k.observe(r.Node)
		case r.Type == record.Lookout:
			k.setLookout(r.IsLookout)
		case refusal != nil:
			if r.Type == record.Call || r.Type == record.Watch {
				k.send(record.Answer(r.Tag, call.Reply{Err: refusal, Sole: r.Type == record.Watch || r.Request.Sole()}))
			}
		case r.Type == record.Call:
			next = k.call(&who, r.Tag, &r.Request, arrived)
		case r.Type == record.Watch:
			next = k.watch(who, r.Tag, r.Request)
		case r.Type == record.Approach:
			next = s.approach(&who, &r.Request, r.Arriving)
		}
		if next != nil {
			s.post(next)
		}
	}
	return err
}

// refuse is for what changes no state.
func (k *socket) refuse(tag uint64, err *call.Error) {
	k.send(record.Answer(tag, call.Reply{Err: err, Sole: true}))
}

func (k *socket) call(who *identity, tag uint64, req *call.Request, arrived time.Time) func(service.Node) {
	c := k.server.newCall(req, arrived)
	c.client, c.tag = k, tag
	if err := k.server.admit(&c.ticket, who, socketOverhead(&c.Request)); err != nil {
		c.answer(call.Reply{Err: err})
		return nil
	}
	return c.start
}

func (k *socket) answer(tag uint64, reply call.Reply) { k.send(record.Answer(tag, reply)) }
