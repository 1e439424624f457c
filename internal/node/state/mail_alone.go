package state

import (
	"strings"

	"tagalong/internal/node/mutant"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// A request that goes alone has a receiver of its own, so that it holds up no other: its endpoint's name, and a ticket.
// An endpoint's tickets are all of one length, so their queues lie together, the earliest deadline first.
// The endpoint's own channel numbers them, and a ticket has a channel only while its request has failed.
// journal/decisions/messages-and-backups/requests-that-go-alone.md has the reasons.

// MostAlone is how many of a group's requests to one endpoint may be under way.
const MostAlone = 16

// Ticket is empty unless the receiver is that of a request which goes alone.
func (g Group) Ticket() outbound.Ticket {
	if !g.Endpoint() {
		return ""
	}
	_, ticket := outbound.CutTicket(g.Public().Name)
	return ticket
}

// Common gives a receiver without its ticket.
func (g Group) Common() Group {
	if ticket := g.Ticket(); ticket != "" {
		return g[:len(g)-len(ticket)-1]
	}
	return g
}

// queuesOf is queueOf, but for all of an endpoint's tickets if the receiver has one.
func queuesOf(kind string, to Group) string {
	return strings.TrimSuffix(queueOf(kind, to), string(to.Ticket()))
}

// LastTicket gives a receiver that comes after all those of an endpoint which have tickets, and before any other. One with no ticket stays as it is.
func (g Group) LastTicket() Group {
	n := len(g.Ticket())
	return g[:len(g)-n] + Group(strings.Repeat("\xff", n))
}

// Repeats reports whether an attempt, which may be nil, is at a message that has failed.
func (a *Attempt) Repeats() bool { return a != nil && a.OutboxMessage.Failure != nil }

// holdAlone is how long a request waits after a failure. It is looked at again by its deadline.
func (l *OutboxMessage) holdAlone(asked, now int64) int64 {
	wait := max(l.Failure.Backoff(), min(asked, longestBackoff))
	if deadline := l.To.Ticket().Deadline(); deadline != 0 && !mutant.On("a retry is planned past its deadline") {
		return max(min(wait, deadline-now), 1)
	}
	return wait
}

// jammedAlone counts those that wait too once so many have failed that they might take all the places.
func jammedAlone(keys Keys, to Group) bool {
	found, bytes := 0, 0
	sum := func(queues string) {
		keys.Scan(queues, after(queues), func(key, value []byte) bool {
			found, bytes = found+1, bytes+len(key)+len(value)
			return bytes <= MaxFailedBytes
		})
	}
	if sum(queuesOf(failedKeys, to)); found >= MostAlone {
		sum(queuesOf(outboxKeys, to))
	}
	return bytes > MaxFailedBytes
}

// OwesMessages is HasMessages, but for the requests to an endpoint at which one has failed. Those end with their group, and it counts them.
func OwesMessages(keys Keys) (owes bool, stuck int) {
	failing := map[Group]bool{}
	ScanFailed(keys, "", func(f Failed) bool {
		if f.OutboxMessage != nil && f.OutboxMessage.To.Endpoint() {
			failing[f.OutboxMessage.To.Common()] = true
		}
		return true
	})
	for _, kind := range []string{failedKeys, outboxKeys} {
		keys.Scan(kind, after(kind), func(_, value []byte) bool {
			var l OutboxMessage
			wire.MustDecode(value, &l)
			owes, stuck = owes || !failing[l.To.Common()], stuck+1
			return !owes
		})
	}
	return owes, stuck
}
