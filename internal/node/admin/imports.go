package admin

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

const installTimeout = 5 * time.Minute // for an import of any size

// importer imports and deletes groups, and holds their messages, for a step of a restore unless its barrier is zero.
type importer struct {
	*Service
	barrier  uint64
	sameMail bool // as in route.Call
}

// RaiseBarrier implements service.Restores.
func (s *Service) RaiseBarrier(step service.RestoreStep, done func(uint64, *call.Error)) {
	switch tooEarly := s.needs(version.Fourth, "closing functions for a restore"); {
	case tooEarly != nil && len(step.Close) > 0:
		done(0, tooEarly)
	case tooEarly == nil && step.Unaware:
		done(0, call.Errorf(call.BadRequest, `this restore closes no functions, and would erase writes that are answered meanwhile, so nothing was changed: `+
			`use the tagalong command of the nodes' release (over HTTP, give "close")`))
	default:
		s.catalog.RaiseBarrier(step, done)
	}
}

// ClosedFunctions implements service.Restores.
func (s *Service) ClosedFunctions() []string { return s.catalog.ClosedFunctions() }

// Barrier implements service.Restores.
func (s *Service) Barrier() uint64 { return s.catalog.Barrier() }

// Under implements service.Restores.
func (s *Service) Under(barrier uint64) service.Importer {
	return importer{Service: s, barrier: barrier}
}

// Import implements service.Node.
func (s *Service) Import(group call.Group, part []byte, done func(*call.Error)) {
	s.Under(0).Import(group, part, done)
}

// ImportIfSameMail implements service.Restores.
func (s *Service) ImportIfSameMail(group call.Group, part []byte, done func(*call.Error)) {
	importer{Service: s, sameMail: s.catalog.Version() >= version.Fourth}.Import(group, part, done)
}

// HoldMessages implements service.Node.
func (s *Service) HoldMessages(group call.Group, d time.Duration, done func(*call.Error)) {
	s.Under(0).HoldMessages(group, d, done)
}

// Import implements service.Importer.
func (s importer) Import(group call.Group, data []byte, done func(*call.Error)) {
	part, err := parsePart(group, data)
	if err != nil {
		done(err)
		return
	}
	s.importPart(group, data, part, 0, route.Options{Timeout: adminTimeout, Create: part.Level, Voters: s.votersAtHome(part), Writes: true}, done)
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
func (s importer) importPart(group call.Group, data []byte, part *state.Archive, hold time.Duration, options route.Options, done func(*call.Error)) {
	send := func(unread *call.Error) {
		if unread != nil {
			done(unread)
			return
		}
		if err := s.checkMigrations(group.Function, part); err != nil {
			done(err)
			return
		}
		d := s.catalog.Current(group.Function)
		if d != nil && d.Manifest.Level != part.Level && s.barrier == 0 && s.mayBeFunctionsLevel(group.Function, part) {
			options.Create = 0
		}
		if hold != 0 { // which creates the group
			s.hold(group, hold, options, func(err *call.Error) {
				if err != nil {
					done(err)
				} else {
					s.importPart(group, data, part, 0, options, done)
				}
			})
			return
		}
		c := &route.Call{Op: route.Import, Argument: data, FunctionVersion: part.VersionAmong(s.catalog.Versions(group.Function)), ID: s.newRequestID(), Lazy: options.Bulk}
		c.Began, c.Restores, c.SameMail = s.barrier, s.barrier != 0, s.sameMail
		s.manage(group, c, options, func(a *route.Answer) {
			if a.Absent && options.Create == 0 {
				a.Err = call.Errorf(call.Conflict, "the archive is of a %s group, and %q is %s: `tagalong create` the group first if you mean it", part.Level, d.Name, d.Manifest.Level)
			}
			if a.Err != nil || len(a.Result) == 0 {
				done(a.Err)
				return
			}
			// Nothing can undo the import now. The wait only spares the caller's next request.
			s.manage(group, &route.Call{Op: route.Touch}, route.Options{Timeout: installTimeout}, func(*route.Answer) { done(nil) })
		})
	}
	unknown := part.WriterVersion != 0 && part.WriterAmong(s.catalog.Versions(group.Function)) == 0
	if unknown || part.HandedOver || part.Postponed || part.Answered || s.checkMigrations(group.Function, part) != nil { // this node may have yet to hear of that level, or that code
		s.catalog.Refresh(send)
	} else {
		send(nil)
	}
}

// checkMigrations takes from a restore whatever some version has written, since that brings back the versions too.
func (s importer) checkMigrations(name string, part *state.Archive) *call.Error {
	versions := s.catalog.Versions(name)
	if len(versions) == 0 {
		return nil // the import is refused for that
	}
	if s.barrier != 0 && part.Ahead && part.VersionAmong(versions) != 0 && !mutant.On("a restore refuses a group that is ahead of its code") {
		return nil
	}
	if err := part.CheckMigrations(&versions[len(versions)-1]); err != nil || s.barrier != 0 && !part.NamesNoWriter() {
		return err
	}
	return part.CheckHooks(versions)
}

// mayBeFunctionsLevel reports whether an archive may have its level from another function or version, rather than by choice for its group.
func (s *Service) mayBeFunctionsLevel(name string, part *state.Archive) bool {
	versions := s.catalog.Versions(name)
	return part.HandedOver || part.WriterVersion == 0 || part.WriterAmong(versions) == 0 ||
		slices.ContainsFunc(versions, func(d function.Deployment) bool { return d.Manifest.Level == part.Level })
}

// SwapSetting implements service.Importer.
func (s importer) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	s.catalog.SwapSettingUnder(s.barrier, name, old, value, done)
}

// HoldMessages implements service.Importer.
func (s importer) HoldMessages(group call.Group, d time.Duration, done func(*call.Error)) {
	s.hold(group, d, route.Options{Writes: true}, done)
}

func (s importer) hold(group call.Group, d time.Duration, options route.Options, done func(*call.Error)) {
	s.sendHold(group, d, options, func(a *route.Answer) { done(a.Err) })
}

func (s importer) sendHold(group call.Group, d time.Duration, options route.Options, done func(*route.Answer)) {
	holding := route.Holding{Millis: d.Milliseconds(), AtLeast: options.Bulk && s.barrier == 0}
	c := &route.Call{Op: route.Hold, Argument: wire.Encode(&holding), ID: s.newRequestID(), Lazy: options.Bulk}
	c.Began, c.Restores = s.barrier, s.barrier != 0
	s.manage(group, c, options, done)
}

// BulkImport implements service.Importer.
func (s importer) BulkImport(group call.Group, data []byte, hold time.Duration, done func(*call.Error)) {
	part, err := parsePart(group, data)
	if err == nil && (part.From != "" || part.Next != "" || part.HandedOver) {
		err = call.Errorf(call.TooLarge, "an archive of several parts, or of another function, must be imported by itself")
	}
	if err != nil {
		done(err)
		return
	}
	s.importPart(group, data, part, hold, route.Options{Timeout: adminTimeout, Create: part.Level, Voters: s.votersInBulk(part), Writes: true, Bulk: true}, done)
}

// closingSpreads is how many milliseconds a closure may take to reach an owner that is in reach.
const closingSpreads = 500

// Hold implements service.Importer.
func (s importer) Hold(group call.Group, d time.Duration, done func(late bool, _ *call.Error)) {
	s.holdAndDate(group, d, route.Options{Writes: true}, done)
}

// BulkHold implements service.Importer.
func (s importer) BulkHold(group call.Group, d time.Duration, done func(late bool, _ *call.Error)) {
	s.holdAndDate(group, d, route.Options{Writes: true, Bulk: true}, done)
}

func (s importer) holdAndDate(group call.Group, d time.Duration, options route.Options, done func(late bool, _ *call.Error)) {
	s.sendHold(group, d, options, func(a *route.Answer) {
		var held route.Held
		closed, since := s.catalog.LastClosure(group.Function)
		late := closed && since != 0 && wire.Decode(a.Result, &held) == nil && held.WrittenAt.UnixMilli() >= since+closingSpreads
		done(late && !mutant.On("a write after the closing goes unnamed"), a.Err)
	})
}
