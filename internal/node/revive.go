package node

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Revive implements service.Importer.
func (n importer) Revive(group call.Group, level call.Level, done func(*call.Error)) {
	if n.barrier == 0 {
		done(call.Errorf(call.Conflict, "only a restore revives a group"))
		return
	}
	voters := n.votersInBulk(new(state.Archive))
	if voters == nil {
		voters = n.voters(n.planner.BirthFor(n.catalog.Deadline(group.Function)))
	}
	if voters == nil {
		done(call.Errorf(call.NoQuorum, "a new group needs three regionals in reach"))
		return
	}
	// By this date the directory refuses a request that comes after its step of the restore.
	name := state.GroupOf(group)
	first := directory.Entry{Born: state.Dated(state.NewBorn(name, n.mesh.Rand), n.barrier), Level: level, Config: state.Config{Voters: voters}}
	n.consult(directory.Revive, &directory.Request{Group: name, Entry: first}, 0, func(_ *directory.Entry, err *call.Error) {
		if err != nil {
			done(err)
			return
		}
		n.sendHold(group, call.MaxHold, route.Options{Writes: true, MustExist: true}, func(a *route.Answer) {
			if a.Deleted {
				a.Err = call.Errorf(call.NoQuorum, "%q can't be revived just yet: its deletion is unfinished, or the nodes are changing", group)
			}
			done(a.Err)
		})
	})
}
