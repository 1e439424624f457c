package lanes

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// otherGroups are on the voters of the stage's, so that some are in other lanes.
func otherGroups(s *stage.Stage, voters ...*sim.Machine) (groups []*sim.TrackedGroup) {
	own := s.G
	for range 3 {
		s.G = s.AddGroup("kv", call.Strict)
		s.Do(voters[0], s.Put())
		s.SettleOn(voters...)
		groups = append(groups, s.G)
	}
	s.G = own
	return groups
}

func beginPut(s *stage.Stage, entry *sim.Machine, group *sim.TrackedGroup) {
	put := s.Put()
	put.TrackedGroup = group
	s.Begin(entry, put)
}

// forgetVote has the owner commit on a's ack if it will, and crash before its next sync. Then a's disk goes back, and the owner is lost.
func forgetVote(s *stage.Stage, copied *sim.Disk, deliver, free func()) {
	deliver()
	s.Pass(10 * ms)
	s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
	s.A.ReplaceDisk(copied)
	s.Restart(s.Owner)
	free()
	s.A.Start()
	s.Pass(200 * ms)
	stage.LoseOwner(s)
}

var _ = Stories.Tell([]stage.Story{
	{Name: "an owner's lanes take turns that outlast several syncs", Kind: stage.Strict, Play: func(s *stage.Stage) {
		groups := append(otherGroups(s, s.Owner, s.A, s.B), s.G)
		for range 200 {
			s.Owner.SlowLanes = sim.Pick(s.Rand, ms/10, ms/10, ms/10, ms/10, 10*ms)
			beginPut(s, s.Owner, sim.Pick(s.Rand, groups...))
			s.Pass(s.UpTo(ms))
		}
		s.Owner.SlowLanes = 0
	}, Catches: []string{"a sync covers a turn that has yet to return", "a detached turn names the next sync", "syncs go on without a lane"}},

	{Name: "the owner syncs while a write's lane is detached, commits it and crashes, and the voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		other := sim.Pick(s.Rand, otherGroups(s, s.Owner, s.A, s.B)...)
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Hold(s.A, s.Owner, wire.Ack)
		s.Begin(s.Owner, s.Put())
		s.Pass(10 * ms)
		s.Owner.SlowLanes = 4 * ms
		beginPut(s, s.Owner, other)
		s.Pass(2 * ms)
		s.Begin(s.Owner, s.Dump())
		s.Pass(4 * ms)
		s.Owner.SlowLanes = 0
		forgetVote(s, copied, deliver, s.Once(s.Owner.StallDisk()))
	}, Catches: []string{"a detached lane's owners keep no unconfirmed write"}},

	{Name: "one lane counts a vote that another has witnessed, the owner crashes, and the voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		other := sim.Pick(s.Rand, otherGroups(s, s.A, s.Owner, s.B)...)
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Hold(s.A, s.Owner, wire.Ack)
		s.Begin(s.Owner, s.Put())
		s.Pass(300 * ms)
		beginPut(s, s.Owner, s.AddGroup("kv", call.Strict)) // a sync, which ends the owner's unconfirmed writes
		s.Pass(100 * ms)
		free := s.Once(s.Owner.StallDisk())
		s.Drop(s.A, s.B, wire.Update)
		beginPut(s, s.A, other)
		s.Pass(10 * ms)
		forgetVote(s, copied, deliver, free)
	}, Catches: []string{"a lane awaits only its own stored counts"}},

	{Name: "a voter's disk goes back while the owner's lane is counting its vote", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Delay(s.A, s.Owner, wire.Ack, func() { s.Begin(s.Owner, s.Put()) })
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Owner.SlowLanes = 15 * ms
		deliver()
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(20 * ms)
		s.Owner.SlowLanes = 0
		s.Pass(2 * time.Second)
		stage.LoseOwner(s)
	}, Catches: []string{"a node vouches during a lane's turn"}},
}...)
