package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
	"tagalong/internal/version"
)

// start begins a client's call, whose time has run since began.
func (l *Lane) start(req *call.Request, began time.Duration, done func(call.Reply)) {
	token, err := l.tokens.Parse(req.Session)
	if err != nil {
		done(call.Reply{Err: call.Errorf(call.BadRequest, "%v", err)})
		return
	}
	if len(token.Past.Sheets) > 0 && l.Links.Version() < version.Fourth {
		done(call.Reply{Err: call.Errorf(call.SessionBehind, "this session has seen writes in a cluster at version %d, which %s has yet to hear of", version.Fourth, l.Links.Name(l.Self))})
		return
	}
	if l.Invoker.Allows(req.Group, req.Method, req.Caller) && !l.watchesWrite(req) {
		l.dispatch(req, token, began, done)
		return
	}
	if l.flush(req, token, began, done) {
		return
	}
	place, full := l.takePlace(req.Group, req.Caller.Player())
	if full != nil {
		done(call.Reply{Err: full})
		return
	}
	held, heldToken := *req, token // so that only this rare path puts them on the heap
	l.resolve(&held, func(err *call.Error) {
		if l.places.Give(place); err == nil {
			l.dispatch(&held, heldToken, began, done)
		} else if !l.flush(&held, heldToken, began, done) {
			l.refuse(&held, heldToken, began, err, done)
		}
	})
}

func (l *Lane) watchesWrite(req *call.Request) bool {
	if !req.Watch && !req.ReadOnly {
		return false
	}
	d := l.catalog.Current(req.Group.Function)
	return d != nil && d.Manifest.Methods[req.Method].Write
}

// resolve is the invoker's Resolve, and also refuses to watch a write, which a deploy may have turned into a read.
func (l *Lane) resolve(req *call.Request, done func(*call.Error)) {
	l.Invoker.Resolve(req.Group, req.Method, req.Caller, req.Timeout, func(err *call.Error) {
		if err != nil || !l.watchesWrite(req) {
			done(err)
			return
		}
		l.catalog.RefreshWithin(req.Timeout, func(unread *call.Error) {
			switch {
			case !l.watchesWrite(req):
				l.resolve(req, done)
			case unread != nil:
				done(call.Errorf(call.NoQuorum, "%q is a write, as far as this node knows; the root is out of reach", req.Method))
			default:
				done(route.Unwatchable(req.Method).Err)
			}
		})
	})
}

func (l *Lane) dispatch(req *call.Request, token session.Token, began time.Duration, done func(call.Reply)) {
	if closure := l.catalog.ClosureOf(req.Group.Function); closure != nil && !mutant.On("an entry takes a closed function's calls") {
		done(call.Reply{Err: closure})
		return
	}
	d := l.catalog.Current(req.Group.Function)
	readOnly := req.Watch || req.ReadOnly
	// Code that has the method as a write is later, knows that it was a read, and so refuses each attempt. No fence is needed.
	if req.Order.GivenUp && req.Order.NeverSure && !readOnly && !mutant.On("only an owner settles a read") &&
		(!l.Invoker.WasWrite(req.Group, req.Method, req.Caller) || mutant.On("an entry settles what may have been a write")) {
		done(call.Reply{Result: []byte("{}"), Node: l.Links.Name(l.Self)})
		return
	}
	writes := d.Manifest.Methods[req.Method].Write || req.Order.GivenUp && !readOnly
	c := route.Call{
		Group: state.GroupOf(req.Group), Method: req.Method, Argument: req.Argument,
		Caller: req.Caller, FunctionVersion: d.Version, Causal: route.Causal{Past: token.Past}, MayWrite: writes, Order: state.ParseOrder(&req.Order),
		Onlooker: req.Bulk && !writes, Timed: req.Timed, Attempt: route.Attempt{Arrived: began},
	}
	// Even a read gets an ID, since the owner may have a later version in which the method writes.
	if req.ID != "" {
		c.ID = state.ParseRequestID(req.ID)
	} else {
		c.ID = state.NewRequestID(l.Time.Now().UnixMilli(), l.Rand)
	}
	c.Causal.Raise = req.Raise && req.Caller.Kind != call.Player && l.Links.Version() >= version.Fourth
	// A later version of the function may have run a read's ID as a write.
	c.UsedID = req.Resumed || req.ID != "" && !req.FreshID
	// All of this node's clocks may have stood still, and only a caller's that doesn't lag would show that.
	caller := l.Time.CompareClock(req.Sent.UnixMilli(), began)
	lags := caller < 0 && !mutant.On("a caller's clock counts however it lags")
	// A write that carries a time has this node as its corroborator.
	if !writes || caller > 0 || !lags && (l.Time.DoubtAlone() == "" || mutant.On("an entry in doubt is a corroborator")) {
		c.Sent = max(req.Sent.UnixMilli(), l.Time.Now().UnixMilli())
	}
	lags = lags && !req.Sent.IsZero() && (!req.Watch || req.After == 0) // a watch keeps the time of its first read
	c.Latest = c.UsedID || !writes && (lags || req.Sent.IsZero() && !mutant.On("a read with no time trusts the node's clock"))
	if req.Watch {
		c.Watch.For, c.Watch.After, c.Watch.Shown = min(call.WatchWindow, req.Timeout*3/4), req.After, req.Shown
		c.Began = l.Links.CatalogVersion() // it may be sent later
	}
	p := passage{
		lane: l, group: c.Group, done: done, deadline: began + req.Timeout, watch: req.Watch, noStandby: req.NoStandby, noCreate: req.NoCreate,
		options: route.Options{Timeout: max(began+req.Timeout-l.Now(), 1), Route: token.Route, Writes: writes, ReadOnly: readOnly, Bulk: req.Bulk, Eviction: req.Eviction},
		latest:  c.Latest, endsSeen: token.Past.EndsSeen(),
	}
	p.unsure = req.Order.Unsure && !req.Order.GivenUp && !readOnly && l.Invoker.WasWrite(req.Group, req.Method, req.Caller)
	if req.Bulk {
		p.options.Voters = l.where.VotersForLoad()
	} else if !req.Watch {
		p.options.Due = began + l.catalog.Allowance(req.Group.Function)
	}
	if !req.NoCreate {
		p.options.Create, p.options.AtDefault = d.Manifest.Level, true
	}
	if req.Watch {
		l.watch(&p, &c, req, d.Manifest.Level)
		return
	}
	if causal := token.Past.NextVersion > 0 || token.Past.Born == 0 && d.Manifest.Level == call.Causal; causal && req.NoStandby && !l.Copies.Has(c.Group) {
		l.Copies.Expect(c.Group, token.Route, writes)
	}
	t := l.newTrip()
	t.passage, t.call = p, c
	t.call.Credential = req.Credential // a watch has none, since callers share it
	t.start()
}
