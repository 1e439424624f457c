package outbound

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
)

// A Ticket sets a request apart from the others to its endpoint. Tickets sort by their deadlines, and those with none by their age.
type Ticket string

const (
	timeDigits            = 12
	ticketBytes           = 1 + timeDigits + 5 + 8
	latest                = 1<<(4*timeDigits) - 1
	withDeadline, without = 'd', 'n'
)

// Alone gives the name of the receiver of a run's nth effect, which is a request with a key. Times are Unix milliseconds, and a deadline of zero is none.
func Alone(endpoint, key string, nth int, now, deadline int64) string {
	kind, at := without, now
	if deadline != 0 {
		kind, at = withDeadline, deadline
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(key))
	return fmt.Sprintf("%s/%c%012x%05x%08x", endpoint, kind, min(max(at, 1), latest), nth&0xfffff, hash.Sum32())
}

// CutTicket splits a receiver's name. A request that keeps its order has no ticket.
func CutTicket(name string) (endpoint string, _ Ticket) {
	if endpoint, ticket, _ := strings.Cut(name, "/"); len(ticket) == ticketBytes {
		return endpoint, Ticket(ticket)
	}
	return name, ""
}

// Deadline is when the request is given up, or zero for never.
func (t Ticket) Deadline() int64 {
	if t == "" || t[0] != withDeadline {
		return 0
	}
	at, _ := strconv.ParseInt(string(t[1:][:timeDigits]), 16, 64)
	return at
}
