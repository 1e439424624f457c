package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/reuse"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const waitingCallBytes = 2 << 10 // beside its argument

// door puts the calls of clients and peers through the node's intake.
type door struct {
	route.Groups
	lane  *Lane
	spare reuse.Stack[arrival]
}

// An arrival is a call that waits in the intake: a client's request, or one that is routed to a voter here.
type arrival struct {
	job     intake.Job
	door    *door
	request call.Request
	done    func(call.Reply)
	routed  *route.Call
	began   time.Duration
	onReply func(call.Reply) // its reply method
}

func (l *Lane) openDoor(limits Limits) {
	l.door = &door{Groups: l.Router.Groups, lane: l}
	l.Intake = intake.New(l.door, l.Links.Name(l.Self), l.Part(limits.IntakeBytes))
	l.Intake.Slice, l.places.Limit = l.Slice, limits.InFlight
	l.places.Share("calls in flight", l.Share)
	l.Router.Groups, l.Runner = l.door, chargedRunner{l.Runner, l}
}

// Now implements intake.Node.
func (d *door) Now() time.Duration { return d.lane.Now() }

// Time implements intake.Node.
func (d *door) Time() time.Time { return d.lane.Time.Now() }

// Settle implements intake.Node.
func (d *door) Settle() {
	d.lane.Drain()
	d.lane.Arrive()
}

// takePlace counts a client's call that must wait for another node. Whoever gets no refusal gives the claim back.
func (l *Lane) takePlace(group call.Group, player string) (intake.Claim, *call.Error) {
	claim := intake.ClaimOf(group, player, 1)
	if !l.places.Take(claim) {
		return claim, call.Errorf(call.Overloaded, "%s has no place for another call to %q: %d are waiting for answers", l.Links.Name(l.Self), group, l.places.Used())
	}
	return claim, nil
}

// Call takes a client's call, whose Timeout is set.
func (l *Lane) Call(req *call.Request, done func(call.Reply)) {
	a, arrived := l.door.newArrival(), l.Now()-req.Waited
	a.request, a.done = *req, done
	a.job = intake.Job{Work: a, Source: intake.Client, Group: req.Group, Bytes: waitingCallBytes, Arrived: arrived, Deadline: arrived + req.Timeout}
	a.job.Player, a.job.Eviction = req.Caller.Player(), req.Eviction
	if req.Bulk || req.Resumed { // it goes behind players' calls, and a queue of its kind is no overload
		a.job.Source = intake.OutboxMessage
	}
	if group := l.coldGroup(req.Group); group != "" {
		l.Table.Prefetch(group, a.job.Deadline, func() { l.Intake.Add(&a.job) })
	} else {
		l.Intake.Add(&a.job)
	}
}

// Serve implements route.Groups. What finishes work already begun doesn't wait: pushes, publications, and this node's own admitted calls.
func (d *door) Serve(c *route.Call) {
	source := intake.Peer
	if c.Op == route.Deliver || c.Op == route.Seat || c.Lazy && (c.Op == route.Import || c.Op == route.Export || c.Op == route.Hold) { // those are in bulk
		source = intake.OutboxMessage
	} else if c.Op != route.Invoke || c.Entry == d.lane.Self || c.Group.System() && !asksDirectory(c) {
		d.Groups.Serve(c)
		return
	}
	a := d.newArrival()
	a.routed = c
	a.job = intake.Job{
		Work: a, Source: source, Group: c.Group.Public(), Player: c.Player(), Bytes: waitingCallBytes + c.Bytes(),
		Arrived: c.Arrived, Deadline: c.Arrived + c.Timeout,
	}
	if l := d.lane; l.Table.Cold(c.Group) {
		l.Table.Prefetch(c.Group, a.job.Deadline, func() { l.Intake.Add(&a.job) })
	} else {
		l.Intake.Add(&a.job)
	}
}

// asksDirectory is true of a birth or a lookup, which is new work: it waits its turn, and may be refused or outlast its caller.
func asksDirectory(c *route.Call) bool {
	return (c.Method == directory.Birth || c.Method == directory.Get) && c.Group.Public().Function == directory.ShardFunction
}

// coldGroup gives the name of a group whose voter, if it has one here, should be prefetched, and otherwise "".
func (l *Lane) coldGroup(public call.Group) state.Group {
	if l.Table.Prefetcher == nil || !l.Table.Prefetcher.Slow() { // which spares a usual call the name's allocation
		return ""
	}
	if group := state.GroupOf(public); l.Table.Cold(group) && !l.Copies.Has(group) {
		return group
	}
	return ""
}

func (d *door) newArrival() *arrival {
	a := d.spare.Take()
	if a.door == nil {
		a.door, a.onReply = d, a.reply
	}
	return a
}

func (a *arrival) release() {
	*a = arrival{door: a.door, onReply: a.onReply}
	a.door.spare.Put(a)
}

// Start implements intake.Work.
func (a *arrival) Start() {
	if a.routed != nil {
		a.door.Groups.Serve(a.routed)
		a.release()
		return
	}
	request := a.request // the reply may come, and the arrival be used again, before start returns
	a.began = a.door.Now()
	a.door.lane.start(&request, a.job.Arrived, a.onReply)
}

func (a *arrival) reply(reply call.Reply) {
	if l := a.door.lane; !a.request.Watch && !a.request.Bulk && !a.request.Resumed {
		reply.Allowance = l.catalog.Allowance(a.request.Group.Function)
		l.Intake.Answered(a.request.Waited + a.door.Now() - a.began - (reply.Allowance - call.UsualAllowance)) // the intake judges all by the usual
	}
	l, done := a.door.lane, a.done
	a.release()
	l.answer(done, &reply)
}

// Refuse implements intake.Work.
func (a *arrival) Refuse(err *call.Error) {
	switch router := a.door.lane.Router; {
	case a.routed == nil:
		a.door.lane.answer(a.done, &call.Reply{Err: err})
	case err.Code == call.Timeout: // the entry's own clock decides that
		router.Answer(a.routed, &route.Answer{Outcome: route.Again, Err: err})
	default:
		router.Answer(a.routed, &route.Answer{Err: err})
	}
	a.release()
}
