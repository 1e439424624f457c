package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// shareID now and then has another client use the ID of a new write to a causal group, at about the same time.
// It makes the same call, or another. Such an ID isn't fresh.
func (c *Client) shareID(r *Request) {
	other := c.Clients[int(c.id)%len(c.Clients)]
	if r.Level != call.Causal || r.sent || other == c || !c.Chance(0.15) {
		return
	}
	r.sent = true
	again := new(*r)
	if c.Chance(0.4) {
		again = other.Invent(r.TrackedGroup, true)
		again.ID, again.sent = r.ID, true
	}
	c.Stats["shared IDs"]++
	c.After(Between(c.Rand, time.Microsecond, 300*time.Millisecond), func() {
		other.Attempt(again, other.Entry, other.timeout(), func(reply call.Reply) {
			if reply.Err != nil && reply.Err.Code == call.Conflict {
				c.Stats["conflicts"]++
			}
		})
	})
}

// functionRecords tells the checker that the simulator's samples have no local keys. Places has, and its own audit.
func (w *World) functionRecords() (records []history.Record) {
	for _, g := range w.Groups {
		records = append(records, history.Record{Function: &history.Function{Name: g.Function, NoLocalWrites: g.Function != places}})
	}
	return records
}
