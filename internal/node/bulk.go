package node

import (
	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// BulkExport implements service.Bulk.
func (n *Node) BulkExport(group call.Group, done func([]byte, *call.Error)) {
	c := &route.Call{Op: route.Export, Argument: wire.Encode(&route.Exporting{MaxBytes: service.MaxBulkGroupBytes}), Lazy: true}
	n.manage(group, c, route.Options{Bulk: true}, func(a *route.Answer) { done(a.Result, a.Err) })
}
