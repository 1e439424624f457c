package moves

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// keepInTheDark lets a machine hear nothing of the catalog, or of where groups are.
func keepInTheDark(s *stage.Stage, m *sim.Machine) (lift func()) {
	return s.Drop(stage.Anyone, m, wire.Changes, wire.Owners, wire.Hint)
}

func mustNotListAsWhole(s *stage.Stage, entry *sim.Machine) {
	for range 2 { // before the holders are known to be down, and after
		if names, err := s.List(entry); err == nil && !slices.Contains(names, s.G.Name) {
			s.Failf("the list claims to be whole: %q", names)
		} else if !slices.Contains(names, s.Groups[0].Name) {
			s.Failf("the list leaves out what is known: %q, %v", names, err)
		}
	}
}

// birthplaces counts those on the disk of a regional.
func birthplaces(w *sim.World) (n int) {
	w.Machines[0].Disk.Keys.Scan(func(key string, _ []byte) bool {
		if key[0] == env.SlotSpace && strings.HasPrefix(key[env.SlotPrefixBytes:], "ap") {
			n++
		}
		return true
	})
	return n
}

// mustHaveItsFunctionsLevel calls a group of fickle, first at one entry, and then heals.
func mustHaveItsFunctionsLevel(s *stage.Stage, entry *sim.Machine, name string) {
	request := stage.Invoking(call.Group{Function: "fickle", Name: name}, "dump", "{}", "")
	s.CallAt(entry, request)
	s.Heal()
	s.Await(sim.ProgressWithin, s.Weakness)
	deployed := sim.Ask(s.D.Process, (*node.Node).Functions)
	deployed = slices.DeleteFunc(slices.Clone(deployed), func(d function.Deployment) bool { return d.Name != "fickle" })
	if reply, want := s.CallAt(s.D, request), deployed[len(deployed)-1].Manifest.Level; reply.Level != want {
		s.Failf("the function is %s, and its group gives %s: %v", want, reply.Level, reply.Err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a message is sent to a name whose disks were lost while it was unused", Kind: stage.Posting, Play: func(s *stage.Stage) {
		sender := s.G
		voters := s.Spare(s.C)
		to := s.G
		s.G = sender
		s.LoseInTurn(voters[:1+s.Rand.IntN(len(voters))]...)
		s.Mail(to, sim.Argument{})
		s.Await(sim.ProgressWithin, func() string {
			if !s.Post.Ran[to.Name+" got/"+sender.Name] {
				return "the message doesn't arrive"
			}
			return ""
		})
	}, Catches: []string{"lapsed name is never born"}},

	stage.Story{Name: "a name lapses while the only holder of its group is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		holders := s.BearUnlisted(s.SpareOnThree())
		holders[1].Crash()
		holders[0].ReplaceDisk(sim.NewDisk())
		s.Undo[len(s.Undo)-1]()
		holders[0].Start()
		s.Pass(3 * time.Second)
		for range 3 {
			s.Do(s.C, s.Dump())
		}
	}, Catches: []string{"lapsed name is born again beside a silent voter"}},

	stage.Story{Name: "a name lapses, and one of its other nodes goes out after the repair", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		s.LoseInTurn(voters[0])
		s.Pass(5 * time.Second)
		voters[1+s.Rand.IntN(2)].Crash()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}},

	stage.Story{Name: "a name loses one of five disks, and two more of its nodes go out after the repair", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOn(s.Owner, s.A, s.D, s.C, s.B)
		s.LoseInTurn(s.D)
		s.Pass(5 * time.Second)
		s.Isolate(voters[:2]...)
		s.MustWriteAt(s.ByName["r1"], sim.FailOverWithin)
	}},

	stage.Story{Name: "a name loses one of five disks while another of its nodes is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.D.ReplaceDisk(sim.NewDisk())
		s.D.Start()
		s.Pass(2 * time.Second)
		s.MustWriteAt(s.ByName["r1"], sim.FailOverWithin)
	}},

	stage.Story{Name: "a name loses one of five disks while the other two that hold its group are out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		holders := s.BearUnlisted(s.SpareOn(s.A, s.D, s.C, s.ByName["r1"], s.B))
		holders[1].Crash()
		holders[2].Crash()
		holders[0].ReplaceDisk(sim.NewDisk())
		s.Undo[len(s.Undo)-1]()
		holders[0].Start()
		s.Pass(3 * time.Second)
		for range 3 {
			s.Do(s.Owner, s.Dump())
		}
	}},

	stage.Story{Name: "an entry hasn't heard that a name has lapsed, and been born elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		keepInTheDark(s, s.D)
		s.SetStanding(member.Draining, voters[:2]...)
		apart := s.Isolate(s.D) // so that it gets no voter
		s.Stranger().Must(s.Put(), s.ByName["r1"], sim.ProgressWithin)
		apart()
		s.Pass(time.Second)
		s.Do(s.D, s.Dump())
		s.SetStanding(member.Active, voters[:2]...)
	}},

	stage.Story{Name: "a removed node lives on, and bears a name that has been born elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOnThree()
		back := s.Isolate(s.Owner)
		s.Records = append(s.Records, history.Record{DiskLoss: &history.DiskLoss{Node: s.Owner.Name, Start: history.Time(s.Now), End: history.Time(time.Hour)}})
		s.Owner.OldDisk = true // so it may give it up
		s.SetStanding(member.Removed, s.Owner)
		s.Stranger().Must(s.Put(), s.C, sim.ProgressWithin)
		s.Drop(stage.Anyone, s.Owner, wire.Changes, wire.Owners, wire.Hint, wire.Answer, wire.Offer)
		back()
		for range 3 {
			s.Do(s.Owner, s.Dump())
		}
		s.SetStanding(member.Active, s.Owner)
	}, Catches: []string{"retired disk is heard"}},

	stage.Story{Name: "a name's first owner sets out to move it before any write has committed, and is lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOnThree()
		for _, m := range []*sim.Machine{s.A, s.B} {
			s.Drop(s.Owner, m)
		}
		s.Hush(s.Owner)
		s.Begin(s.Owner, s.Put())
		s.Pass(10 * ms)
		s.Voter(s.G, s.Owner, s.C, s.D, s.ByName["r1"], s.ByName["r2"])
		s.Pass(time.Second)
		s.Owner.ReplaceDisk(sim.NewDisk())
		s.Heal()
		s.Pass(3 * time.Second)
		s.Stranger().Must(s.Put(), s.C, sim.ProgressWithin)
	}, Catches: []string{"unborn group enlists voters"}},

	stage.Story{Name: "a name is first used, by cut-off nodes, after its birthplace has been forgotten", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.Spare(s.C)
		for _, skew := range []time.Duration{2 * time.Hour, 4 * time.Hour, 0} { // so eras pass, and the name is young
			s.Jump(skew)
			s.Pass(10 * time.Second)
		}
		if n := birthplaces(s.World); n > 0 {
			s.Failf("the root still has %d birthplaces", n)
		}
		holders := slices.DeleteFunc(voters, func(m *sim.Machine) bool { return m.Kind == member.Regional })
		s.Isolate(holders...)
		if reply := s.ReplyTo(holders[0], s.Put()); reply.Err == nil {
			mustNotListAsWhole(s, s.ByName["r1"])
		}
	}, Catches: []string{"name of a past era is born unlisted", "voter takes the entry's word for a minted name"}},

	stage.Story{Name: "a list is made while all that hold a newborn group are out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.BearUnlisted(s.Spare(s.C))
		mustNotListAsWhole(s, s.ByName["r1"])
	}, Catches: []string{"list does without a quorum of first voters"}},

	stage.Story{Name: "a list is made while one holder of a newborn group is out, and the other has gone back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.Spare(s.C)
		s.Pass(time.Second)
		before := map[*sim.Machine]*sim.Disk{}
		for _, m := range voters {
			before[m] = m.Disk.AfterCrash(0)
		}
		holders := s.BearUnlisted(voters)
		s.Undo[len(s.Undo)-1]()
		for _, m := range holders {
			m.Crash()
		}
		holders[1].ReplaceDisk(before[holders[1]])
		holders[1].Start()
		s.Pass(3 * time.Second)
		mustNotListAsWhole(s, s.ByName["r1"])
	}, Catches: []string{"old disk answers a roll call"}},

	stage.Story{Name: "a list is made while one node is out, long after its neighbour lost a disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.Spare(s.C)
		s.LoseInTurn(voters[:len(voters)/2]...)
		s.Pass(5 * time.Second)
		voters[len(voters)/2].Crash()
		if names, err := s.List(voters[0]); err != nil {
			s.Failf("the list is %q: %v", names, err)
		}
	}, Catches: []string{"birthplace outlasts its disks"}},

	stage.Story{Name: "an entry hasn't heard that a function's level has changed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		keepInTheDark(s, s.C)
		if err := s.Command(s.A, stage.DeployFickle(call.Strict)); err != nil {
			s.Failf("the deploy fails: %v", err)
		}
		mustHaveItsFunctionsLevel(s, s.C, "g")
	}, Catches: []string{"shard takes the entry's word for a level"}},

	stage.Story{Name: "a group is born while its function's level changes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		early := call.Group{Function: "fickle", Name: "g"} // in the list
		for directory.Parent(state.GroupOf(early)) != directory.Shard(0) {
			early.Name = strconv.Itoa(s.Unique())
		}
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		s.B.Process.Post(func() { stage.DeployFickle(call.Strict)(s.B.Process.Node, func(*call.Error) {}) })
		s.Pass(s.UpTo(1200 * ms))
		s.CallAt(s.C, stage.Invoking(early, "dump", "{}", ""))
		s.Pass(2 * time.Second)
		mustHaveItsFunctionsLevel(s, s.C, early.Name)
	}, Catches: []string{"birth ignores a notice", "level changes after its notice is withdrawn"}},

	stage.Story{Name: "a function's level is changed while the first voters of a name hear nothing", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		name := s.Mint(s.C, "fickle")
		s.Pass(time.Second)
		for _, m := range []*sim.Machine{s.Owner, s.A, s.C, s.D} {
			s.Drop(stage.Anyone, m, wire.Changes, wire.Answer, wire.Offer)
		}
		_ = s.Command(s.B, stage.DeployFickle(call.Strict)) // it may be refused
		mustHaveItsFunctionsLevel(s, s.C, name)
	}, Catches: []string{"level changes though a node has had no notice", "roll call is answered by an old catalog"}},

	stage.Story{Name: "a name is first used after its function's level has changed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		name := s.Mint(s.C, "fickle")
		s.Demand("deploy", stage.DeployFickle(call.Strict))
		mustHaveItsFunctionsLevel(s, s.C, name)
	}},

	stage.Story{Name: "the node that is changing a function's level dies", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		s.B.Process.Post(func() { stage.DeployFickle(call.Strict)(s.B.Process.Node, func(*call.Error) {}) })
		s.Pass(s.UpTo(300 * ms))
		s.B.Crash()
		s.Pass(time.Second)
		if reply := s.CallAt(s.A, stage.Invoking(call.Group{Function: "fickle", Name: "g"}, "dump", "{}", "")); reply.Err != nil {
			s.Failf("a birth fails: %v", reply.Err)
		}
		mustHaveItsFunctionsLevel(s, s.A, "g")
	}},
)
