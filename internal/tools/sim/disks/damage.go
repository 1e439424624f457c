package disks

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// bare takes off the prefix that the function gives its keys.
func bare(key string) string { return strings.TrimLeft(key, "abcdefghijklmnopqrstuvwxyz/") }

// storedOn gives the key under which a slot holds what a put wrote.
func storedOn(s *stage.Stage, d *sim.Disk, slot state.Slot, put *sim.Request) string {
	for _, key := range d.KeysUnder(append(sim.SlotPrefix(slot), 'a')) {
		if bare(key[len(sim.SlotPrefix(slot))+1:]) == put.Arg.Key {
			return key
		}
	}
	s.Failf("slot %d lacks the key %q", slot, put.Arg.Key)
	return ""
}

// lose takes what a put wrote out of a machine's replica, beneath any node that runs there.
func lose(s *stage.Stage, m *sim.Machine, put *sim.Request) {
	m.Disk.Keys.Delete(storedOn(s, m.Disk, m.Disk.VoterOf(s.G.Group).Slot, put))
	m.Spoilt = true
}

// makeLarge makes the group take many turns to check.
func makeLarge(s *stage.Stage) {
	for range 12 {
		put := s.Put()
		put.Arg.Value = new(strings.Repeat("x", 64<<10))
		s.Do(s.Owner, put)
	}
}

func ownerLosesAKey(s *stage.Stage) {
	put := s.PutEverywhere()
	s.Owner.Crash()
	lose(s, s.Owner, put)
	s.Owner.Start()
	s.Do(s.Owner, s.Dump())
	s.AwaitMended()
}

func exportDamaged(s *stage.Stage) {
	put := s.PutEverywhere()
	lose(s, s.Owner, put)
	s.Await(sim.ProgressWithin, func() string {
		keys, err := exportedKeys(s)
		if err == nil && !slices.ContainsFunc(keys, func(ch state.Change) bool { return ch.Key[0] == 'a' && bare(ch.Key[1:]) == put.Arg.Key }) {
			s.Failf("the archive lacks a key")
		} else if err != nil {
			return err.Error()
		}
		return ""
	})
	s.AwaitMended()
}

var _ = Stories.Tell(
	stage.Story{Name: "an owner restarts with a key missing", Kind: stage.Strict, Play: ownerLosesAKey, Catches: []string{"loaded replica isn't checked"}},

	stage.Story{Name: "the owner of a large group restarts with its last key missing", Kind: stage.Strict, Play: func(s *stage.Stage) {
		makeLarge(s)
		ownerLosesAKey(s)
	}},

	stage.Story{Name: "a write reaches a large replica in the middle of its check", Kind: stage.Strict, Play: func(s *stage.Stage) {
		makeLarge(s)
		put := s.PutEverywhere()
		s.A.Crash()
		lose(s, s.A, put)
		s.Drop(s.A, s.Owner, wire.Inquiry)
		inquire := s.Delay(s.A, s.B, wire.Inquiry, s.A.Start)
		resume, sound := s.B.Pause(), s.B.Disk.VoterOf(s.G.Group).Slot
		inquire()
		s.Pass(5 * ms)
		first := s.Put()
		first.Arg.Key = "0"
		s.Begin(s.Owner, first)
		s.Pass(50 * ms)
		resume()
		if s.Pass(time.Second); s.B.Disk.VoterOf(s.G.Group).Slot != sound {
			s.Failf("a sound replica was taken for damaged")
		}
	}, Catches: []string{"replica votes while it is checked"}},

	stage.Story{Name: "a large group is checked at every voter at once", Kind: stage.Strict, Play: func(s *stage.Stage) {
		makeLarge(s)
		s.Pass(time.Second)
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Stranger().MustSave(s.Put())
	}},

	stage.Story{Name: "an owner restarts with a request's record missing, and the request is repeated", Kind: stage.Strict, Play: func(s *stage.Stage) {
		add := s.Add(0)
		s.Do(s.Owner, add)
		s.Pass(time.Second)
		s.Owner.Crash()
		damaged := s.Owner.Disk.VoterOf(s.G.Group).Slot
		for _, key := range s.Owner.Disk.KeysUnder(append(sim.SlotPrefix(damaged), 'u')) {
			s.Owner.Disk.Keys.Delete(key)
		}
		s.Owner.ReplaceDisk(s.Owner.Disk)
		s.Owner.Start()
		s.Do(s.Owner, add)
		s.AwaitCopiedAgain(s.Owner, damaged)
		s.SettleOn(s.Owner, s.A, s.B)
		s.Do(s.Owner, add)
	}},

	stage.Story{Name: "a follower loses the record of a write that only the owner shares, which is then cut off", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.Owner, s.B)
		s.PutEverywhere()
		s.A.Crash()
		s.A.Disk.Keys.Delete(s.A.Disk.KeysUnder(append(sim.SlotPrefix(s.A.Disk.VoterOf(s.G.Group).Slot), 'u'))[0])
		s.Drop(s.Owner, s.A, wire.Update, wire.Prepare)
		s.A.Start()
		s.Pass(time.Second)
		s.Isolate(s.Owner)
		s.StandAndRead(s.B)
	}, Catches: []string{"an emptied voter takes back its votes"}},

	stage.Story{Name: "an owner loses the record of a write that it alone holds, and has claimed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.PutEverywhere()
		heard := s.Drop(s.Owner, stage.Anyone, wire.Update)
		s.Begin(s.Owner, s.Put())
		s.Pass(50 * ms)
		s.Owner.Crash()
		s.B.Crash()
		s.A.Crash()
		heard()
		s.Owner.Disk.Keys.Delete(s.Owner.Disk.KeysUnder(append(sim.SlotPrefix(s.Owner.Disk.VoterOf(s.G.Group).Slot), 'u'))[0])
		s.Drop(stage.Anyone, stage.Anyone, wire.Call) // so that only one voter has cause to stand
		for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
			m.Start()
		}
		s.Pass(time.Second)
		s.Await(sim.ProgressWithin, func() string {
			if s.A.Campaign(s.G); s.Owner.Disk.VoterOf(s.G.Group).Header.Exists() {
				return ""
			}
			return "no voter can win"
		})
	}, Catches: []string{"an emptied voter's unconfirmed writes stand"}},

	stage.Story{Name: "a damaged replica is never called", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		s.Pass(10 * time.Second) // past the wakes that follow a move
		s.B.CrashKeeping(len(s.B.Disk.TurnEnds))
		lose(s, s.B, put)
		s.B.Start()
		s.AwaitMended()
	}, Catches: []string{"idle replica isn't checked"}},

	stage.Story{Name: "a replica that is never called restarts with a request's record missing", Kind: stage.Strict, Play: restartIdleAndDamaged, Catches: []string{"an emptied voter waits for a write"}},

	stage.Story{Name: "a replica of a minted name that is never called restarts with a key missing", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOn(s.C, s.A, s.B)
		s.Stranger().Must(s.Put(), s.C, sim.ProgressWithin)
		s.SettleOn(s.Owner, s.A, s.B)
		restartIdleAndDamaged(s)
	}},

	stage.Story{Name: "a replica goes back whole, on a disk that is otherwise up to date", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.PutEverywhere()
		old := s.A.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B)
		s.PutEverywhere()
		s.A.Crash()
		d := s.A.Disk.AfterCrash(0)
		for _, key := range append(d.KeysUnder(sim.SlotPrefix(d.VoterOf(s.G.Group).Slot)), string(keyspace.Voter.Key(s.G.String()))) {
			sim.Harms["stale"](s.World, d, old, key)
		}
		s.A.ReplaceDisk(d)
		s.A.Start()
		s.Pass(time.Second)
		stage.LoseOwner(s)
	}, Catches: []string{"census isn't checked"}},

	stage.Story{Name: "a running owner loses a key, and its group moves", Kind: stage.Strict, Play: func(s *stage.Stage) {
		lose(s, s.Owner, s.PutEverywhere())
		s.Voter(s.G, s.C, s.D, s.B)
		s.Pass(2 * time.Second)
		s.Do(s.C, s.Dump())
		s.AwaitMended()
	}, Catches: []string{"snapshot isn't checked"}},

	stage.Story{Name: "a running owner loses a key, and its group is exported", Kind: stage.Strict, Play: func(s *stage.Stage) {
		exportDamaged(s)
	}, Catches: []string{"export isn't checked"}},

	stage.Story{Name: "a running owner loses a key, and its group is exported in parts", Kind: stage.Strict, Play: func(s *stage.Stage) {
		makeLarge(s)
		makeLarge(s)
		exportDamaged(s)
	}},

	stage.Story{Name: "a copy restarts with a key missing", Kind: stage.Causal, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		s.UseCopy(s.C)
		s.Pass(3 * time.Second)
		s.C.CrashKeeping(len(s.C.Disk.TurnEnds))
		record, _ := s.C.Disk.Get(keyspace.Copy.Key(s.G.String()))
		var stored core.Mirror
		wire.MustDecode(record[1:], &stored) // after its level
		s.C.Disk.Keys.Delete(storedOn(s, s.C.Disk, stored.Slot, put))
		s.C.Start()
		s.Pass(time.Second)
		s.UseCopy(s.C)
	}, Catches: []string{"stored copy isn't checked"}},

	stage.Story{Name: "every replica has the same fault, and all restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put, voters := s.PutEverywhere(), []*sim.Machine{s.Owner, s.A, s.B}
		var repairs []func()
		for _, m := range voters {
			m.Crash()
			key := storedOn(s, m.Disk, m.Disk.VoterOf(s.G.Group).Slot, put)
			value, _ := m.Disk.Keys.Delete(key)
			repairs = append(repairs, func() {
				m.Crash()
				m.Disk.Keys.Set(key, value)
			})
		}
		s.Heal()
		s.Do(s.Owner, s.Dump())
		s.Pass(5 * time.Second) // no disk may be given up meanwhile
		for _, repair := range repairs {
			repair()
		}
	}, Catches: []string{"shared fault empties every replica"}},
)

// ruin has some voters lose the same value, and restart.
func ruin(s *stage.Stage, put *sim.Request, voters ...*sim.Machine) {
	for _, m := range voters {
		m.Crash()
		lose(s, m, put)
	}
	s.Heal()
	s.Pass(5 * time.Second)
}

func deleteRuined(s *stage.Stage) *call.Error {
	return s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.Delete(s.G.Group, done) })
}

func mustDeleteRuined(s *stage.Stage) {
	if err := deleteRuined(s); err != nil {
		s.Failf("the delete fails: %v", err)
	}
	s.Groups = nil
	s.Await(sim.ProgressWithin, func() string {
		for _, m := range s.Machines {
			if m.Disk.VoterOf(s.G.Group) != nil {
				return m.Name + " keeps its replica"
			}
		}
		return s.Weakness()
	})
}

var _ = Stories.Tell(
	stage.Story{Name: "every replica has the same fault, and the group is deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		ruin(s, s.PutEverywhere(), s.Owner, s.A, s.B)
		mustDeleteRuined(s)
	}},

	stage.Story{Name: "two replicas have the same fault, the third lags, and the group is deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.A)
		ruin(s, s.PutEverywhere(), s.Owner, s.B)
		mustDeleteRuined(s)
	}},

	stage.Story{Name: "two replicas have the same fault, the third lags and stands for a call, and the group is deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.A)
		ruin(s, s.PutEverywhere(), s.Owner, s.B)
		s.Do(s.Owner, s.Dump())
		mustDeleteRuined(s)
	}},

	stage.Story{Name: "one replica is damaged, the others are out, and a delete is tried", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		s.Isolate(s.Owner, s.A)
		s.B.Crash()
		lose(s, s.B, put)
		s.B.Start()
		if s.Pass(5 * time.Second); deleteRuined(s) == nil {
			s.Failf("one replica has deleted its group")
		}
		s.Pass(sim.ProgressWithin)
	}, Catches: []string{"one damaged replica ends its group"}},
)

// exportedKeys fetches every part of the group's archive.
func exportedKeys(s *stage.Stage) (keys []state.Change, err *call.Error) {
	for previous := []byte(nil); ; {
		var data []byte
		err := s.Command(s.C, func(at *node.Node, done func(*call.Error)) {
			got := func(part []byte, err *call.Error) {
				data = part
				done(err)
			}
			if previous == nil {
				at.Export(s.G.Group, got)
			} else {
				at.ContinueExport(s.G.Group, previous, got)
			}
		})
		if err != nil || data == nil {
			return keys, err
		}
		part, malformed := state.ParsePart(data)
		if malformed != nil {
			s.Failf("%v", malformed)
		}
		keys, previous = append(keys, part.Keys...), data
	}
}

func restartIdleAndDamaged(s *stage.Stage) {
	s.PutEverywhere()
	s.Pass(10 * time.Second)
	s.B.CrashKeeping(len(s.B.Disk.TurnEnds))
	damaged := s.B.Disk.VoterOf(s.G.Group).Slot
	s.B.Disk.Keys.Delete(s.B.Disk.KeysUnder(append(sim.SlotPrefix(damaged), 'u'))[0])
	s.B.Start()
	s.AwaitCopiedAgain(s.B, damaged)
}
