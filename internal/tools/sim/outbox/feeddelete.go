package outbox

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// holdersOf gives the machines that have a voter of the stage's group.
func holdersOf(s *stage.Stage) []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m.Disk.VoterOf(s.G.Group) == nil })
}

// deleteWhileFull deletes the stage's group while its complete feed is full. Whatever happens meanwhile, the reader must get all of it.
func deleteWhileFull(s *stage.Stage, meanwhile func()) {
	f := smallFeed(s, sim.Warehouse)
	f.Meddled = append(f.Meddled, s.G.Group)
	leave(f)
	writeSlowly(s, 45)
	_ = s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) { at.Delete(s.G.Group, done) }) // it times out, and is checked below
	s.Pass(5 * time.Second)
	if voter := s.A.Disk.VoterOf(s.G.Group); voter == nil || !voter.Header.Deleted {
		s.Failf("the deleted group doesn't wait for its feed")
	}
	meanwhile()
	f.Away = false
	f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: 1 << 30})
	s.Await(sim.FedWithin, func() string {
		if f.Latest[s.G.String()].Method != state.DeleteMethod {
			return "the reader doesn't hear of the delete"
		}
		return ""
	})
	s.Await(2*time.Second, func() string {
		if left := holdersOf(s); len(left) > 0 {
			return left[0].Name + " keeps its voter"
		}
		return ""
	})
	s.Groups = nil
}

var _ = Stories.Tell(stage.Story{
	Name: "a group is deleted while its feed is full, and a backup asks for its counts", Kind: stage.Strict,
	Catches: []string{"only the directory knows of an end"},
	Play: func(s *stage.Stage) {
		deleteWhileFull(s, func() {
			s.Demand("remains", func(at *node.Node, done func(*call.Error)) {
				at.Remains(s.G.Group, func(archive []byte, err *call.Error) {
					if _, unread := state.ParseArchive(archive); err == nil && unread != nil {
						err = call.Errorf(call.BadRequest, "%v", unread)
					}
					done(err)
				})
			})
		})
	},
}, stage.Story{
	Name: "a group is deleted while its feed is full, and sleeps until there is room", Kind: stage.Strict,
	Catches: []string{"an ended group stays awake for its feed", "an end waits for its group to wake"},
	Play: func(s *stage.Stage) {
		deleteWhileFull(s, func() {
			calls := stage.Link(s.A, stage.Anyone, true, []wire.Kind{wire.Call})
			lift := s.Once(s.Sever(calls))
			if s.Pass(40 * time.Second); len(calls.Held) > 0 {
				s.Failf("%s asks about the group", s.A.Name)
			}
			lift()
			for _, m := range holdersOf(s) {
				if sleeps := m.Disk.VoterOf(s.G.Group).WakeAt - s.WallMillis(); sleeps < time.Minute.Milliseconds() {
					s.Failf("%s wakes the group in %d ms", m.Name, sleeps)
				}
			}
		})
	},
}, stage.Story{
	Name: "a group is deleted while its feed is full, and its edges are drained", Kind: stage.Strict,
	Catches: []string{"a deleted group's new voters stay unlisted"},
	Play: func(s *stage.Stage) {
		deleteWhileFull(s, func() {
			for _, m := range []*sim.Machine{s.Owner, s.A} {
				if !s.Drain(m, sim.RepairWithin) {
					s.Failf("stuck: the drain of %s doesn't end: %+v", m.Name, stage.Status(m))
				}
			}
			s.SetStanding(member.Active, s.Owner, s.A)
		})
	},
})
