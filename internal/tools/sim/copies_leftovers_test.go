package sim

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
	*stage
	stored storedCluster
	back   func() // ends the cut
}

// startStored starts a stored cluster, with e1 still cut off. Before may change the disks.
func startStored(path string, before func(*stage), play func(leftovers)) func(*stage) {
	return func(outer *stage) {
		stored, err := loadStored(path)
		if err != nil {
			outer.failf("%v", err)
		}
		s := storedWorld()
		s.rand = outer.rand
		failure := s.try(func() {
			s.now, s.owner, s.a, s.b, s.c, s.d = stored.At+time.Second, s.byName["e4"], s.byName["e3"], s.byName["r3"], s.byName["e1"], s.byName["e2"]
			back := s.isolate(s.c)
			for _, m := range s.machines {
				for key, value := range stored.Disks[m.Name] {
					m.disk.keys.Set(key, value)
				}
			}
			if before != nil {
				before(s)
			}
			for _, m := range s.machines {
				m.start()
			}
			play(leftovers{s, stored, back})
		})
		if failure != "" {
			outer.failf("%s", failure)
		}
	}
}

func withLeftovers(play func(leftovers)) func(*stage) {
	return startStored("testdata/leftovers.gob.gz", nil, play)
}

func (l leftovers) group(name string) aside { return aside{l.stage, named("kv", name)} }

// heal ends the cut, and waits until every write has been handed in.
func (l leftovers) heal() {
	l.back()
	l.await(repairWithin, func() string {
		for _, m := range l.machines {
			if m.process != nil && m.status().Streams > 0 {
				return m.Name + " still holds writes"
			}
		}
		return ""
	})
}

// readAsWriter reads in the session of a group's last leftover write.
func (l leftovers) readAsWriter(name string) call.Reply {
	return l.group(name).callWith(l.stored.Sessions[name], l.d, "count", countN, "")
}

func (l leftovers) mustTellWriterOnce(name string) {
	lost := l.readAsWriter(name)
	l.mustGet(call.SessionLost, lost)
	l.mustWork(l.group(name).callWith(lost.Session, l.d, "count", countN, "").Err)
}

func (g aside) mustHave(counts, values string) {
	g.pass(time.Second) // for the owner's own copy
	g.expect(g.owner.Name, invoking(g.Group, "dump", `{}`, ""), `{"counts":`+counts+`,"values":`+values+`}`)
}

func (g aside) mustReview(review service.Review) (reviewed service.Reviewed) {
	g.demand("review", func(n *node.Node, done func(*call.Error)) {
		n.Review(g.Group, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	})
	return reviewed
}

// awaitKept waits until the group lists so many writes, each for a cause with the given words, and gives their IDs.
func (g aside) awaitKept(want int, words string) (ids []string) {
	g.await(progressWithin, func() string {
		listed := g.mustReview(service.Review{}).Failed
		ids = nil
		for _, f := range listed {
			if f.Kind == "write" && f.Site == g.c.Name && strings.Contains(f.Cause, words) {
				ids = append(ids, f.ID)
			}
		}
		if len(ids) != want || len(listed) != want {
			return fmt.Sprintf("want %d writes kept for %q, and the group lists %s", want, words, encode(listed))
		}
		return ""
	})
	return ids
}

func (g aside) retry(ids ...string) {
	if n := g.mustReview(service.Review{Action: service.RetryFailed, IDs: ids}).Count; n != len(ids) {
		g.failf("%d of %q were retried", n, ids)
	}
}

func (g aside) discard(ids ...string) {
	g.mustReview(service.Review{Action: service.DiscardFailed, IDs: ids})
}

// replaceBox has a second box take the cut-off site's name, and gives what brings the first one back.
func (l leftovers) replaceBox() (bringBack func()) {
	l.pass(3 * time.Second)
	l.c.crash()
	l.pass(100 * ms) // for its last frames to vanish
	first := l.c.disk
	l.back()
	l.loseInTurn(l.c)
	l.pass(15 * time.Second)
	l.mustTellWriterOnce("plain")
	return func() {
		l.putBack(l.c, first)
		l.await(repairWithin, l.weakness)
	}
}

func (m *machine) holdsKeysOfKind(prefix string) (found bool) {
	m.disk.keys.Scan(func(key string, _ []byte) bool {
		found = key[0] == env.SlotSpace && strings.HasPrefix(key[env.SlotPrefixBytes:], prefix)
		return !found
	})
	return found
}

const plainCounts, plainValues = `{"bank":1,"n":111}`, `{"word":"late"}`

func (l leftovers) mustMergeWhatFits() {
	l.heal()
	for name, count := range map[string]int{"plain": 111, "repeated": 26, "long": 301, "early": 8} {
		read := invoking(named("kv", name), "count", countN, "")
		read.Session = l.stored.Sessions[name]
		l.expect(l.d.Name, read, fmt.Sprintf(`{"count":%d}`, count))
		l.group(name).awaitKept(0, "")
	}
	l.group("plain").mustHave(plainCounts, plainValues)
	l.expect(l.d.Name, invoking(named("kv", "plain"), "add", `{"key":"n","n":10}`, "first"), `{"count":11}`)
}

var _ = copiesStories.tell(
	story{"leftover writes arrive", causal, withLeftovers(func(l leftovers) {
		l.group("plain").mustHave(`{"n":101}`, `{"gone":"x"}`)
		l.mustGet(call.SessionBehind, l.readAsWriter("plain"))
		if streams := l.c.status().Streams; streams != 5 {
			l.failf("the site counts %d streams with writes", streams)
		}
		l.mustMergeWhatFits()
	}), []string{"a start forgets leftover writes", "a leftover write is dropped unanswered", "merge counts a repeat twice", "owner ignores the token"}},

	story{"the writer of a leftover write watches beside others", causal, withLeftovers(func(l leftovers) {
		g := l.group("plain")
		g.mustHave(`{"n":101}`, `{"gone":"x"}`)
		seen := g.callWith("", l.d, "dump", `{}`, "")
		watch := func(session string) *call.Reply {
			req, reply := invoking(g.Group, "dump", `{}`, ""), new(call.Reply)
			req.Watch, req.After, req.Session, req.Timeout = true, seen.Version-1, session, 10*time.Second
			l.send(l.d, req, func(got call.Reply) { *reply = got })
			return reply
		}
		for range 3 {
			watch(seen.Session)
		}
		own := watch(l.stored.Sessions["plain"] + "," + seen.Session)
		l.pass(200 * ms)
		l.heal()
		if l.pass(5 * time.Second); own.Err == nil && !strings.Contains(string(own.Result), "late") {
			l.failf("it is shown %s", own.Result)
		}
	}), []string{"watchers share whatever their sessions"}},

	story{"leftover writes arrive amid crashes and takeovers", causal, withLeftovers(func(l leftovers) {
		l.pass(5 * time.Second)
		l.back()
		for range 6 {
			l.pass(l.upTo(600 * ms))
			m := pick(l.rand, l.c, l.owner, l.a)
			l.after(l.upTo(time.Second), l.drop(m, anyone, pick(l.rand, wire.Answer, wire.Update, wire.Call)))
			l.restart(pick(l.rand, l.c, l.owner))
		}
		l.mustMergeWhatFits()
	}), nil},

	story{"only a buddy has a leftover write that was called saved", causal, startStored("testdata/leftovers.gob.gz",
		func(s *stage) { s.isolate(s.d) },
		func(l leftovers) {
			l.pass(10 * time.Second)
			l.group("early").mustHave(`{"n":8}`, `{}`)
		},
	), nil},

	story{"leftover writes don't fit, and wait for an operator", causal, withLeftovers(func(l leftovers) {
		l.heal()
		taken, skipped := l.group("taken"), l.group("skipped")
		ids := taken.awaitKept(2, "a counter")
		taken.mustHave(`{"first":1,"n":21}`, `{}`)
		l.mustTellWriterOnce("taken")
		taken.retry(ids[1], ids[0])
		taken.mustHave(`{"first":1,"last":1}`, `{}`)
		l.expect(l.owner.Name, invoking(taken.Group, "take", countN, "take"), `{"count":21}`)

		skipped.retry(skipped.awaitKept(1, "doesn't count")...)
		skipped.awaitKept(1, "refused")
		skipped.fillBank()
		// It stays through a deploy, a retry of all else, and a move.
		l.deployExport("purse kv")
		skipped.mustReview(service.Review{Action: service.RetryFailed})
		l.voter(&group{Group: skipped.Group}, l.d, l.a, l.b)
		skipped.mustHave(`{"bank":5,"safe":1}`, `{}`)
		skipped.retry(skipped.awaitKept(1, "refused")...)
		skipped.awaitKept(0, "")
		skipped.mustHave(`{"bank":4,"safe":1}`, `{}`)
	}), []string{"every leftover write is merged", "write that can't be merged is dropped", "a sealed stream is taken for whole"}},

	story{"a client sends a kept write again", causal, withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		g.awaitKept(1, "")
		g.fillBank()
		l.expect(l.owner.Name, invoking(g.Group, "spend", `{"key":"bank","n":1}`, "spend"), `{"count":4}`)
		g.awaitKept(0, "")
	}), []string{"kept write outlives its request's commit"}},

	story{"a kept write is exported, discarded and imported", causal, withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		ids, archive := g.awaitKept(1, ""), g.export()
		g.discard(ids...)
		g.awaitKept(0, "")
		for _, archive.Exact = range []bool{true, false, true} {
			l.mustWork(g.restore(archive))
			g.awaitKept(1, "doesn't count")
		}
		g.fillBank()
		g.retry(ids...)
		g.mustHave(`{"bank":4,"safe":1}`, `{}`)
	}), nil},

	story{"an import undoes a kept write's retry", causal, withLeftovers(func(l leftovers) {
		l.heal()
		g := l.group("skipped")
		g.fillBank()
		ids, archive := g.awaitKept(1, ""), g.export()
		g.retry(ids...)
		archive.Exact = false
		l.mustWork(g.restore(archive))
		g.retry(g.awaitKept(1, "")...)
		g.mustHave(`{"bank":4,"safe":1}`, `{}`)
	}), []string{"a retry believes an undone record"}},

	story{"groups are imported and deleted before their leftover writes arrive", causal, withLeftovers(func(l leftovers) {
		plain, repeated, long := l.group("plain"), l.group("repeated"), l.group("long")
		plain.mustHave(`{"n":101}`, `{"gone":"x"}`)
		l.mustWork(plain.restore(plain.export()))
		l.mustTellWriterOnce("plain")
		long.mustHave(`{"n":1}`, `{}`)
		l.mustWork(long.delete())
		l.back()
		plain.awaitKept(5, "an import")
		l.heal()
		plain.mustHave(`{"n":101}`, `{"gone":"x"}`)
		repeated.mustHave(`{"n":26}`, `{}`)
	}), []string{"a leftover write is merged into replaced values"}},

	story{"a group is migrated before its leftover writes arrive", causal, withLeftovers(func(l leftovers) {
		g := l.group("plain")
		g.mustHave(`{"n":101}`, `{"gone":"x"}`)
		l.deployExport("mended kv")
		g.mustRun(l.owner, "add", `{"key":"n","n":0}`, 2, nil)
		l.mustTellWriterOnce("plain")
		l.heal()
		g.awaitKept(5, "migrated")
		l.group("long").awaitKept(0, "") // which nobody had called
	}), nil},

	story{"a box with leftover writes returns twice, after a second has taken its name", causal, withLeftovers(func(l leftovers) {
		g, bringBack := l.group("plain"), l.replaceBox()
		l.mustWork(g.callWith("", l.owner, "add", `{"key":"n","n":10}`, "first").Err)
		bringBack()
		ids := g.awaitKept(4, "retired")
		g.retry(ids[1:]...)
		g.discard(ids[0])
		bringBack()
		l.pass(10 * time.Second)
		g.awaitKept(0, "")
		g.mustHave(plainCounts, `{}`)
	}), []string{"a retired disk takes its writes with it"}},

	story{"a box hears that its disk was retired, and is killed before it has set that aside", causal, withLeftovers(func(l leftovers) {
		retired := &disk{reader: reader{keys: l.c.disk.keys.Copy()}}
		l.replaceBox()
		for range 2 {
			l.c.replaceDisk(retired)
			l.c.start()
			for until := l.now + progressWithin; l.c.disk == retired; l.pass(100 * time.Microsecond) {
				if l.now > until {
					l.failf("the node goes on with its retired disk")
				}
			}
			retired = &disk{reader: reader{keys: retired.keys.Copy()}} // with all that it had heard
		}
		l.await(repairWithin, l.weakness)
		l.group("plain").awaitKept(5, "retired")
	}), []string{"only news shows that a disk is retired"}},

	story{"a box with leftover writes returns after it was removed as dead", causal, withLeftovers(func(l leftovers) {
		g := l.group("plain")
		g.mustHave(`{"n":101}`, `{"gone":"x"}`)
		l.removeInOrder(l.c)
		l.pass(5 * time.Second)
		l.mustTellWriterOnce("plain")
		l.back()
		g.retry(g.awaitKept(5, "retired")...)
		g.mustHave(plainCounts, plainValues)
	}), nil},

	story{"leftover writes are kept whose calls an earlier release didn't store", causal, startStored("testdata/leftovers.gob.gz",
		func(s *stage) {
			for key, value := range s.c.disk.keys.Copy().Scan {
				if method := bytes.LastIndex(value, []byte("\x05spend")); key[0] == byte(keyspace.Effect) && strings.Contains(key, "skipped") && method > 0 {
					s.c.disk.keys.Set(key, value[:method])
				}
			}
		},
		func(l leftovers) {
			l.heal()
			g := l.group("skipped")
			ids := g.awaitKept(1, "")
			if changes := g.mustReview(service.Review{}).Failed[0].Changes; changes != `add "c/bank" -1` {
				l.failf("the write is listed as %q", changes)
			}
			g.fillBank()
			g.retry(ids...)
			g.mustHave(`{"bank":4,"safe":1}`, `{}`)
		},
	), nil},

	story{"counters with tallies are read, and their streams and retained values go", causal, withLeftovers(func(l leftovers) {
		g := l.group("wide")
		l.expect(l.owner.Name, invoking(g.Group, "add", `{"key":"n","n":1}`, ""), `{"count":7}`)
		keys := g.export().Contents(time.Time{}).Keys
		if len(keys) == 0 || keys[0].Value == nil || *keys[0].Value != "18446744073709551614" || !l.owner.holdsKeysOfKind("sy") {
			l.failf("the group holds %s", encode(keys))
		}
		l.heal()
		l.demand("finish", func(at *node.Node, done func(*call.Error)) { at.RaiseVersion(version.Fourth, nil, done) })
		for range 3 {
			l.sleep(11 * time.Minute)
			l.pass(10 * time.Second)
			for _, name := range []string{"plain", "skipped", "taken", "repeated", "long", "wide", "idle", "early"} {
				l.mustWork(l.group(name).callWith("", l.d, "add", `{"key":"n","n":0}`, l.timedID(0)).Err)
			}
		}
		if l.pass(5 * time.Second); l.owner.holdsKeysOfKind("sy") || l.owner.holdsKeysOfKind("s\x00") {
			l.failf("the owner still holds retained values or streams")
		}
	}), nil},

	// The second release migrated groups beside their open streams. There e1 was cut off with writes when "fussy kv" was deployed.
	story{"leftover writes are from before a migration", causal, startStored("testdata/late-writes.gob.gz", nil, func(l leftovers) {
		l.heal()
		g := l.group("late")
		g.retry(g.awaitKept(3, "a migration")...)
		g.awaitKept(3, "by hand")
		if listed := string(encode(g.mustReview(service.Review{}).Failed)); !strings.Contains(listed, `c/n\" 2`) || !strings.Contains(listed, `word\" \"late`) {
			l.failf("the writes are listed as %s", listed)
		}
		g.mustHave(`{"n":11}`, `{"gone":"x"}`)
	}), nil},
)

func (g aside) fillBank() { g.mustWork(g.callWith("", g.owner, "add", `{"key":"bank","n":5}`, "").Err) }
