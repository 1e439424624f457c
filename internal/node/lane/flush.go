package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
	"tagalong/internal/version"
)

// flush asks a group's owner whether all that a session names has been saved, if that is what a request is for, and reports whether it is.
func (l *Lane) flush(req *call.Request, token session.Token, began time.Duration, done func(call.Reply)) bool {
	d := l.catalog.Current(req.Group.Function)
	if req.Method != call.FlushMethod || d == nil {
		return false
	}
	if !d.Manifest.Opens(req.Caller, req.Group.Name) {
		done(call.Reply{Err: call.Errorf(call.Forbidden, "player %q may call nothing on %q", req.Caller.ID, req.Group)})
		return true
	}
	if req.Watch {
		done(call.Reply{Err: call.Errorf(call.BadRequest, "%s can't be watched", call.FlushMethod)})
		return true
	}
	if l.Links.Version() < version.Fourth { // which has no sheets
		done(call.Reply{Result: []byte("{}"), Session: req.Session, Node: l.Links.Name(l.Self)})
		return true
	}
	place, full := l.takePlace(req.Group, req.Caller.Player())
	if full != nil {
		done(call.Reply{Err: full})
		return true
	}
	c := &route.Call{Group: state.GroupOf(req.Group), Op: route.Flush, Caller: req.Caller, Causal: route.Causal{Past: token.Past}}
	options := route.Options{Timeout: max(began+req.Timeout-l.Now(), 1), Route: token.Route, Eviction: req.Eviction}
	l.askOwner(req, c, options, func(a *route.Answer) {
		switch l.places.Give(place); {
		case a.Err == nil || len(token.Past.Sheets) == 0:
		case a.Err.Code == call.Timeout:
			a.Err = call.Errorf(call.SessionBehind, "writes that this session has seen at a cut-off site are yet to be saved")
		case a.Deleted:
			a.Err, a.Token = call.Errorf(call.SessionLost, "%q has been deleted, with the writes that this session has seen at a cut-off site", c.Group), token
			a.Token.Past.Sheets = nil
		}
	}, done)
	return true
}
