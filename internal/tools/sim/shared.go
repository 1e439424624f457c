package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// shareID now and then has another client use the ID of a new write to a causal group, at about the same time.
// It makes the same call, or another. Such an ID isn't fresh.
func (c *client) shareID(r *request) {
	other := c.clients[int(c.id)%len(c.clients)]
	if r.level != call.Causal || r.sent || other == c || !c.chance(0.15) {
		return
	}
	r.sent = true
	again := new(*r)
	if c.chance(0.4) {
		again = other.invent(r.group, true)
		again.id, again.sent = r.id, true
	}
	c.stats["shared IDs"]++
	c.after(between(c.rand, time.Microsecond, 300*time.Millisecond), func() {
		other.attempt(again, other.entry, other.timeout(), func(reply call.Reply) {
			if reply.Err != nil && reply.Err.Code == call.Conflict {
				c.stats["conflicts"]++
			}
		})
	})
}

// functionRecords tells the checker that the simulator's samples have no local keys. Places has, and its own audit.
func (w *world) functionRecords() (records []history.Record) {
	for _, g := range w.groups {
		records = append(records, history.Record{Function: &history.Function{Name: g.Function, NoLocalWrites: g.Function != places}})
	}
	return records
}
