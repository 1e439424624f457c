package state

// LongestRecheck is the most by which a group whose messages wait puts off its wake, in milliseconds.
const LongestRecheck = 30_000

// Lines say how long, in milliseconds, the first group that awaits a place at a receiver has stood in line.
type Lines interface{ Wait(to Group) int64 }

// recheckNew is recheckMessages for a new one. A message at the end of a long line would else cost several writes, and so make it longer.
func (d *Draft) recheckNew(to Group, now int64) {
	if after := min(3*d.lineWait(to), LongestRecheck); after > recheckMillis && to.Ticket() == "" && heldUntil(d) <= now {
		d.Header.WakeBy(now + after)
	} else {
		d.Header.recheck(now)
	}
}

func (d *Draft) lineWait(to Group) int64 {
	if d.Lines == nil {
		return 0
	}
	return d.Lines.Wait(to.Common())
}

// recheckMessages plans the wake that sends the group's messages if its owner has stopped. That costs all its voters a write,
// so it comes the less often the longer they have waited, though in time for a request's deadline and for the end of a hold.
func (d *Draft) recheckMessages(now int64) {
	const mostLooks = 16
	to, at := NextReceiver(d, ""), now+LongestRecheck
	if to == "" {
		return
	}
	for looks := 0; to != ""; to, looks = NextReceiver(d, to.LastTicket()), looks+1 {
		sent := int64(firstMessage(d, outboxKeys, to, 0).Number / numbersPerMilli)
		if at = min(at, now+3*max(now-sent, d.lineWait(to))); looks == mostLooks {
			at = now
			break
		}
		if deadline := to.Ticket().Deadline(); deadline != 0 {
			at = min(at, deadline)
		}
	}
	if until := heldUntil(d); until > now {
		at = min(at, until)
	}
	if at <= now+recheckMillis {
		d.Header.recheck(now)
	} else {
		d.Header.WakeBy(at)
	}
}
