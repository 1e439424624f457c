package node

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/reuse"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const waitingCallBytes = 2 << 10 // beside its argument

// door puts the calls of clients and peers through the node's intake.
type door struct {
	route.Groups
	node  *Node
	spare reuse.Stack[arrival]
}

// An arrival is a call that waits in the intake: a client's request, or one that is routed to a seat here.
type arrival struct {
	job     intake.Job
	door    *door
	request call.Request
	done    func(call.Reply)
	routed  *route.Call
	began   time.Duration
	onReply func(call.Reply) // its reply method
}

func (n *Node) openDoor() {
	n.door = &door{Groups: n.router.Groups, node: n}
	n.intake = intake.New(n.door, n.config.Self.Name, n.config.intakeBytes())
	n.places.Limit = n.config.inFlight()
	n.router.Groups, n.mesh.Runner = n.door, chargedRunner{n.mesh.Runner, n.intake}
}

// Now implements intake.Node.
func (d *door) Now() time.Duration { return d.node.mesh.Now() }

// Time implements intake.Node.
func (d *door) Time() time.Time { return d.node.Time() }

// Settle implements intake.Node.
func (d *door) Settle() {
	d.node.mesh.Drain()
	d.node.mesh.Arrive()
}

// takePlace counts a client's call that must wait for another node. Whoever gets no refusal gives the claim back.
func (n *Node) takePlace(group call.Group, player string) (intake.Claim, *call.Error) {
	claim := intake.ClaimOf(group, player, 1)
	if !n.places.Take(claim) {
		return claim, call.Errorf(call.Overloaded, "%s has no place for another call to %q: %d are waiting for answers", n.config.Self.Name, group, n.places.Used())
	}
	return claim, nil
}

// Call implements service.Node.
func (n *Node) Call(req call.Request, done func(call.Reply)) {
	n.calls++
	n.mesh.Arrive()
	if err := check(&req); err != nil {
		done(call.Reply{Err: err})
		return
	}
	if barred := n.catalog.Barred(); barred != "" {
		done(call.Reply{Err: call.Errorf(call.NoQuorum, "%s", barred)})
		return
	}
	a, arrived := n.door.newArrival(), n.mesh.Now()-req.Waited
	a.request, a.done = req, done
	a.job = intake.Job{Work: a, Source: intake.Client, Group: req.Group, Bytes: waitingCallBytes, Arrived: arrived, Deadline: arrived + req.Timeout}
	a.job.Player = req.Caller.Player()
	if req.Bulk { // it goes behind players' calls, and a queue of its kind is no overload
		a.job.Source = intake.Letter
		if a.job.Player == "" { // or any player could keep the node from diverting
			n.mesh.Health.NoteBulk()
		}
	}
	if group := n.coldGroup(req.Group); group != "" {
		n.table.Prefetch(group, func() { n.intake.Add(&a.job) })
	} else {
		n.intake.Add(&a.job)
	}
}

// Serve implements route.Groups. What finishes work already begun doesn't wait: pushes, the directory, and this node's own admitted calls.
func (d *door) Serve(c *route.Call) {
	source := intake.Peer
	if c.Op == route.Deliver || c.Lazy && (c.Op == route.Import || c.Op == route.Export || c.Op == route.Hold) { // those are in bulk
		source = intake.Letter
	} else if c.Op != route.Invoke || c.Entry == d.node.mesh.Self || c.Group.System() {
		d.Groups.Serve(c)
		return
	}
	a := d.newArrival()
	a.routed = c
	a.job = intake.Job{
		Work: a, Source: source, Group: c.Group.Public(), Player: c.Player(), Bytes: waitingCallBytes + len(c.Argument),
		Arrived: c.Arrived, Deadline: c.Arrived + c.Patience,
	}
	if n := d.node; n.table.Cold(c.Group) {
		n.table.Prefetch(c.Group, func() { n.intake.Add(&a.job) })
	} else {
		n.intake.Add(&a.job)
	}
}

// coldGroup gives the name of a group whose seat, if it has one here, should be prefetched, and otherwise "".
func (n *Node) coldGroup(public call.Group) state.Group {
	if n.table.Prefetcher == nil || !n.table.Prefetcher.Slow() { // which spares a usual call the name's allocation
		return ""
	}
	if group := state.GroupOf(public); n.table.Cold(group) && !n.copies.Has(group) {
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
	a.door.node.start(&request, a.job.Arrived, a.onReply)
}

func (a *arrival) reply(reply call.Reply) {
	if n := a.door.node; !a.request.Watch && !a.request.Bulk {
		reply.Allowance = n.catalog.Allowance(a.request.Group.Function)
		n.intake.Answered(a.door.Now() - a.began - (reply.Allowance - call.UsualAllowance)) // the intake judges all by the usual
	}
	done := a.done
	a.release()
	done(reply)
}

// Refuse implements intake.Work.
func (a *arrival) Refuse(err *call.Error) {
	switch router := a.door.node.router; {
	case a.routed == nil:
		a.done(call.Reply{Err: err})
	case err.Code == call.Timeout: // the entry's own clock decides that
		router.Answer(a.routed, &route.Answer{Outcome: route.Again, Err: err})
	default:
		router.Answer(a.routed, &route.Answer{Err: err})
	}
	a.release()
}
