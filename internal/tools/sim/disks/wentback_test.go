package disks

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/rescue"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// copyInTurn copies the folders one by one, and does some work after each.
func copyInTurn(machines []*sim.Machine, between func()) map[*sim.Machine]*sim.Disk {
	copies := map[*sim.Machine]*sim.Disk{}
	for _, m := range machines {
		copies[m] = m.Disk.AfterCrash(0)
		between()
	}
	return copies
}

func savePut(s *stage.Stage) *sim.Request {
	s.Remember()
	s.Blind = false
	put := s.Put()
	s.Stranger().Must(put, s.Owner, sim.FailOverWithin)
	s.Pass(time.Second)
	return put
}

func TestALossIsAcceptedOnCopiesOfOneInstant(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := savePut(s)
		copies := copyInTurn(s.Machines, func() {})
		for _, m := range s.Machines {
			m.ReplaceDisk(copies[m])
			m.AcceptLoss()
		}
		s.Heal()
		s.Pass(10 * time.Second)
		if aside := s.Stats["disks condemned"]; aside > 0 {
			s.Failf("%d of %d stamped nodes have set their stores aside", aside, len(s.Machines))
		}
		s.MustHold(s.B, put)
	}}.TakeAll(t)
}

// rescueAll gives what some disks hold of each group.
func rescueAll(s *stage.Stage, disks ...*sim.Disk) map[call.Group]rescue.Saved {
	var stores []rescue.Store
	for _, disk := range disks {
		stores = append(stores, rescue.Store{Read: func(visit func(env.Reader)) error { visit(disk); return nil }})
	}
	saved := map[call.Group]rescue.Saved{}
	stopped, err := rescue.Survey(stores)
	if err == nil {
		err = stopped.Export(sim.Epoch.Add(s.Now), func(g rescue.Saved) error { saved[g.Group] = g; return nil })
	}
	if err != nil {
		s.Failf("a rescue fails: %v", err)
	}
	return saved
}

func rescued(s *stage.Stage, copies map[*sim.Machine]*sim.Disk) rescue.Saved {
	return rescueAll(s, slices.Collect(maps.Values(copies))...)[s.G.Group]
}

func holds(saved rescue.Saved, put *sim.Request) bool {
	archive, err := state.ParseArchive(saved.Archive)
	return err == nil && bytes.Contains(sim.Encode(archive.Contents(time.Time{})), []byte("/"+put.Arg.Key+`"`))
}

func TestCopiesTakenSecondsApartAreRescued(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		puts := []*sim.Request{savePut(s)}
		order := slices.Clone(s.Machines)
		s.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		saved := rescued(s, copyInTurn(order, func() { puts = append(puts, savePut(s)) }))
		// A write after the first voter's copy has reached one of the other two.
		second := slices.IndexFunc(order, func(m *sim.Machine) bool { return m == s.Owner || m == s.A || m == s.B }) + 1
		for i, put := range puts[:second+1] {
			if saved.Flaw != nil || !holds(saved, put) {
				s.Failf("the rescued group lacks write %d, or has a flaw: %v", i, saved.Flaw)
			}
		}
	}}.TakeAll(t)
}

func TestARescueNamesAGroupThatMayLackAWrite(t *testing.T) {
	t.Parallel()
	for how, copyAll := range map[string]func(*stage.Stage) map[*sim.Machine]*sim.Disk{
		"it moves from the later copies to the earlier": func(s *stage.Stage) map[*sim.Machine]*sim.Disk {
			r1 := s.ByName["r1"]
			early := copyInTurn([]*sim.Machine{s.C, s.D, r1}, func() {})
			s.SettleOn(s.C, s.D, r1)
			s.Pass(time.Minute)
			copies := copyInTurn(s.Machines, func() {})
			maps.Copy(copies, early)
			return copies
		},
		"most of its voters are left out": func(s *stage.Stage) map[*sim.Machine]*sim.Disk {
			copies := copyInTurn(s.Machines, func() {})
			delete(copies, s.Owner)
			delete(copies, s.A)
			return copies
		},
		"most of its replicas are damaged": func(s *stage.Stage) map[*sim.Machine]*sim.Disk {
			copies := copyInTurn(s.Machines, func() {})
			for _, disk := range []*sim.Disk{copies[s.Owner], copies[s.A]} {
				disk.Set(keyspace.Data.Numbered(uint64(disk.VoterOf(s.G.Group).Slot), "astray"), []byte("x"))
			}
			return copies
		},
	} {
		t.Run(how, func(t *testing.T) {
			stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
				put := savePut(s)
				if saved := rescued(s, copyAll(s)); saved.Flaw == nil {
					s.Failf("the group is not named, and has the write: %v", holds(saved, put))
				}
			}}.TakeAll(t)
		})
	}
}

// disksWithout copies all, and leaves out some groups' replicas.
func disksWithout(s *stage.Stage, groups ...call.Group) (disks []*sim.Disk) {
	for _, m := range s.Machines {
		disk := m.Disk.AfterCrash(0)
		for _, g := range groups {
			disk.Delete(keyspace.Voter.Key(g.String()))
		}
		disks = append(disks, disk)
	}
	return disks
}

func TestARescueLeavesADeletedGroupDeleted(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := stage.Aside{Stage: s, Group: stage.Named("kv", "erased")}
		s.MustWork(g.CallWith("", s.Owner, "add", `{"key":"n","n":1}`, "").Err)
		s.Pass(time.Second)
		before := disksWithout(s)
		s.MustWork(g.Delete())
		s.Pass(time.Minute)
		if saved := rescueAll(s, append(before, disksWithout(s)...)...)[g.Group]; saved.Archive != nil && !saved.Deleted {
			s.Failf("it is back")
		}
	}}.TakeAll(t)
}

func TestARescueNamesGroupsThatDisagreeOnAMessage(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("post", 0))
		sender, receiver := stage.Sender, stage.Named("post", "receiver")
		send := func() {
			s.Expect("e2", stage.Invoking(sender, "send", `{"key":"receiver"}`, ""), `{}`)
			s.Pass(5 * time.Second)
		}
		send()
		early := disksWithout(s)
		send()
		for _, lagging := range [][]call.Group{nil, {sender}, {receiver}, {sender, receiver}} {
			saved, disagree := rescueAll(s, append(disksWithout(s, lagging...), early...)...), len(lagging) == 1
			for _, g := range []call.Group{sender, receiver} {
				if saved[g].Archive == nil || (saved[g].Flaw != nil) != disagree {
					s.Failf("with %v from before a message, %s has %d bytes and the flaw %v", lagging, g, len(saved[g].Archive), saved[g].Flaw)
				}
			}
		}
	}}.TakeAll(t)
}

func TestARescueNamesNoGroupForAMessageToADeletedOne(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("post", 0))
		receiver := stage.Aside{Stage: s, Group: stage.Named("post", "receiver")}
		send := func() {
			s.Expect("e2", stage.Invoking(stage.Sender, "send", `{"key":"receiver"}`, ""), `{}`)
			s.Pass(5 * time.Second)
		}
		send()
		s.MustWork(receiver.Delete())
		send()
		for _, wait := range []time.Duration{0, 2 * time.Minute} { // its replicas go, and the directory keeps its remains
			s.Pass(wait)
			for g, saved := range rescueAll(s, disksWithout(s)...) {
				if saved.Flaw != nil {
					s.Failf("after %v, %s has the flaw %v", wait, g, saved.Flaw)
				}
			}
		}
	}}.TakeAll(t)
}
