package node

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/service"
)

// BulkExport implements service.Bulk.
func (n *Node) BulkExport(group call.Group, done func([]byte, *call.Error)) {
	c := &route.Call{Op: route.Export, Count: service.MaxBulkGroupBytes, Lazy: true}
	n.manage(group, c, route.Options{Bulk: true}, func(a *route.Answer) { done(a.Result, a.Err) })
}

// BulkImport implements service.Bulk.
func (n *Node) BulkImport(group call.Group, data []byte, hold time.Duration, done func(*call.Error)) {
	part, err := parsePart(group, data)
	if err == nil && (part.From != "" || part.Next != "" || part.HandedOver) {
		err = call.Errorf(call.TooLarge, "an archive of several parts, or of another function, must be imported by itself")
	}
	if err != nil {
		done(err)
		return
	}
	options := route.Options{Timeout: adminTimeout, Create: part.Level, Seats: n.seatsInBulk(part), Writes: true, Bulk: true}
	if hold == 0 {
		n.importPart(group, data, part, options, done)
		return
	}
	n.hold(group, hold, options, func(err *call.Error) {
		if err != nil {
			done(err)
		} else {
			n.importPart(group, data, part, options, done)
		}
	})
}

// BulkHold implements service.Bulk.
func (n *Node) BulkHold(group call.Group, d time.Duration, done func(*call.Error)) {
	n.hold(group, d, route.Options{Writes: true, Bulk: true}, done)
}
