package stage

import (
	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
)

// AnswerTo makes a call with no session.
func (l *Loaded) AnswerTo(entry *sim.Machine, g call.Group, method string) (reply call.Reply) {
	l.Send(entry, call.Request{Group: g, Method: method, Argument: []byte(`{"key":"n","n":1}`)}, func(r call.Reply) { reply = r })
	if l.Pass(300 * ms); reply.Node == "" || reply.Err != nil {
		l.Failf("%s at %s gets %+v", method, entry.Name, reply)
	}
	return reply
}
