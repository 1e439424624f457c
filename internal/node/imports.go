package node

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

const installTimeout = 5 * time.Minute // for an import of any size

// importer imports and deletes groups, and holds their messages, for a step of a restore unless its barrier is zero.
type importer struct {
	*Node
	barrier  uint64
	sameMail bool // as in route.Call
}

// RaiseBarrier implements service.Restores.
func (n *Node) RaiseBarrier(step service.RestoreStep, done func(uint64, *call.Error)) {
	if err := n.needs(version.Fourth, "closing functions for a restore"); err != nil && len(step.Close) > 0 {
		done(0, err)
		return
	}
	n.catalog.RaiseBarrier(step, done)
}

// ClosedFunctions implements service.Restores.
func (n *Node) ClosedFunctions() []string { return n.catalog.ClosedFunctions() }

// Barrier implements service.Restores.
func (n *Node) Barrier() uint64 { return n.catalog.Barrier() }

// Under implements service.Restores.
func (n *Node) Under(barrier uint64) service.Importer { return importer{Node: n, barrier: barrier} }

// Import implements service.Node.
func (n *Node) Import(group call.Group, part []byte, done func(*call.Error)) {
	n.Under(0).Import(group, part, done)
}

// ImportIfSameMail implements service.Restores.
func (n *Node) ImportIfSameMail(group call.Group, part []byte, done func(*call.Error)) {
	importer{Node: n, sameMail: n.catalog.Version() >= version.Fourth}.Import(group, part, done)
}

// HoldMessages implements service.Node.
func (n *Node) HoldMessages(group call.Group, d time.Duration, done func(*call.Error)) {
	n.Under(0).HoldMessages(group, d, done)
}

// Import implements service.Importer.
func (n importer) Import(group call.Group, data []byte, done func(*call.Error)) {
	part, err := parsePart(group, data)
	if err != nil {
		done(err)
		return
	}
	n.importPart(group, data, part, 0, route.Options{Timeout: adminTimeout, Create: part.Level, Voters: n.votersAtHome(part), Writes: true}, done)
}

func parsePart(group call.Group, data []byte) (*state.Archive, *call.Error) {
	part, err := state.ParsePart(data)
	if err != nil {
		return nil, call.Errorf(call.BadRequest, "%v", err)
	}
	if part.Function != "" && part.Function != group.Function {
		return nil, call.Errorf(call.Conflict, "the archive holds state of the function %q, not of %q", part.Function, group.Function)
	}
	return part, nil
}

// importPart first holds the group's messages, unless hold is zero.
func (n importer) importPart(group call.Group, data []byte, part *state.Archive, hold time.Duration, options route.Options, done func(*call.Error)) {
	send := func(unread *call.Error) {
		if unread != nil {
			done(unread)
			return
		}
		if err := n.checkMigrations(group.Function, part); err != nil {
			done(err)
			return
		}
		d := n.catalog.Current(group.Function)
		if d != nil && d.Manifest.Level != part.Level && n.barrier == 0 && n.mayBeFunctionsLevel(group.Function, part) {
			options.Create = 0
		}
		if hold != 0 { // which creates the group
			n.hold(group, hold, options, func(err *call.Error) {
				if err != nil {
					done(err)
				} else {
					n.importPart(group, data, part, 0, options, done)
				}
			})
			return
		}
		c := &route.Call{Op: route.Import, Argument: data, FunctionVersion: part.VersionAmong(n.catalog.Versions(group.Function)), ID: state.NewRequestID(n.Time().UnixMilli(), n.mesh.Rand), Lazy: options.Bulk}
		c.Began, c.Restores, c.SameMail = n.barrier, n.barrier != 0, n.sameMail
		n.manage(group, c, options, func(a *route.Answer) {
			if a.Absent && options.Create == 0 {
				a.Err = call.Errorf(call.Conflict, "the archive is of a %s group, and %q is %s: `tagalong create` the group first if you mean it", part.Level, d.Name, d.Manifest.Level)
			}
			if a.Err != nil || len(a.Result) == 0 {
				done(a.Err)
				return
			}
			// Nothing can undo the import now. The wait only spares the caller's next request.
			n.manage(group, &route.Call{Op: route.Touch}, route.Options{Timeout: installTimeout}, func(*route.Answer) { done(nil) })
		})
	}
	unknown := part.WriterVersion != 0 && part.WriterAmong(n.catalog.Versions(group.Function)) == 0
	if unknown || part.HandedOver || part.Postponed || part.Answered || n.checkMigrations(group.Function, part) != nil { // this node may have yet to hear of that level, or that code
		n.catalog.Refresh(send)
	} else {
		send(nil)
	}
}

// checkMigrations asks a restore nothing about hooks, since that brings back the versions too.
func (n importer) checkMigrations(name string, part *state.Archive) *call.Error {
	versions := n.catalog.Versions(name)
	if len(versions) == 0 {
		return nil // the import is refused for that
	}
	if err := part.CheckMigrations(&versions[len(versions)-1]); err != nil || n.barrier != 0 && !part.NamesNoWriter() {
		return err
	}
	return part.CheckHooks(versions)
}

// mayBeFunctionsLevel reports whether an archive may have its level from another function or version, rather than by choice for its group.
func (n *Node) mayBeFunctionsLevel(name string, part *state.Archive) bool {
	versions := n.catalog.Versions(name)
	return part.HandedOver || part.WriterVersion == 0 || part.WriterAmong(versions) == 0 ||
		slices.ContainsFunc(versions, func(d function.Deployment) bool { return d.Manifest.Level == part.Level })
}

// SwapSetting implements service.Importer.
func (n importer) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	n.catalog.SwapSettingUnder(n.barrier, name, old, value, done)
}

// HoldMessages implements service.Importer.
func (n importer) HoldMessages(group call.Group, d time.Duration, done func(*call.Error)) {
	n.hold(group, d, route.Options{Writes: true}, done)
}

func (n importer) hold(group call.Group, d time.Duration, options route.Options, done func(*call.Error)) {
	n.sendHold(group, d, options, func(a *route.Answer) { done(a.Err) })
}

func (n importer) sendHold(group call.Group, d time.Duration, options route.Options, done func(*route.Answer)) {
	holding := route.Holding{Millis: d.Milliseconds(), AtLeast: options.Bulk && n.barrier == 0}
	c := &route.Call{Op: route.Hold, Argument: wire.Encode(&holding), ID: state.NewRequestID(n.Time().UnixMilli(), n.mesh.Rand), Lazy: options.Bulk}
	c.Began, c.Restores = n.barrier, n.barrier != 0
	n.manage(group, c, options, done)
}

// BulkImport implements service.Importer.
func (n importer) BulkImport(group call.Group, data []byte, hold time.Duration, done func(*call.Error)) {
	part, err := parsePart(group, data)
	if err == nil && (part.From != "" || part.Next != "" || part.HandedOver) {
		err = call.Errorf(call.TooLarge, "an archive of several parts, or of another function, must be imported by itself")
	}
	if err != nil {
		done(err)
		return
	}
	n.importPart(group, data, part, hold, route.Options{Timeout: adminTimeout, Create: part.Level, Voters: n.votersInBulk(part), Writes: true, Bulk: true}, done)
}

// BulkHold implements service.Importer.
func (n importer) BulkHold(group call.Group, d time.Duration, done func(*call.Error)) {
	n.hold(group, d, route.Options{Writes: true, Bulk: true}, done)
}
