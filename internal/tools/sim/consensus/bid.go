package consensus

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// bidFromBehind has a and d miss a write, and c miss the bid.
func bidFromBehind(s *stage.Stage, r *sim.Request) {
	s.SetUpBid()
	s.Drop(s.Owner, s.D, wire.Update)
	s.Do(s.Owner, s.Put())
	s.Drop(s.A, s.C, wire.Prepare)
	s.BidWith(r)
	s.Pass(1500 * ms)
}

// loseWonBid has a's disk go back to just before it won its bid, once the bid's write has been answered.
func loseWonBid(s *stage.Stage, meanwhile func()) {
	promises := s.Hold(stage.Anyone, s.A, wire.Promise, wire.Ack)
	s.BidWith(s.Put())
	meanwhile()
	s.Drop(s.A, stage.Anyone, wire.Update)
	copied := s.A.Disk.AfterCrash(0)
	promises()
	s.Pass(30 * ms)
	s.A.ReplaceDisk(copied)
	s.Heal()
	s.Drop(s.D, stage.Anyone, wire.Prepare)
	s.Drop(s.C, stage.Anyone, wire.Prepare)
	s.Drop(s.A, stage.Anyone, wire.Prepare, wire.Call)
	s.Pass(500 * ms)
	s.LeaveTo(s.A, s.D, s.C)
}

// otherGroup voters a group that no checker looks at, and gives a write to it.
func otherGroup(s *stage.Stage, name string, voters ...*sim.Machine) call.Request {
	write := stage.Invoking(stage.Named("kv", name), "add", `{"key":"n","n":1}`, "")
	s.CallAt(voters[0], write)
	s.Pass(time.Second)
	s.Voter(&sim.TrackedGroup{Group: write.Group}, voters...)
	s.Pass(2 * time.Second)
	return write
}

var _ = Stories.Tell(
	stage.Story{Name: "a bid wins, and its winner is lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.BidWith(s.Put())
		s.LeaveTo(s.D, s.A)
	}, Catches: []string{"winner stores another state than it bid"}},

	stage.Story{Name: "a candidate that is behind bids, and a voter that is behind stands", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bidFromBehind(s, s.Put())
		s.LeaveTo(s.D, s.Owner)
	}, Catches: []string{"voter stores a bid on receipt"}},

	stage.Story{Name: "a candidate that is behind bids, and stands again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bidFromBehind(s, s.Put())
		s.LeaveTo(s.A, s.Owner)
	}, Catches: []string{"candidate stores its bid at once"}},

	stage.Story{Name: "a candidate that is behind bids with a read", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bidFromBehind(s, s.Dump())
	}, Catches: []string{"read in a bid needs no quorum"}},

	stage.Story{Name: "a voter crashes before its promise to a bid is durable", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.Drop(s.Owner, s.C, wire.Update)
		s.Drop(s.C, stage.Anyone, wire.Promise, wire.Ack)
		s.Drop(s.D, s.A, wire.Promise) // or a's claim would give the promise back
		free := s.Once(s.D.StallDisk())
		s.BidWith(s.Put())
		s.Restart(s.D)
		free()
		s.Pass(300 * ms)
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.C, s.Owner)
	}, Catches: []string{"voter keeps no unconfirmed write for a promise"}},

	stage.Story{Name: "a candidate crashes before its promise to its own bid is durable", Kind: stage.Strict, Play: func(s *stage.Stage) {
		rejoin := s.SetUpBid()
		s.Drop(s.Owner, s.C, wire.Update)
		s.Drop(s.Owner, s.D, wire.Update)
		s.Drop(s.C, stage.Anyone, wire.Promise)
		s.Drop(s.D, s.A, wire.Promise)
		last := s.Hold(s.D, s.C, wire.Promise) // so that c counts a's promise after a has been vouched for
		free := s.Once(s.A.StallDisk())
		s.BidWith(s.Put())
		s.Restart(s.A)
		free()
		rejoin()
		s.Pass(time.Second)
		last()
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.C, s.Owner)
	}, Catches: []string{"a bid counts as its candidate's synced promise"}},

	stage.Story{Name: "the old owner reaches a candidate that has yet to hear of its bid", Kind: stage.Strict, Play: func(s *stage.Stage) {
		rejoin := s.SetUpBid()
		s.Drop(s.Owner, s.C, wire.Update)
		s.Drop(s.Owner, s.D, wire.Update)
		s.Drop(s.C, s.A, wire.Promise, wire.Ack)
		s.Drop(s.D, s.A, wire.Promise, wire.Ack)
		s.BidWith(s.Put())
		rejoin()
		s.Pass(700 * ms)
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.C, s.Owner)
	}, Catches: []string{"candidate doesn't promise its bid"}},

	stage.Story{Name: "both voters crash before their promises are durable, and the candidate has stored its bid", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.BidToForgetfulVoters(func() {})
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.A, s.Owner)
	}, Catches: []string{"candidate keeps no unconfirmed write for a promise"}},

	stage.Story{Name: "both voters crash before their promises are durable, and the candidate loses its disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		s.Drop(s.A, s.B, wire.Prepare)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Drop(s.B, stage.Anyone, wire.Prepare)
		s.CutFromOwner()
		s.BidToForgetfulVoters(func() {
			s.A.ReplaceDisk(sim.NewDisk())
			s.A.Start()
		})
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.B, s.Owner)
	}, Catches: []string{"provisional winner feeds other voters"}},

	stage.Story{Name: "a voter promises another candidate before it has seen a bid's quorum", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.Drop(s.A, s.C, wire.Update)
		s.Drop(s.B, s.A, wire.Prepare, wire.Update)
		s.Drop(s.B, s.D, wire.Prepare, wire.Update)
		s.Drop(s.B, s.C, wire.Update)
		last := s.Hold(s.D, s.C, wire.Promise)
		s.BidWith(s.Put())
		s.B.Campaign(s.G)
		s.Pass(50 * ms)
		last()
		s.Pass(50 * ms)
		s.LeaveTo(s.B, s.A, s.D)
	}, Catches: []string{"bid is accepted below the promise"}},

	stage.Story{Name: "a disk goes back to before a promise that only a fellow voter has counted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.Drop(s.Owner, s.C, wire.Update)
		s.Drop(s.C, stage.Anyone, wire.Promise, wire.Ack)
		s.Drop(s.D, s.A, wire.Promise)
		copied := s.D.Disk.AfterCrash(0)
		s.BidWith(s.Put())
		s.D.ReplaceDisk(copied)
		s.D.Start()
		s.Pass(300 * ms)
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.C, s.Owner)
	}},

	stage.Story{Name: "a winner's disk goes back to before the write that it bid", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		loseWonBid(s, func() {})
	}, Catches: []string{"voter keeps no unconfirmed write for a candidate"}},

	stage.Story{Name: "a candidate syncs a thousand times before it wins, and its disk then goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		// Some groups have a sync for each call, and another then shows the voters how far it has got.
		var busy []call.Request
		for _, name := range "abcdefgh" {
			busy = append(busy, otherGroup(s, string(name), s.D, s.A, s.B))
		}
		shown := otherGroup(s, "shown", s.A, s.D, s.C, s.Owner, s.B)
		s.SetUpBid()
		s.SyncTime = 50 * time.Microsecond
		loseWonBid(s, func() {
			for i := range 1600 {
				s.Send(s.D, busy[i%len(busy)], func(call.Reply) {})
				s.Pass(ms / 2)
			}
			s.Send(s.A, shown, func(call.Reply) {})
			s.Pass(20 * ms)
		})
	}, Catches: []string{"bid outlives its unconfirmed writes"}},

	stage.Story{Name: "a voter's disk goes back after its answer to a bid has overtaken a promise", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		toVoter, toCandidate := s.Hold(s.C, s.D, wire.Promise), s.Hold(s.C, s.A, wire.Promise)
		s.BidWith(s.Put())
		s.Drop(s.A, stage.Anyone, wire.Update)
		copied := s.D.Disk.AfterCrash(0)
		toVoter()
		s.Pass(30 * ms)
		s.D.ReplaceDisk(copied)
		s.D.Start()
		s.Pass(300 * ms)
		toCandidate()
		s.Pass(30 * ms)
		s.LeaveTo(s.D, s.A, s.C)
	}, Catches: []string{"early answer leaves no stored count"}},

	stage.Story{Name: "the voters accept a bid whose candidate never hears of it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		s.Drop(stage.Anyone, s.A, wire.Promise, wire.Ack)
		s.BidWith(s.Put())
		s.Pass(4 * time.Second)
		s.LeaveTo(s.D, s.Owner)
	}},
)
