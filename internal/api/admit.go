package api

import (
	"cmp"
	"strings"
	"time"
	"unicode/utf8"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// Only the node's intake refuses calls for want of time. Work that can wait is put off while the node is this far behind.
const maxBacklog = 100 * time.Millisecond

// A ticket is an admitted call's claim on the node, until finish.
type ticket struct {
	call.Request
	account     account
	bytes       int // zero unless admitted
	arrived     time.Time
	allowance   *players.Allowance // set while the call may create a group at a player's cost
	asksLate    bool               // for a birth: only once it has found its group absent
	sampled     bool               // it is timed for the metrics
	traceParent string             // a server's, in the form of W3C Trace Context
	wantsTiming bool
	evicted     bool
}

// admit makes every check that needs no turn. Whatever it says, finish must follow.
func (s *Server) admit(t *ticket, who *identity, overhead int) *call.Error {
	if t.Caller, t.Credential, t.account = who.Caller, who.credential, who.on(nil); t.Watch { // each is evicted alone, and its connection stays
		t.account = t.account.in(&s.watching)
	}
	// Calls aren't admitted in the order of their arrival, and an allowance that went back in time would earn it twice.
	if err := cmp.Or(schema.FitSession(&t.Request, func() *call.Error { return who.player.Spend(time.Now()) }), checkRequest(&t.Request), s.unconfirmed(&who.grant)); err != nil {
		return err
	}
	if t.Sent.IsZero() && t.FreshID {
		t.Sent, _ = schema.TimeOfID(t.ID)
	}
	if t.Caller.Kind == call.Player {
		now := time.Now()
		date := s.withLag(s.onClusterClock(now))
		if err := cmp.Or(players.CheckRequestID(t.ID, date), who.player.Spend(now), s.lockout(t.Caller)); err != nil {
			return err
		}
		t.Order.Stops = players.LimitStops(t.Order.Stops, date)
		// A held read would keep a birth for seconds, and its group nearly always exists.
		if t.allowance = who.player; t.asksLate {
			t.NoCreate = true
		} else {
			t.allowance.Begin(&t.Request, now)
		}
	}
	bytes := overhead + len(t.Argument) + len(t.Session) + len(t.ID) + len(t.Shown)
	for _, earlier := range t.Order.After {
		bytes += len(earlier.ID)
	}
	for _, id := range t.Order.Stops {
		bytes += len(id)
	}
	if err := t.account.take(bytes); err != nil {
		return err
	}
	t.bytes = bytes
	return nil
}

// finish releases a ticket and counts its outcome.
func (s *Server) finish(t *ticket, reply *call.Reply) {
	took := time.Since(t.arrived)
	now := t.arrived.Add(took)
	t.account.give(t.bytes)
	reply.Sole = t.Sole()
	if err := reply.Err; err != nil && err.Code == call.Unauthenticated && t.Credential.IsPlayers() {
		// The owner knew only the signer, and its later settings may take the token under another. Screening gives the 401, if one is due.
		s.rules().keys.Doubt()
		reply.Err = &call.Error{Code: call.NoQuorum, Detail: "the players' settings, keys or bans have changed since the token was checked: call again", MaybeApplied: err.MaybeApplied}
	}
	if t.allowance != nil {
		t.allowance.End(&t.Request, reply, now)
	}
	if t.Timed {
		reply.Timing.Queue = max(reply.Timing.Queue+took-reply.Timing.Total(), 0) // what the node hasn't seen was spent waiting here
	}
	if t.sampled {
		s.meter.countParts(&reply.Timing)
	}
	if !t.Watch {
		s.observe(t, reply, took, now)
	}
	if !t.wantsTiming {
		reply.Timing = call.Timing{}
	}
}

// observe shows operators a call that has ended.
func (s *Server) observe(t *ticket, reply *call.Reply, took time.Duration, now time.Time) {
	date, late := s.onClusterClock(now), !t.Bulk && took > cmp.Or(reply.Allowance, call.UsualAllowance)
	if s.meter.count(reply, took, date, t.Bulk, late); late || reply.Err != nil {
		s.calls.Add(&t.Request, reply, took, date)
	}
	if s.cfg.Traces != nil && (t.traceParent != "" || t.sampled) {
		s.cfg.Traces.Offer(&t.Request, reply, t.arrived, took, t.traceParent)
	}
}

func checkRequest(req *call.Request) *call.Error {
	if err := checkGroup(req.Group); err != nil {
		return err
	}
	if err := checkName("method", req.Method); err != nil {
		return err
	}
	switch {
	case strings.HasPrefix(req.Method, "$") && req.Method != call.FlushMethod:
		return call.Errorf(call.NotFound, "function %q has no method %q", req.Group.Function, req.Method)
	case len(req.ID) > call.MaxRequestIDBytes:
		return errTooLarge("request ID", call.MaxRequestIDBytes)
	case len(req.Session) > schema.MaxSessionBytes:
		return errTooLarge("session", schema.MaxSessionBytes)
	case len(req.Argument) > call.MaxArgumentBytes:
		return errTooLarge("argument", call.MaxArgumentBytes)
	}
	return nil
}

func checkGroup(group call.Group) *call.Error {
	if err := checkFunction(group.Function); err != nil {
		return err
	}
	return checkName("group", group.Name)
}

// checkFunction keeps the platform's own functions out of reach.
func checkFunction(name string) *call.Error {
	if err := checkName("function", name); err != nil {
		return err
	}
	if strings.HasPrefix(name, "$") {
		return call.Errorf(call.NotFound, `there is no function %q: names that start with "$" are reserved`, name)
	}
	return nil
}

func checkName(what, name string) *call.Error {
	switch {
	case name == "":
		return call.Errorf(call.BadRequest, "the %s's name is empty", what)
	case len(name) > call.MaxNameBytes:
		return call.Errorf(call.BadRequest, "the %s's name is longer than %d bytes", what, call.MaxNameBytes)
	case !utf8.ValidString(name):
		return call.Errorf(call.BadRequest, "the %s's name %q is not UTF-8", what, name)
	}
	return nil
}

func errTooLarge(what string, limit int) *call.Error {
	return call.Errorf(call.TooLarge, "the %s is larger than %d bytes", what, limit)
}
