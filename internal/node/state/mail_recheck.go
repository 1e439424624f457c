package state

// LongestRecheck is the most by which a group whose messages wait puts off its wake, in milliseconds.
const LongestRecheck = 30_000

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
		if at = min(at, now+3*(now-sent)); looks == mostLooks {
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
