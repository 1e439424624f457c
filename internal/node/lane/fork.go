package lane

import (
	"tagalong/internal/call"
	"tagalong/internal/node/placement"
)

// fork is what a lane keeps to itself while others run beside it.
type fork struct {
	planner *placement.Planner // the node's
	twin    placement.Twin
	replies []reply
}

type reply struct {
	call.Reply
	done func(call.Reply)
}

// backlog stands for the work that a turn has left over, in calls and messages.
const backlog = 128

// Load is about how many calls and messages the lane has to handle.
func (l *Lane) Load() int {
	load := l.arrived + l.Links.Waiting() + l.Deferred()
	if l.unfinished {
		load += backlog
	}
	return load
}

// RunForked runs a step beside those of the other lanes. Join must follow, once all have ended.
func (l *Lane) RunForked(step func(*Lane)) {
	l.Groups.Planner = l.fork.twin.Fork(l.fork.planner)
	step(l)
}

// Join hands over what the lane has kept to itself.
func (l *Lane) Join() {
	f := &l.fork
	l.Groups.Planner = f.planner
	f.twin.Join(f.planner, l.Now())
	for i := range f.replies {
		f.replies[i].done(f.replies[i].Reply)
	}
	clear(f.replies)
	f.replies = f.replies[:0]
}

// answer gives a client its reply, on the turn's own thread.
func (l *Lane) answer(done func(call.Reply), r *call.Reply) {
	if l.Forked() {
		l.fork.replies = append(l.fork.replies, reply{*r, done})
	} else {
		done(*r)
	}
}
