package disks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "a read enters at an old disk, which still follows a deposed owner", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Put())
		s.Pass(300 * ms)
		copied := s.B.Disk.AfterCrash(0)
		stage.DeposeUnawares(s)
		s.Drop(s.A, s.B)
		s.B.ReplaceDisk(copied)
		s.B.Start()
		s.Pass(100 * ms)
		s.Do(s.B, s.Dump())
	}, Catches: []string{"old disk assents"}},

	{Name: "one of two holders of a write loses its disk, and the other is down", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Owner.Crash()
		s.Drop(stage.Anyone, s.B, wire.Changes)
		s.A.ReplaceDisk(sim.Pick(s.Rand, copied, sim.NewDisk()))
		s.A.Start()
		s.Pass(200 * ms)
		s.B.Campaign(s.G)
		s.Do(s.B, s.Dump())
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Drop(stage.Anyone, s.Owner, wire.Prepare)
		s.Owner.Start()
		s.Pass(time.Second)
		stage.LoseOwner(s)
	}, Catches: []string{"vote without the other voters' word", "wiped voter votes"}},

	{Name: "a learner takes over, and then a voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.C, s.Owner, wire.Ack)
		s.Voter(s.G, s.Owner, s.C, s.B)
		s.Pass(500 * ms)
		copied := s.A.Disk.AfterCrash(0)
		back := s.Isolate(s.Owner)
		s.Drop(s.C, stage.Anyone, wire.Handoff)
		s.C.Campaign(s.G)
		s.Begin(s.C, s.Put())
		s.Pass(300 * ms)
		s.Isolate(s.C)
		s.Drop(s.B, s.Owner)
		s.Drop(s.B, s.A, wire.Prepare)
		s.A.ReplaceDisk(copied)
		s.A.Start()
		back()
		s.Pass(2 * time.Second)
		s.Do(s.Owner, s.Dump())
	}, Catches: []string{"learner takes over"}},

	{Name: "a joint config reaches only its new voter, which takes over, and then a voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		joiner, copied := s.ByName["r1"], s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.A, wire.Update)
		s.Drop(stage.Anyone, s.B, wire.Update, wire.Prepare, wire.Release, wire.Nudge)
		s.Voter(s.G, s.Owner, s.A, joiner)
		s.Pass(600 * ms)
		s.Drop(joiner, stage.Anyone, wire.Handoff)
		joiner.Campaign(s.G)
		s.Begin(joiner, s.Put())
		s.Pass(300 * ms)
		s.Isolate(joiner)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare, wire.Promise)
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(100 * ms)
		s.B.Campaign(s.G)
		s.Do(s.B, s.Dump())
	}, Catches: []string{"new voter gets a joint config first"}},

	{Name: "a voter that is being dropped takes over and stays, and a disk goes back to before it joined", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		deaf := s.Drop(s.A, s.Owner, wire.Ack)
		s.Voter(s.G, s.Owner, s.A, s.B, s.C, s.D)
		s.Pass(1500 * ms)
		s.Voter(s.G, s.Owner, s.A, s.B)
		s.Within(3*time.Second, func() bool { return len(s.Owner.Disk.VoterOf(s.G.Group).Header.Config.AllVoters()) == 3 })
		back := s.Isolate(s.Owner)
		s.C.Campaign(s.G)
		s.Begin(s.C, s.Put())
		s.Pass(50 * ms)
		s.Isolate(s.C)
		s.Isolate(s.D)
		s.Drop(s.B, stage.Anyone, wire.Prepare, wire.Nudge)
		if s.Chance(0.5) { // the owner doesn't learn that it was deposed
			s.Drop(s.B, s.Owner)
		}
		s.A.ReplaceDisk(copied)
		s.A.Start()
		deaf()
		back()
		s.Pass(2 * time.Second)
		s.Do(s.Owner, s.Dump())
		s.Do(s.Owner, s.Dump())
	}, Catches: []string{"dropped voter isn't asked", "bid hides the dropped voters"}},

	{Name: "a disk goes back to before it met its group's owner, and another is lost as soon as all looks well", Kind: stage.Strict, Play: func(s *stage.Stage) {
		owner, old := s.Annex("north-"), s.Annex("south-")
		copied := old.Disk.AfterCrash(0)
		s.SettleOn(owner, old, s.B)
		s.Pass(6 * time.Second) // for new nodes to stop measuring, and the group to fall silent
		old.ReplaceDisk(copied)
		old.Start()
		s.Await(sim.RepairWithin, s.Weakness)
		sim.Pick(s.Rand, owner, s.B).ReplaceDisk(sim.NewDisk())
	}, Catches: []string{"forgotten peer stays silent"}},

	{Name: "the owner crashes before it has stored its counts, and the voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Delay(s.A, s.Owner, wire.Ack, func() { s.Begin(s.Owner, s.Put()) })
		free := s.Once(s.Owner.StallDisk())
		deliver()
		s.Pass(10 * ms)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		noted := s.Drop(s.Owner, s.A, wire.Note)
		s.Restart(s.Owner)
		free()
		s.Pass(sim.Pick(s.Rand, 0, 50*ms))
		noted()
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(200 * ms)
		stage.LoseOwner(s)
	}, Catches: []string{"owner keeps no unconfirmed write", "only the first lane's owners keep unconfirmed writes", "unconfirmed writes lapse without a stored count", "candidate below its floor counts itself"}},

	{Name: "a write that has waited long is acknowledged, the owner crashes, and the voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Hold(s.A, s.Owner, wire.Ack)
		s.Begin(s.Owner, s.Put())
		s.Pass(300 * ms)
		other := s.Stranger()
		other.Attempt(other.Invent(s.AddGroup("kv", call.Strict), true), s.Owner, time.Second, func(call.Reply) {}) // a sync, which ends the claims
		s.Pass(100 * ms)
		free := s.Once(s.Owner.StallDisk())
		deliver()
		s.Pass(10 * ms)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Restart(s.Owner)
		free()
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(200 * ms)
		stage.LoseOwner(s)
	}, Catches: []string{"commit before the counts are stored"}},

	{Name: "the owner's disk goes back to just before a write that one other voter holds", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.Owner.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Drop(s.A, stage.Anyone, wire.Update, wire.Prepare, wire.Promise)
		s.Owner.ReplaceDisk(copied)
		s.Owner.Start()
		s.Pass(100 * ms)
		s.Isolate(s.A)
		s.B.Campaign(s.G)
		s.Pass(500 * ms)
		s.Do(s.B, s.Dump())
	}, Catches: []string{"follower keeps no unconfirmed write", "only the first lane honours unconfirmed writes", "voter promises below its floor"}},

	{Name: "a far entry counts a vote that the owner never hears of, and the voter's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Drop(s.A, s.Owner, wire.Ack)
		s.Stranger().Must(s.Put(), s.ByName["r1"], time.Second)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Pass(300 * ms)
		if s.Do(s.Owner, s.Put()); s.Chance(0.5) { // a sync, which ends the claims on writes in flight
			s.Restart(s.Owner)
		}
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(200 * ms)
		stage.LoseOwner(s)
	}, Catches: []string{"owner keeps no short-cut write", "only the first lane's short-cut writes are told", "short-cut write isn't stored"}},

	{Name: "a read's vote is cast after a later write, the voter's disk goes back, and the read is repeated", Kind: stage.Strict, Play: func(s *stage.Stage) {
		far, copied := s.ByName["r1"], s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Drop(s.A, s.Owner, wire.Ack)
		// Few repeats take the short cut again. One does if the entry finds a voter down that it didn't know to be the owner.
		s.Drop(stage.Anyone, far, wire.Hint)
		deliver := s.Delay(s.Owner, s.A, wire.Update, func() { s.Begin(far, s.Dump()) })
		offer, repeat := s.Drop(s.Owner, far), s.Hold(far, stage.Anyone, wire.Call)
		s.Begin(s.Owner, s.Put()) // takes no short cut, and so keeps no short-cut write
		s.Pass(10 * ms)
		deliver()
		s.Pass(20 * ms)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(300 * ms)
		offer()
		repeat()
		s.Pass(50*ms + s.UpTo(150*ms)) // since the entry's verdict, and so its repeat, comes with its next probe
		stage.LoseOwner(s)
	}, Catches: []string{"vote names the latest position"}},

	{Name: "both followers take a floor, and its holder's disk goes back unnoticed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.Owner.Disk.AfterCrash(0)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Note)
		s.Stranger().Attempt(s.Put(), s.ByName["r1"], 50*ms, func(call.Reply) {})
		s.Pass(20 * ms)
		s.Restart(s.A)
		s.Restart(s.B)
		s.Pass(60 * ms)
		s.Owner.ReplaceDisk(copied)
	}, Catches: []string{"floor outlasts its holder's write"}},

	{Name: "a short-cut write is handed over unsynced and lost in a crash, after it has replaced an earlier one", Kind: stage.Strict, Play: func(s *stage.Stage) {
		far, copied := s.ByName["r1"], s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Drop(s.A, s.Owner, wire.Ack)
		s.Stranger().Must(s.Put(), far, time.Second)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		vouch := s.Drop(s.Owner, s.A, wire.Vouch) // a repeated vouch waits for no sync
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(50 * ms)
		free := s.Once(s.Owner.StallDisk())
		s.Stranger().Attempt(s.Put(), far, 50*ms, func(call.Reply) {})
		s.Pass(20 * ms)
		note := s.Hold(s.A, s.Owner, wire.Note)
		vouch()
		s.Pass(100 * ms)
		s.Drop(s.Owner, s.A, wire.Vouch) // another would bring the earlier pledge back
		s.Restart(s.Owner)
		free()
		s.Pass(50 * ms)
		note()
		for range 20 {
			s.Pass(100 * ms)
			s.A.Campaign(s.G)
		}
		stage.LoseOwner(s)
	}, Catches: []string{"floor falls below its holder"}},

	{Name: "the root's other voters miss a write and restart, and its owner's disk is lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
		regionals := []*sim.Machine{s.ByName["r1"], s.ByName["r2"], s.ByName["r3"]}
		for _, m := range regionals {
			s.Drop(stage.Anyone, m, wire.Update)
		}
		s.B.Process.Post(func() { s.B.Process.Node.SetSetting("x", []byte("y"), func(*call.Error) {}) })
		s.Pass(50 * ms)
		for _, m := range regionals {
			s.Restart(m)
		}
		s.Pass(50 * ms)
		sim.Pick(s.Rand, regionals...).ReplaceDisk(sim.NewDisk())
	}, Catches: []string{"root keeps unconfirmed writes"}},

	{Name: "a group is born again, under a lower ballot than its voters' floors", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.C.Disk.AfterCrash(0)
		s.G = s.AddGroup("kv", call.Strict)
		speak := s.Drop(s.C, stage.Anyone, wire.Update, wire.Prepare, wire.Note)
		s.Begin(s.C, s.Put())
		s.Pass(100 * ms)
		s.Restart(s.C)
		for _, m := range s.Machines {
			if s.Pass(30 * ms); m != s.C {
				s.Restart(m)
			}
		}
		s.Pass(100 * ms)
		s.C.ReplaceDisk(copied)
		speak()
		s.C.Start()
		s.Pass(500 * ms)
		s.Do(s.C, s.Put())
	}, Catches: []string{"floor is no promise"}},

	{Name: "a vote arrives after its disk has gone back and been vouched for", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Delay(s.A, s.Owner, wire.Ack, func() { s.Begin(s.Owner, s.Put()) })
		s.Drop(s.Owner, s.A, wire.Update)
		s.A.ReplaceDisk(copied)
		s.A.Start()
		s.Pass(30 * ms)
		deliver()
		s.Pass(10 * ms)
		stage.LoseOwner(s)
	}, Catches: []string{"vote of an earlier run counts late"}},
}...)
