package copies

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// testdata/leftovers.gob.gz is a cluster of the fifth release, whose power was cut while e1 was cut off. Its function is "purse kv".
// Each group began with n = 1, and is owned by e4.
//
//	group     e1's local writes                                       meanwhile at the owner
//	plain     n += 10 (ID "first"), put word, delete gone,            n += 100
//	          bank += 3, spend 2 of bank
//	skipped   move n to bank (ID "twice"), spend 1 of bank            move n to safe, move n to bank (ID "twice")
//	taken     first += 1, take n, last += 1                           n += 20
//	repeated  bump n by 5 (ID "twice"), n += 20                       bump n by 5 (ID "twice")
//	long      300 times: put a kilobyte, n += 1
//	wide      none. An earlier cut took big past 64 bits, and ran one add of 5 on both sides. A key has expired since
//	idle      none
//	early     none. The far site e2 has answered a bump of 7 as saved, which only it and its buddy e3 hold
type leftovers struct {
	*stage.Stage
	stored stage.StoredCluster
	back   func() // ends the cut
}

// startStored starts a stored cluster, with e1 still cut off. Before may change the disks.
func startStored(path string, before func(*stage.Stage), play func(leftovers)) func(*stage.Stage) {
	return func(outer *stage.Stage) {
		stored, err := stage.LoadStored(path)
		if err != nil {
			outer.Failf("%v", err)
		}
		s := stage.StoredWorld()
		s.Rand = outer.Rand
		failure := s.Try(func() {
			s.Now, s.Owner, s.A, s.B, s.C, s.D = stored.At+time.Second, s.ByName["e4"], s.ByName["e3"], s.ByName["r3"], s.ByName["e1"], s.ByName["e2"]
			back := s.Isolate(s.C)
			for _, m := range s.Machines {
				for key, value := range stored.Disks[m.Name] {
					m.Disk.Keys.Set(key, value)
				}
			}
			if before != nil {
				before(s)
			}
			for _, m := range s.Machines {
				m.Start()
			}
			play(leftovers{s, stored, back})
		})
		if failure != "" {
			outer.Failf("%s", failure)
		}
	}
}

func withLeftovers(play func(leftovers)) func(*stage.Stage) {
	return startStored(stage.Testdata("leftovers.gob.gz"), nil, play)
}

func (l leftovers) group(name string) stage.Aside {
	return stage.Aside{Stage: l.Stage, Group: stage.Named("kv", name)}
}

// heal ends the cut, and waits until every write has been handed in.
func (l leftovers) heal() {
	l.back()
	l.Await(sim.RepairWithin, func() string {
		for _, m := range l.Machines {
			if m.Process != nil && stage.Status(m).Streams > 0 {
				return m.Name + " still holds writes"
			}
		}
		return ""
	})
}

// readAsWriter reads in the session of a group's last leftover write.
func (l leftovers) readAsWriter(name string) call.Reply {
	return l.group(name).CallWith(l.stored.Sessions[name], l.D, "count", stage.CountN, "")
}

func (l leftovers) mustTellWriterOnce(name string) {
	lost := l.readAsWriter(name)
	l.MustGet(call.SessionLost, lost)
	l.MustWork(l.group(name).CallWith(lost.Session, l.D, "count", stage.CountN, "").Err)
}

func mustHave(g stage.Aside, counts, values string) {
	g.Pass(time.Second) // for the owner's own copy
	g.Expect(g.Owner.Name, stage.Invoking(g.Group, "dump", `{}`, ""), `{"counts":`+counts+`,"values":`+values+`}`)
}

func mustReview(g stage.Aside, review service.Review) (reviewed service.Reviewed) {
	g.Demand("review", func(n *node.Node, done func(*call.Error)) {
		n.Review(g.Group, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	})
	return reviewed
}

// awaitKept waits until the group lists so many writes, each for a cause with the given words, and gives their IDs.
func awaitKept(g stage.Aside, want int, words string) (ids []string) {
	g.Await(sim.ProgressWithin, func() string {
		listed := mustReview(g, service.Review{}).Failed
		ids = nil
		for _, f := range listed {
			if f.Kind == "write" && f.Site == g.C.Name && strings.Contains(f.Cause, words) {
				ids = append(ids, f.ID)
			}
		}
		if len(ids) != want || len(listed) != want {
			return fmt.Sprintf("want %d writes kept for %q, and the group lists %s", want, words, sim.Encode(listed))
		}
		return ""
	})
	return ids
}

func retry(g stage.Aside, ids ...string) {
	if n := mustReview(g, service.Review{Action: service.RetryFailed, IDs: ids}).Count; n != len(ids) {
		g.Failf("%d of %q were retried", n, ids)
	}
}

func discard(g stage.Aside, ids ...string) {
	mustReview(g, service.Review{Action: service.DiscardFailed, IDs: ids})
}

// replaceBox has a second box take the cut-off site's name, and gives what brings the first one back.
func (l leftovers) replaceBox() (bringBack func()) {
	l.Pass(3 * time.Second)
	l.C.Crash()
	l.Pass(100 * ms) // for its last frames to vanish
	first := l.C.Disk
	l.back()
	l.LoseInTurn(l.C)
	l.Pass(15 * time.Second)
	l.mustTellWriterOnce("plain")
	return func() {
		l.PutBack(l.C, first)
		l.Await(sim.RepairWithin, l.Weakness)
	}
}

func holdsKeysOfKind(m *sim.Machine, prefix string) (found bool) {
	m.Disk.Keys.Scan(func(key string, _ []byte) bool {
		found = key[0] == env.SlotSpace && strings.HasPrefix(key[env.SlotPrefixBytes:], prefix)
		return !found
	})
	return found
}

const plainCounts, plainValues = `{"bank":1,"n":111}`, `{"word":"late"}`

func (l leftovers) mustMergeWhatFits() {
	l.heal()
	for name, count := range map[string]int{"plain": 111, "repeated": 26, "long": 301, "early": 8} {
		read := stage.Invoking(stage.Named("kv", name), "count", stage.CountN, "")
		read.Session = l.stored.Sessions[name]
		l.Expect(l.D.Name, read, fmt.Sprintf(`{"count":%d}`, count))
		awaitKept(l.group(name), 0, "")
	}
	mustHave(l.group("plain"), plainCounts, plainValues)
	l.Expect(l.D.Name, stage.Invoking(stage.Named("kv", "plain"), "add", `{"key":"n","n":10}`, "first"), `{"count":11}`)
}

var _ = Stories.Tell(
	stage.Story{Name: "leftover writes arrive", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		mustHave(l.group("plain"), `{"n":101}`, `{"gone":"x"}`)
		l.MustGet(call.SessionBehind, l.readAsWriter("plain"))
		if streams := stage.Status(l.C).Streams; streams != 5 {
			l.Failf("the site counts %d streams with writes", streams)
		}
		l.mustMergeWhatFits()
	}), Catches: []string{"a start forgets leftover writes", "a leftover write is dropped unanswered", "merge counts a repeat twice", "owner ignores the token"}},

	stage.Story{Name: "a group is exported before and after the holders of a saved leftover write are back", Kind: stage.Causal, Play: startStored(stage.Testdata("leftovers.gob.gz"),
		func(s *stage.Stage) {
			for _, holder := range []*sim.Machine{s.D, s.A} {
				s.Drop(holder, stage.Anyone, wire.Call, wire.Held, wire.Flush)
			}
		},
		func(l leftovers) {
			l.back()
			l.Pass(10 * time.Second) // in which they vouch for the owner's disk
			l.Isolate(l.D, l.A)
			l.Pass(10 * time.Second)
			if archive := l.group("early").Export(); archive.Lack() == nil {
				l.Failf("a bump to 8 was answered as saved, and an export that seems whole has %s", sim.Encode(archive.Contents(time.Time{})))
			}
			l.Heal()
			l.Pass(10 * time.Second)
			for _, name := range []string{"early", "idle"} {
				if lack := l.group(name).Export().Lack(); lack != nil {
					l.Failf("all nodes are back, and %v", lack)
				}
			}
			mustHave(l.group("early"), `{"n":8}`, `{}`)
		}), Catches: []string{"an export passes over leftover writes"}},

	stage.Story{Name: "the writer of a leftover write watches beside others", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		g := l.group("plain")
		mustHave(g, `{"n":101}`, `{"gone":"x"}`)
		seen := g.CallWith("", l.D, "dump", `{}`, "")
		watch := func(session string) *call.Reply {
			req, reply := stage.Invoking(g.Group, "dump", `{}`, ""), new(call.Reply)
			req.Watch, req.After, req.Session, req.Timeout = true, seen.Version-1, session, 10*time.Second
			l.Send(l.D, req, func(got call.Reply) { *reply = got })
			return reply
		}
		for range 3 {
			watch(seen.Session)
		}
		own := watch(l.stored.Sessions["plain"] + "," + seen.Session)
		l.Pass(200 * ms)
		l.heal()
		if l.Pass(5 * time.Second); own.Err == nil && !strings.Contains(string(own.Result), "late") {
			l.Failf("it is shown %s", own.Result)
		}
	}), Catches: []string{"watchers share whatever their sessions"}},

	stage.Story{Name: "leftover writes arrive amid crashes and takeovers", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		l.Pass(5 * time.Second)
		l.back()
		for range 6 {
			l.Pass(l.UpTo(600 * ms))
			m := sim.Pick(l.Rand, l.C, l.Owner, l.A)
			l.After(l.UpTo(time.Second), l.Drop(m, stage.Anyone, sim.Pick(l.Rand, wire.Answer, wire.Update, wire.Call)))
			l.Restart(sim.Pick(l.Rand, l.C, l.Owner))
		}
		l.mustMergeWhatFits()
	})},

	stage.Story{Name: "only a buddy has a leftover write that was called saved", Kind: stage.Causal, Play: startStored(stage.Testdata("leftovers.gob.gz"),
		func(s *stage.Stage) { s.Isolate(s.D) },
		func(l leftovers) {
			l.Pass(10 * time.Second)
			mustHave(l.group("early"), `{"n":8}`, `{}`)
		},
	)},

	stage.Story{Name: "leftover writes don't fit, and wait for an operator", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		l.heal()
		taken, skipped := l.group("taken"), l.group("skipped")
		ids := awaitKept(taken, 2, "a counter")
		mustHave(taken, `{"first":1,"n":21}`, `{}`)
		l.mustTellWriterOnce("taken")
		retry(taken, ids[1], ids[0])
		mustHave(taken, `{"first":1,"last":1}`, `{}`)
		l.Expect(l.Owner.Name, stage.Invoking(taken.Group, "take", stage.CountN, "take"), `{"count":21}`)

		retry(skipped, awaitKept(skipped, 1, "doesn't count")...)
		awaitKept(skipped, 1, "refused")
		fillBank(skipped)
		// It stays through a deploy, a retry of all else, and a move.
		l.DeployExport("purse kv")
		mustReview(skipped, service.Review{Action: service.RetryFailed})
		l.Voter(&sim.TrackedGroup{Group: skipped.Group}, l.D, l.A, l.B)
		mustHave(skipped, `{"bank":5,"safe":1}`, `{}`)
		retry(skipped, awaitKept(skipped, 1, "refused")...)
		awaitKept(skipped, 0, "")
		mustHave(skipped, `{"bank":4,"safe":1}`, `{}`)
	}), Catches: []string{"every leftover write is merged", "write that can't be merged is dropped", "a sealed stream is taken for whole"}},

	stage.Story{Name: "a client sends a kept write again", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		awaitKept(g, 1, "")
		fillBank(g)
		l.Expect(l.Owner.Name, stage.Invoking(g.Group, "spend", `{"key":"bank","n":1}`, "spend"), `{"count":4}`)
		awaitKept(g, 0, "")
	}), Catches: []string{"kept write outlives its request's commit"}},

	stage.Story{Name: "a kept write is exported, discarded and imported", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		ids, archive := awaitKept(g, 1, ""), g.Export()
		discard(g, ids...)
		awaitKept(g, 0, "")
		for _, archive.Exact = range []bool{true, false, true} {
			l.MustWork(g.Restore(archive))
			awaitKept(g, 1, "doesn't count")
		}
		fillBank(g)
		retry(g, ids...)
		mustHave(g, `{"bank":4,"safe":1}`, `{}`)
	})},

	stage.Story{Name: "an import undoes a kept write's retry", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		fillBank(g)
		ids, archive := awaitKept(g, 1, ""), g.Export()
		retry(g, ids...)
		archive.Exact = false
		l.MustWork(g.Restore(archive))
		retry(g, awaitKept(g, 1, "")...)
		mustHave(g, `{"bank":4,"safe":1}`, `{}`)
	}), Catches: []string{"a retry believes an undone record"}},

	stage.Story{Name: "groups are imported and deleted before their leftover writes arrive", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		plain, repeated, long := l.group("plain"), l.group("repeated"), l.group("long")
		mustHave(plain, `{"n":101}`, `{"gone":"x"}`)
		l.MustWork(plain.Restore(plain.Export()))
		l.mustTellWriterOnce("plain")
		mustHave(long, `{"n":1}`, `{}`)
		l.MustWork(long.Delete())
		l.back()
		awaitKept(plain, 5, "an import")
		l.heal()
		mustHave(plain, `{"n":101}`, `{"gone":"x"}`)
		mustHave(repeated, `{"n":26}`, `{}`)
	}), Catches: []string{"a leftover write is merged into replaced values"}},

	stage.Story{Name: "a group is migrated before its leftover writes arrive", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		g := l.group("plain")
		mustHave(g, `{"n":101}`, `{"gone":"x"}`)
		l.DeployExport("mended kv")
		g.MustRun(l.Owner, "add", `{"key":"n","n":0}`, 2, nil)
		l.mustTellWriterOnce("plain")
		l.heal()
		awaitKept(g, 5, "migrated")
		awaitKept(l.group("long"), 0, "") // which nobody had called
	})},

	stage.Story{Name: "a box with leftover writes returns twice, after a second has taken its name", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		g, bringBack := l.group("plain"), l.replaceBox()
		l.MustWork(g.CallWith("", l.Owner, "add", `{"key":"n","n":10}`, "first").Err)
		bringBack()
		ids := awaitKept(g, 4, "retired")
		retry(g, ids[1:]...)
		discard(g, ids[0])
		bringBack()
		l.Pass(10 * time.Second)
		awaitKept(g, 0, "")
		mustHave(g, plainCounts, `{}`)
	}), Catches: []string{"a retired disk takes its writes with it"}},

	stage.Story{Name: "a box hears that its disk was retired, and is killed before it has set that aside", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		retired := &sim.Disk{Reader: sim.Reader{Keys: l.C.Disk.Keys.Copy()}}
		l.replaceBox()
		for range 2 {
			l.C.ReplaceDisk(retired)
			l.C.Start()
			for until := l.Now + sim.ProgressWithin; l.C.Disk == retired; l.Pass(100 * time.Microsecond) {
				if l.Now > until {
					l.Failf("the node goes on with its retired disk")
				}
			}
			retired = &sim.Disk{Reader: sim.Reader{Keys: retired.Keys.Copy()}} // with all that it had heard
		}
		l.Await(sim.RepairWithin, l.Weakness)
		awaitKept(l.group("plain"), 5, "retired")
	}), Catches: []string{"only news shows that a disk is retired"}},

	stage.Story{Name: "a box with leftover writes returns after it was removed as dead", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		g := l.group("plain")
		mustHave(g, `{"n":101}`, `{"gone":"x"}`)
		l.RemoveInOrder(l.C)
		l.Pass(5 * time.Second)
		l.mustTellWriterOnce("plain")
		l.back()
		retry(g, awaitKept(g, 5, "retired")...)
		mustHave(g, plainCounts, plainValues)
	})},

	stage.Story{Name: "leftover writes are kept whose calls an earlier release didn't store", Kind: stage.Causal, Play: startStored(stage.Testdata("leftovers.gob.gz"),
		func(s *stage.Stage) {
			for key, value := range s.C.Disk.Keys.Copy().Scan {
				if method := bytes.LastIndex(value, []byte("\x05spend")); key[0] == byte(keyspace.Effect) && strings.Contains(key, "skipped") && method > 0 {
					s.C.Disk.Keys.Set(key, value[:method])
				}
			}
		},
		func(l leftovers) {
			l.heal()
			g := l.group("skipped")
			ids := awaitKept(g, 1, "")
			if changes := mustReview(g, service.Review{}).Failed[0].Changes; changes != `add "c/bank" -1` {
				l.Failf("the write is listed as %q", changes)
			}
			fillBank(g)
			retry(g, ids...)
			mustHave(g, `{"bank":4,"safe":1}`, `{}`)
		},
	)},

	stage.Story{Name: "counters with tallies are read, and their streams and retained values go", Kind: stage.Causal, Play: withLeftovers(func(l leftovers) {
		g := l.group("wide")
		l.Expect(l.Owner.Name, stage.Invoking(g.Group, "add", `{"key":"n","n":1}`, ""), `{"count":7}`)
		keys := g.Export().Contents(time.Time{}).Keys
		if len(keys) == 0 || keys[0].Value == nil || *keys[0].Value != "18446744073709551614" || !holdsKeysOfKind(l.Owner, "sy") {
			l.Failf("the group holds %s", sim.Encode(keys))
		}
		l.heal()
		l.Demand("finish", func(at *node.Node, done func(*call.Error)) { at.RaiseVersion(version.Fourth, nil, done) })
		for range 3 {
			l.Sleep(11 * time.Minute)
			l.Pass(10 * time.Second)
			for _, name := range []string{"plain", "skipped", "taken", "repeated", "long", "wide", "idle", "early"} {
				l.MustWork(l.group(name).CallWith("", l.D, "add", `{"key":"n","n":0}`, l.TimedID(0)).Err)
			}
		}
		if l.Pass(5 * time.Second); holdsKeysOfKind(l.Owner, "sy") || holdsKeysOfKind(l.Owner, "s\x00") {
			l.Failf("the owner still holds retained values or streams")
		}
	})},

	// The second release migrated groups beside their open streams. There e1 was cut off with writes when "fussy kv" was deployed.
	stage.Story{Name: "leftover writes are from before a migration", Kind: stage.Causal, Play: startStored(stage.Testdata("late-writes.gob.gz"), nil, func(l leftovers) {
		l.heal()
		g := l.group("late")
		retry(g, awaitKept(g, 3, "a migration")...)
		awaitKept(g, 3, "by hand")
		if listed := string(sim.Encode(mustReview(g, service.Review{}).Failed)); !strings.Contains(listed, `c/n\" 2`) || !strings.Contains(listed, `word\" \"late`) {
			l.Failf("the writes are listed as %s", listed)
		}
		mustHave(g, `{"n":11}`, `{"gone":"x"}`)
	})},
)

func fillBank(g stage.Aside) {
	g.MustWork(g.CallWith("", g.Owner, "add", `{"key":"bank","n":5}`, "").Err)
}
