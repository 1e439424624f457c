package admin

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Revive implements service.Importer.
func (s importer) Revive(group call.Group, level call.Level, done func(*call.Error)) {
	if s.barrier == 0 {
		done(call.Errorf(call.Conflict, "only a restore revives a group"))
		return
	}
	voters := s.votersInBulk(new(state.Archive))
	if voters == nil {
		voters = s.BirthVoters(s.planner.BirthFor(s.catalog.Deadline(group.Function)))
	}
	if voters == nil {
		done(call.Errorf(call.NoQuorum, "a new group needs three regionals in reach"))
		return
	}
	// By this date the directory refuses a request that comes after its step of the restore.
	name := state.GroupOf(group)
	first := directory.Entry{Born: state.Dated(state.NewBorn(name, s.mesh.Rand), s.barrier), Level: level, Config: state.ConfigOf(0, voters)}
	s.lanes.Consult(directory.Revive, &directory.Request{Group: name, Entry: first}, 0, func(_ *directory.Entry, err *call.Error) {
		if err != nil {
			done(err)
			return
		}
		s.sendHold(group, call.MaxHold, route.Options{Writes: true, MustExist: true}, func(a *route.Answer) {
			if a.Deleted {
				a.Err = call.Errorf(call.NoQuorum, "%q can't be revived just yet: its deletion is unfinished, or the nodes are changing", group)
			}
			done(a.Err)
		})
	})
}
